package keeper

import (
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/qemu"
	"github.com/tallowmere/ferry/internal/vm/standin"
)

// Admit says why this host cannot run a VM, or returns nil. It starts nothing.
func Admit(spec fleet.Spec) error {
	if spec.Memory <= 0 || spec.Memory%fleet.PageSize != 0 {
		return fmt.Errorf("%s has %d bytes of memory, which is not a whole number of pages", spec.Name, spec.Memory)
	}
	switch spec.Hypervisor {
	case fleet.Standin:
		return standin.Admit(spec)
	case fleet.QEMU:
		return qemu.Admit(spec)
	}
	return fmt.Errorf("%s needs the hypervisor %q, which this agent does not have", spec.Name, spec.Hypervisor)
}

// DeviceTime is about how long SaveDevices and LoadDevices take together.
func DeviceTime(spec fleet.Spec) time.Duration {
	if spec.Hypervisor == fleet.QEMU {
		return 8 * time.Millisecond // BenchmarkQEMUHandover
	}
	return 0
}

// WarmUp is about how long a VM that has just arrived runs before it answers. An
// emulator must first translate all the code between a request and its reply.
func WarmUp(spec fleet.Spec) time.Duration {
	if spec.Hypervisor == fleet.QEMU && spec.Guest.Accelerator == fleet.TCG {
		return 30 * time.Millisecond // of Linux: see journal/qemu.md
	}
	return 0
}

// CatchesUp reports whether a VM may make up for a stall. A stand-in never does.
func CatchesUp(spec fleet.Spec) bool { return spec.Hypervisor == fleet.QEMU }

// hasDevices spares a pause two calls that would carry nothing.
func hasDevices(spec fleet.Spec) bool { return DeviceTime(spec) > 0 }

func startHypervisor(m hypervisor.Machine) (hypervisor.Driver, error) {
	if m.Spec.Hypervisor == fleet.QEMU {
		return qemu.Start(m)
	}
	return standin.Start(m)
}
