package domains

import (
	"context"
	"fmt"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file keeps a domain that its manager has deleted from coming back from the ledger's copy of its
// definition. That copy is marked, and not deleted, since libvirt may only have failed to load the domain.

// noteUndefined marks the ledger's copy, if that came from the host which now lacks the domain. The
// next definition that the host shows replaces the mark.
func (m *Manager) noteUndefined(ctx context.Context, vm fleet.VM, request int64) error {
	stored, err := m.storedDefinition(ctx, vm)
	if stored == nil || stored.Undefined || stored.Host != vm.Host || len(stored.Heirs) > 0 {
		return err
	}
	stored.Undefined = true
	return m.storeDefinition(ctx, vm, stored, request)
}

// refuseUndefined fails for a boot. For any other goal, it says why the domain's record stays where it is.
func refuseUndefined(s *search) (mustStay string, err error) {
	why := fmt.Sprintf("%s has been undefined on %s", s.VM.Name, s.VM.Host)
	cure := fmt.Sprintf("if it is deleted for good, ferry vm release %s frees its name and addresses; "+
		"if not, define it there again, or boot Ferry's copy of its definition with ferry vm start %[1]s --new-disk", s.VM.Name)
	if s.Goal.Boots() {
		return "", outcome.Refusef("%s\n  try: %s", why, cure)
	}
	return why + "; " + cure, nil
}

// WasDeleted is for a domain that its host no longer has. It reports whether that is its manager's
// doing, so that the ledger's copy of its definition may go. ranHere is as in agentv1.DeletedDomain.
//
// A transient domain whose QEMU has died was not deleted, nor was a domain that has come to its host only to boot there.
func (m *Manager) WasDeleted(ctx context.Context, vm inventory.VM, ranHere bool) (bool, error) {
	hasEnded := vm.State == ferryv1.Stopped || vm.State == ferryv1.Lost
	if !hasEnded || vm.Move.UnderWay() || m.hasGoal(vm.Name) {
		return false, nil
	}
	if err := m.checkHasEnded(vm.VM); err != nil {
		return false, err
	}
	if ranHere && vm.State == ferryv1.Stopped {
		return true, nil
	}
	stored, err := m.storedDefinition(ctx, vm.VM)
	if stored == nil || stored.Host != vm.Host || len(stored.Heirs) > 0 {
		return false, err
	}
	saved, err := libvirt.Unpack(stored.Packed)
	return err == nil && !saved.Transient, err
}
