package domain

import (
	"context"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// witnessEdits keeps an evacuation from dropping an edit, or a switch of images, that was made
// while no agent ran. It never returns.
func (k *domainKeeper) witnessEdits() {
	var edits libvirt.EditWitness
	var images libvirt.ImageWitness
	for range time.Tick(editInterval) {
		k.mu.Lock()
		n := k.note
		k.mu.Unlock()
		adoptions, domain := n.Config.Adoptions(), libvirt.Marker{Name: n.Spec.Name, UUID: n.Spec.Domain.UUID}
		edits.Look(adoptions, domain)
		images.Look(n.Config.Daemon, adoptions, domain)
	}
}

// BeginLeaving is for a held domain whose definition is about to be read for a boot, which may be on another host.
func (c Config) BeginLeaving(ctx context.Context, vm fleet.Spec) error {
	return c.Adoptions().BeginLeaving(ctx, c.Daemon, markerOf(vm))
}
