package agent

import (
	"fmt"
	"slices"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/software"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// maxOtherGuests is as many as a status may list.
const maxOtherGuests = 16

// addOtherGuests adds to a status the guests that neither Ferry nor the host's libvirt runs. It spares
// the search if the status already shows a VM that keeps the host from being powered off.
func (a *api) addOtherGuests(status *agentv1.StatusResponse) error {
	mayRun := func(c *agentv1.Copy) bool { return c.Memory > 0 && fleet.Gate(c.Gate) != fleet.Released }
	if _, isReal := a.kernel.(realKernel); !isReal || len(status.Unmanaged) > 0 || slices.ContainsFunc(status.Copies, mayRun) {
		return nil
	}
	known := a.knownHypervisors() // both before and after, since one may end or start during the search
	guests, err := software.FindGuests()
	if err != nil {
		return fmt.Errorf("search the host's processes for guests: %w", err)
	}
	known = append(known, a.knownHypervisors()...)
	for _, guest := range guests {
		if !slices.Contains(known, guest.Pid) && guest.Parent != keeper.ProcessName && len(status.OtherGuests) < maxOtherGuests {
			status.OtherGuests = append(status.OtherGuests, &agentv1.OtherGuest{Pid: int32(guest.Pid), Program: guest.Program})
		}
	}
	return nil
}

// knownHypervisors returns the pids of the copies' hypervisors, and of libvirt's QEMUs.
func (a *api) knownHypervisors() (pids []int) {
	for _, vm := range a.vms.All() {
		pids = append(pids, vm.HypervisorPid())
	}
	for _, domain := range a.domains.Daemon.Active() {
		pids = append(pids, domain.Pid)
	}
	return pids
}
