package qemu

import (
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

// Costs are what QEMU adds to the silence of a guest's move.
func Costs(spec fleet.Spec) hypervisor.Costs {
	costs := hypervisor.Costs{Devices: deviceTime}
	if spec.Guest.Accelerator == fleet.TCG {
		costs.WarmUp = emulatedWarmUp
	}
	return costs
}
