package localvm

import (
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain"
)

// This file is what moves have left of libvirt's domains, as when the host lost power in one.

// Leftovers returns those. A copy that is given up appears here before it disappears from All.
func (h *Host) Leftovers() []domain.Leftover { return h.config.Domains.Leftovers() }

// keepResolvingLeftovers asks the ledger about each leftover that has no keeper, until the agent stops.
func (h *Host) keepResolvingLeftovers() {
	for ok := true; ok; ok = wait.For(h.ctx, leftoverInterval) {
		for _, leftover := range h.config.Domains.Unkept() {
			if err := h.whileAbsent(h.ctx, leftover.Name, func() error { return h.resolve(leftover) }); err != nil {
				h.config.Log.Debug("cannot yet clear up after a domain's move", "vm", leftover.Name, "error", err)
			}
		}
	}
}

func (h *Host) resolve(leftover domain.Leftover) error {
	record, err := h.config.Records.Read(h.ctx, leftover.Name)
	if err != nil {
		return err
	}
	resolved, err := h.config.Domains.Resolve(h.ctx, leftover, ownerOf(record, leftover.UUID, h.config.Self.Name))
	if resolved {
		h.config.Log.Info("cleared up after a domain's move", "vm", leftover.Name, "owner", record.VM.Host)
	}
	return err
}

// ownerOf takes no proof from a record that is missing, or is from before the store began again.
func ownerOf(record handover.Record, uuid, self string) domain.Owner {
	switch vm := record.VM; {
	case !record.Exists || vm.Hypervisor != fleet.Libvirt || vm.Domain.UUID != uuid || vm.Incarnation != record.Incarnation:
		return domain.OwnerUnknown
	case vm.Move.UnderWay() && (vm.Move.From == self || vm.Move.To == self):
		return domain.OwnerUnknown
	case vm.Host == self:
		return domain.ThisHost
	}
	return domain.AnotherHost
}
