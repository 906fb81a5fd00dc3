package qemu

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

const (
	// deviceTime was measured by BenchmarkQEMUHandover, in package keeper.
	deviceTime = 8 * time.Millisecond

	// emulatedWarmUp is how long the emulator takes to translate all of Linux's code
	// between a request and its reply (journal/qemu.md).
	emulatedWarmUp = 30 * time.Millisecond
)

// Costs are what QEMU adds to the silence of a guest's move.
func Costs(spec fleet.Spec) hypervisor.Costs {
	costs := hypervisor.Costs{Devices: deviceTime}
	if spec.Guest.Accelerator == fleet.TCG {
		costs.WarmUp = emulatedWarmUp
	}
	return costs
}
