package inventory

import (
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/allowance"
)

// Reports is the part of the inventory that searches the hosts' reports.
type Reports struct {
	inv *Inventory
}

// DownButRunningVMs names the hosts that have said, since they were declared down,
// that they hold copies of VMs.
func (reports *Reports) DownButRunningVMs() (names []string) {
	reports.inv.mu.RLock()
	defer reports.inv.mu.RUnlock()
	for name, h := range reports.inv.hosts {
		if h.Down && h.report.Answered() && h.report.Asked.After(h.downSince) && len(h.report.Copies) > 0 {
			names = append(names, name)
		}
	}
	return names
}

// Damaged lists the VMs whose hosts say that a move has left them without a write.
func (reports *Reports) Damaged() (vms []fleet.VM) {
	reports.inv.mu.RLock()
	defer reports.inv.mu.RUnlock()
	for name, h := range reports.inv.hosts { // any order
		for _, held := range h.report.damaged {
			if reports.inv.vms[held.Vm].Host == name && reports.inv.hasFreshReport(h, reports.inv.vms[held.Vm]) {
				vms = append(vms, reports.inv.vms[held.Vm])
			}
		}
	}
	return vms
}

// Allowance is what the hosts agree that guests of one kind add to the silence of a move.
func (reports *Reports) Allowance(kind allowance.Kind) allowance.Allowance {
	if kind == "" {
		return allowance.Allowance{}
	}
	reports.inv.mu.RLock()
	defer reports.inv.mu.RUnlock()
	var said []allowance.Allowance
	for _, h := range reports.inv.hosts { // any order
		if message, known := h.report.Allowances[string(kind)]; known {
			said = append(said, message.Allowance())
		}
	}
	return allowance.Agree(said)
}
