package job

import (
	"fmt"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// findUnstartable blocks a drain that would take a stopped VM's local disks to a host which could
// not start the VM, because the VM can then start nowhere else. It comes after the plan, so that the
// running VMs have had their choice of hosts. A stopped VM takes no room, so each is judged alone.
func (t *Trial) findUnstartable() (blockers []plan.Blocker) {
	j := t.draft
	if !j.IsDrain() || j.Partial || len(t.stoppedWithDisks) == 0 {
		return nil
	}
	site := t.view.Fleet.Site()
	for _, m := range slices.Concat(t.clones, t.wanted) {
		site.Book(m.VM, m.To)
	}
	for _, name := range t.stoppedWithDisks {
		vm := t.view.VMs[name]
		isTaken, mayStartLater := false, false
		for _, h := range t.view.Fleet { // any order
			isTaken = isTaken || j.mayReassignTo(h) && j.mayOffer(vm.VM, h)
			mayStartLater = mayStartLater || couldStartOnceItAnswers(h, vm.Spec) && !j.Has(h.Name)
		}
		boot := plan.Boot{VM: vm.withGroupSpread(), Avoid: slices.Concat(j.hosts, j.excluded)}
		if !vm.IsShutDown() || !isTaken || mayStartLater || len(site.Hosts(boot)) > 0 {
			continue
		}
		t.unstartable = append(t.unstartable, name)
		blockers = append(blockers, plan.Blocker{
			Kind:   plan.Room,
			Reason: fmt.Sprintf("%s is stopped, and no open host could start it", name),
			Detail: fmt.Sprintf("it needs %v, and can start only on the host that gets its local disks", vm.Memory),
			Cure:   "make room on another host; or add --partial to take it away all the same, and start it once that host has room",
		})
	}
	return blockers
}

// couldStartOnceItAnswers keeps a host that is only restarting from refusing a drain.
func couldStartOnceItAnswers(h *plan.Host, vm fleet.Spec) bool {
	return h.Silent && !h.Cordoned && !h.Down && h.Memory-h.Used >= vm.Memory
}
