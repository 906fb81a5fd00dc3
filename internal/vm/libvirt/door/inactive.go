package door

import (
	"slices"

	"github.com/google/uuid"
)

// This file keeps commands from a guest that moves paused, until its disks are active. libvirt lets a
// command that has waited for the move's job go on before the keeper can activate them, and QEMU 7.2 then aborts.

const (
	domainBlockResize, domainCoreDump, domainCoreDumpWithFormat = 251, 53, 334
)

// mayNeedActiveDisks is true of any call that is not known to leave QEMU's disks alone.
func (g guardedCall) mayNeedActiveDisks() bool {
	switch g.effect {
	case switchesImages, savesMemory:
		return true
	case edits:
		return !takesXML(g.call) && !g.undefines() && !g.call.is(domainSetAutostart) && !g.call.is(domainSetAutostartOnce)
	}
	return slices.ContainsFunc([]uint32{domainBlockResize, domainCoreDump, domainCoreDumpWithFormat}, g.call.is)
}

// isInactive goes by the marker alone, since libvirt takes the move's job before any file shows a QEMU.
func (g guardedCall) isInactive() bool {
	marker, _ := g.images.Markers.Read(g.domain.UUID)
	return marker.Inactive
}

// holdWhileInactive puts that wait before a call's guard, which may be nil.
func (d *door) holdWhileInactive(call *frame, next guard) guard {
	g := guardedCall{door: d, call: call, effect: effectOf(call)}
	if !g.mayNeedActiveDisks() {
		return next
	}
	for _, subject := range subjectsOf(call) {
		var isMoving bool
		if g.domain, isMoving = d.images.Markers.Read(uuid.UUID(subject.UUID).String()); !isMoving || !g.isInactive() {
			continue
		}
		return func(forward func() *frame) *frame {
			switch {
			case !awaitWhile(handoverTimeout, g.isInactive):
				return g.refuseInHandover()
			case next == nil:
				return forward()
			}
			return next(forward)
		}
	}
	return next
}
