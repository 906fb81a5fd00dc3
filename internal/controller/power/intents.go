package power

import (
	"context"
	"fmt"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// findUnsavedChange says why a dead host's domain may not boot from the ledger's copy of its
// definition, if the host may have changed the domain since. See package door.
func (d *Driver) findUnsavedChange(ctx context.Context, p *pursuit, definition *agentv1.Definition) (mustStay string, err error) {
	vm := p.vm.VM
	intents, err := d.Ledger.Intents(ctx, vm.Host)
	if err != nil {
		return "", err
	}
	saved, _ := libvirt.Unpack(definition.Packed) // no host boots from one that cannot be read
	lacksEdit, lacksSwitch := saved.Includes.Lacks(intents[vm.Domain.UUID])
	const mayLackImage = "the domain's saved definition may lack the image with its last writes: %s; define and adopt the domain by hand, " +
		"or boot it from the saved definition with `ferry vm start %s --fenced --new-disk`"
	switch {
	case definition.Obstacle != "", definition.LocalDisks, p.goal.NewDisk:
		return "", nil // it stays anyway, or the operator vouches for the definition
	case saved.Gap != "":
		return fmt.Sprintf(mayLackImage, "Ferry could not hear of every change on "+vm.Host+" ("+saved.Gap+")", vm.Name), nil
	case lacksSwitch:
		return fmt.Sprintf(mayLackImage, "it may have switched to another image since its definition was saved, as in a snapshot or a block copy", vm.Name), nil
	case lacksEdit && !p.goal.LoseState:
		return fmt.Sprintf("the domain would lose its last edit, which came after Ferry had saved its definition; "+
			"bring its host back, or accept that with `ferry vm start %s --fenced --lose-state`", vm.Name), nil
	}
	return "", nil
}
