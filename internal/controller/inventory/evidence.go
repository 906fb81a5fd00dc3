package inventory

import (
	"maps"

	"github.com/tallowmere/ferry/internal/controller/recovery"
)

// Evidence returns the records and the hosts' reports, as they are at one instant.
func (past *History) Evidence() recovery.Evidence {
	past.inv.mu.RLock()
	defer past.inv.mu.RUnlock()
	e := recovery.Evidence{State: past.history.State, Records: maps.Clone(past.inv.vms), Hosts: map[string]recovery.Report{}}
	for name, h := range past.inv.hosts { // any order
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
func (past *History) NoteQuarantine(q recovery.Quarantine) {
	past.inv.mu.Lock()
	defer past.inv.mu.Unlock()
	past.quarantine = q
}

// Quarantine returns what NoteQuarantine last recorded. The caller must not change it.
func (past *History) Quarantine() recovery.Quarantine {
	past.inv.mu.RLock()
	defer past.inv.mu.RUnlock()
	return past.quarantine
}
