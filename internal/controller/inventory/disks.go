package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/move/handover"
)

// UnsettledDisks are a VM's local disks whose move has not ended on a host.
type UnsettledDisks struct {
	Host string
	*agentv1.UnsettledDisks
}

// UnsettledDisks lists the unsettled disks of the hosts that answer.
func (reports *Reports) UnsettledDisks() (all []UnsettledDisks) {
	reports.inv.mu.RLock()
	defer reports.inv.mu.RUnlock()
	for name, h := range reports.inv.hosts { // any order
		for _, disks := range h.report.UnsettledDisks {
			if h.report.Answered() {
				all = append(all, UnsettledDisks{name, disks})
			}
		}
	}
	slices.SortFunc(all, func(a, b UnsettledDisks) int { return cmp.Or(cmp.Compare(a.Vm, b.Vm), cmp.Compare(a.Host, b.Host)) })
	return all
}

func (h *host) hasUnsettledDisks(vm string) bool {
	return h != nil && slices.ContainsFunc(h.report.UnsettledDisks, func(disks *agentv1.UnsettledDisks) bool { return disks.Vm == vm })
}

func sourceOfArrivedDisks(unsettled []*agentv1.UnsettledDisks, vm string) string {
	for _, disks := range unsettled {
		if label := disks.Label.Handover(); disks.Vm == vm && label.State == handover.DiskArrived {
			return label.Peer
		}
	}
	return ""
}

// Blocker says why the VM cannot start, and why neither host may lose power.
func (u UnsettledDisks) Blocker() *ferryv1.Blocker {
	label := u.Label.Handover()
	if !label.AwaitsPeer() {
		return &ferryv1.Blocker{
			Kind: ferryv1.BlockedByCopy, Subject: u.Vm,
			Reason: fmt.Sprintf("the disks of %s have moved, but the libvirt of %s has not taken or given up its definition", u.Vm, u.Host),
			Cure:   "see the log of that host's agent",
		}
	}
	return &ferryv1.Blocker{
		Kind: ferryv1.BlockedByCopy, Subject: u.Vm,
		Reason: fmt.Sprintf("the copy of the disks of %s on %s is %v, and only both hosts together can tell which copy is true", u.Vm, u.Host, label),
		Cure:   fmt.Sprintf("wait until the agent of %s answers; if that host is lost for good, ferry recover %s --lose-writes %[1]s", label.Peer, u.Vm),
	}
}

// HasStaleDisks reports whether a VM that may have local disks has a record from before the store began again.
func (reports *Reports) HasStaleDisks() bool {
	reports.inv.mu.RLock()
	defer reports.inv.mu.RUnlock()
	for name := range reports.inv.stale { // any order
		if reports.inv.vms[name].DisksID() != "" {
			return true
		}
	}
	return false
}

// DirsOfDisks returns, in order, up to so many of the directories in which guests have their disks.
func (reports *Reports) DirsOfDisks(most int) []string {
	reports.inv.mu.RLock()
	defer reports.inv.mu.RUnlock()
	dirs := map[string]bool{}
	for _, vm := range reports.inv.vms { // any order
		if vm.Guest.Disk != "" {
			dirs[filepath.Dir(vm.Guest.Disk)] = true
		}
	}
	return slices.Sorted(maps.Keys(dirs))[:min(len(dirs), most)]
}
