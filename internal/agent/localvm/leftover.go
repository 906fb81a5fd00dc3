package localvm

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file is what moves have left of libvirt's domains, as when the host lost power in one.

// Leftovers returns those. A copy that is given up appears here before it disappears from All.
func (h *Host) Leftovers() []domain.Leftover { return h.config.Domains.Leftovers() }

// keepResolvingLeftovers asks the ledger about each leftover that has no keeper, until the agent stops.
func (h *Host) keepResolvingLeftovers() {
	for round, ok := 0, true; ok; round, ok = round+1, wait.For(h.ctx, leftoverInterval) {
		for _, joined := range h.config.Domains.UnkeptJoined() {
			isIt := func(d libvirt.Active) bool { return d.Name == joined.Name || d.UUID == joined.UUID } // it may have been renamed
			if round%stoppedDomainRounds != 0 && !slices.ContainsFunc(h.UnmanagedDomains(), isIt) {
				continue
			}
			if err := h.unjoinIfReleased(joined); err != nil {
				h.config.Log.Debug("cannot yet tell whether a domain is to stay off its bridges", "vm", joined.Name, "error", err)
			}
		}
		h.checkAdoptions(round)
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

// CheckJoined gives a domain that is shut off its bridges back at once, if it has been released.
func (h *Host) CheckJoined(vm string) error {
	for _, joined := range h.config.Domains.UnkeptJoined() {
		if joined.Name != vm {
			continue
		}
		if err := h.unjoinIfReleased(joined); err != nil {
			return err
		}
	}
	return nil
}

// unjoinIfReleased is for a domain that was released while it was shut off, or has gone to another host. A first
// look comes without the VM's room, so as not to hold up the agent that is taking the domain back.
func (h *Host) unjoinIfReleased(joined libvirt.Joined) error {
	isReleased := func() (bool, error) {
		record, isOther, err := h.readDomain(h.ctx, joined.Name, joined.UUID)
		return err == nil && (isOther || ownerOf(record, joined.UUID, h.config.Self.Name) == domain.AnotherHost), err
	}
	if released, err := isReleased(); !released {
		return err
	}
	return h.whileAbsent(h.ctx, joined.Name, func() error {
		if released, err := isReleased(); !released {
			return err
		}
		return h.config.Domains.Unjoin(h.ctx, joined)
	})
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
