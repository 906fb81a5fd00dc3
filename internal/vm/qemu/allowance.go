package qemu

import (
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/allowance"
)

// Allowance is what QEMU is expected to add to the silence of a guest's move, before any has been measured.
func Allowance(spec fleet.Spec) allowance.Allowance {
	usual := allowance.Allowance{Devices: deviceTime}
	if spec.Guest.Accelerator == fleet.TCG {
		usual.WarmUp = emulatedWarmUp
	}
	return usual
}
