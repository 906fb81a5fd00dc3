package inventory

import (
	"maps"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Evidence returns the records and the hosts' reports, as they are at one instant.
func (inv *Inventory) Evidence() recovery.Evidence {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	e := recovery.Evidence{State: inv.history.State, Records: maps.Clone(inv.vms), Hosts: map[string]recovery.Report{}}
	for name, h := range inv.hosts { // any order
		if h.Name == "" {
			continue
		}
		report := recovery.Report{Host: h.Host, Answered: h.report.Answered()}
		for _, held := range h.report.Copies {
			report.Copies = append(report.Copies, held.Vm)
		}
		e.Hosts[name] = report
	}
	return e
}

// NoteQuarantine records the ledger's quarantine.
func (inv *Inventory) NoteQuarantine(q recovery.Quarantine) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	inv.quarantine = q
}

// Quarantine returns what NoteQuarantine last recorded. The caller must not change it.
func (inv *Inventory) Quarantine() recovery.Quarantine {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.quarantine
}

// shownState is the VM's state as an operator sees it, which includes quarantine. A server behind a
// third-party speaker has no agent, so its restored record is unknown until the routes have been
// checked.
func (inv *Inventory) shownState(vm fleet.VM) string {
	switch h := inv.hosts[vm.Host]; {
	case inv.runsEdited(vm):
		return ferryv1.Unplugged
	case vm.Incarnation == inv.incarnation:
	case inv.quarantine.Check(vm) != nil:
		return ferryv1.Quarantined
	case h != nil && h.ThirdParty && inv.history.Forgot && inv.quarantine.CheckedUnder != inv.incarnation:
		return ferryv1.Unknown
	}
	return inv.state(vm)
}
