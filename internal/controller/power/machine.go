package power

import (
	"context"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A machine has the steps in which a libvirt domain differs from Ferry's own guests. They are listed
// in the order in which a restart takes them.
type machine interface {
	// checkRecord fails if the record may name another host than the one that last had the VM.
	checkRecord(ctx context.Context, vm fleet.VM) error

	// checkBeforeShutdown has the VM's host say whether the VM could boot again, there if it stays.
	checkBeforeShutdown(ctx context.Context, p *pursuit, stays bool) error

	// checkDisksWereKept fails if a disk was replaced while this goal shut the VM down.
	checkDisksWereKept(ctx context.Context, p *pursuit) error

	// wouldRunWithItsDisks reports whether a host could boot the VM, once it had the VM's local disks.
	wouldRunWithItsDisks(ctx context.Context, p *pursuit, host string) bool

	// findHosts sets p.besideDisk for a VM that does not run. It fails if no host of the goal's place will do.
	findHosts(ctx context.Context, p *pursuit) error

	// prepareBoot completes step 2, and returns the VM's spec as the VM will boot.
	prepareBoot(ctx context.Context, p *pursuit) (fleet.Spec, error)
}

func (d *Driver) machineOf(vm fleet.VM) machine {
	if vm.Hypervisor == fleet.Libvirt {
		return domain{d}
	}
	return guest{d}
}
