package domain

import (
	"time"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// witnessEdits keeps an evacuation from dropping an edit that was made while no agent ran. It never returns.
func (k *domainKeeper) witnessEdits() {
	var witness libvirt.EditWitness
	for range time.Tick(editInterval) {
		k.mu.Lock()
		n := k.note
		k.mu.Unlock()
		witness.Look(n.Config.Adoptions(), libvirt.Marker{Name: n.Spec.Name, UUID: n.Spec.Domain.UUID})
	}
}
