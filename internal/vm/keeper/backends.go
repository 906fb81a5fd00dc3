package keeper

import (
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/allowance"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/qemu"
	"github.com/tallowmere/ferry/internal/vm/standin"
)

// backends is all that this package knows of the kinds of VM.
var backends = map[fleet.Hypervisor]hypervisor.Backend{
	fleet.QEMU:    {Admit: qemu.Admit, Allowance: qemu.Allowance, Start: qemu.Start, Reattach: qemu.Reattach},
	fleet.Standin: {Admit: standin.Admit, Allowance: standin.Allowance, Start: standin.Start, Reattach: standin.Reattach},
}

// Admit says why this host cannot run a VM, or returns nil. It starts nothing.
func Admit(spec fleet.Spec, dirs guestfile.Dirs) error {
	if spec.Memory <= 0 || spec.Memory%fleet.PageSize != 0 {
		return fmt.Errorf("%s has %d bytes of memory, which is not a whole number of pages", spec.Name, spec.Memory)
	}
	backend, known := backends[spec.Hypervisor]
	if !known {
		return fmt.Errorf("%s needs the hypervisor %q, which this agent does not have", spec.Name, spec.Hypervisor)
	}
	return backend.Admit(spec, dirs)
}

// Allowance is what the hypervisor of an admitted VM is expected to add to the silence of a move.
func Allowance(spec fleet.Spec) allowance.Allowance { return backends[spec.Hypervisor].Allowance(spec) }
