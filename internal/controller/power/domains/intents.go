package domains

import (
	"context"
	"fmt"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// findUnsavedChange says why a dead host's domain may not boot from the ledger's copy of its
// definition, if the host may have changed the domain since. See package door.
func (m *Manager) findUnsavedChange(ctx context.Context, s *search, definition *agentv1.Definition) (mustStay string, err error) {
	vm := s.VM.VM
	saved, _ := libvirt.Unpack(definition.Packed) // no host boots from one that cannot be read
	lacksEdit, lacksSwitch, err := m.compareWithIntents(ctx, vm, saved)
	if err != nil {
		return "", err
	}
	const mayLackImage = "the domain's saved definition may lack the image with its last writes: %s; define and adopt the domain by hand, " +
		"or boot it from the saved definition with `ferry vm start %s --fenced --new-disk`"
	switch {
	case definition.Obstacle != "", definition.LocalDisks, s.Goal.NewDisk:
		return "", nil // it stays anyway, or the operator vouches for the definition
	case saved.Gap != "":
		return fmt.Sprintf(mayLackImage, "Ferry could not hear of every change on "+vm.Host+" ("+saved.Gap+")", vm.Name), nil
	case lacksSwitch:
		return fmt.Sprintf(mayLackImage, "it may have switched to another image since its definition was saved, as in a snapshot or a block copy", vm.Name), nil
	case lacksEdit && !s.Goal.LoseState:
		return fmt.Sprintf("the domain would lose its last edit, which came after Ferry had saved its definition; "+
			"bring its host back, or accept that with `ferry vm start %s --fenced --lose-state`", vm.Name), nil
	}
	return "", nil
}

// checkHasLastEdit is for a transient domain that has ended on a host that answers. Not even that host
// may boot it from a copy that lacks an edit. The host itself judges a switch of images as well.
func (m *Manager) checkHasLastEdit(ctx context.Context, s *search, definition *agentv1.Definition) error {
	if s.Goal.LoseState || s.Goal.NewDisk {
		return nil
	}
	saved, _ := libvirt.Unpack(definition.Packed) // no host boots from one that cannot be read
	lacksEdit, lacksSwitch, err := m.compareWithIntents(ctx, s.VM.VM, saved)
	if lacksEdit && lacksSwitch {
		return outcome.Refusef("%s may have switched to another image, as in a snapshot or a block copy: it is transient, and ended before Ferry had saved that\n"+
			"  try: virsh create with its latest XML; or, to boot it from the saved definition, ferry vm start %[1]s --new-disk", s.VM.Name)
	}
	if lacksEdit {
		return outcome.Refusef("%s would lose its last edit: it is transient, and ended before Ferry had saved that\n"+
			"  try: virsh create with its latest XML; or, to boot it without the edit, ferry vm start %[1]s --lose-state", s.VM.Name)
	}
	return err
}

func (m *Manager) compareWithIntents(ctx context.Context, vm fleet.VM, saved libvirt.Portable) (lacksEdit, lacksSwitch bool, err error) {
	intents, err := m.Ledger.Intents(ctx, vm.Host)
	lacksEdit, lacksSwitch = saved.Includes.Lacks(intents[vm.Domain.UUID])
	return lacksEdit, lacksSwitch, err
}
