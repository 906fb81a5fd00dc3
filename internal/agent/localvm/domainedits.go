package localvm

import (
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// keepNotingEdits tells shared storage of each edit of an adopted domain, until the agent stops. It
// needs neither the ledger nor libvirt. See libvirt.Revision.
func (h *Host) keepNotingEdits() {
	for ok := true; ok; ok = wait.For(h.ctx, logCheckInterval) {
		err := libvirt.WatchDefinitions(h.ctx, leftoverInterval, func() {
			for _, m := range h.config.Domains.Adoptions().All() {
				if h.definitions.edit(m.Name, func(d *definitionState) { d.looksOwed++ }).looksOwed == 1 {
					go h.noteEdits(m) // so that one domain's stalled storage holds up no other
				}
			}
		})
		if err != nil {
			h.config.Log.Warn("cannot watch the domains' definitions for edits", "error", err)
		}
	}
}

func (h *Host) noteEdits(m libvirt.Marker) {
	for before := h.definitions.get(m.Name); before.looksOwed > 0; {
		noted, err := h.config.Domains.Adoptions().NoteEdits(m, before.noted)
		if err != nil {
			h.config.Log.Debug("cannot yet note a domain's edits on shared storage", "vm", m.Name, "error", err)
		}
		before = h.definitions.edit(m.Name, func(d *definitionState) {
			if d.looksOwed = max(d.looksOwed-before.looksOwed, 0); d.noted == before.noted {
				d.noted = noted
			}
		})
	}
}
