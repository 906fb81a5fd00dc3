package door

import (
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file keeps the door from confirming an edit of a definition that a move is about to drop.
// libvirt holds most edits back while it has the move's job. These are the times before and after that job.

func (g guardedCall) undefines() bool { return g.call.is(35) || g.call.is(231) }

// definesTransient reports whether the call would give a definition to a domain whose move carries none.
func (g guardedCall) definesTransient() bool {
	marker, _ := g.images.Markers.Read(g.domain.UUID)
	return marker.Transient && takesXML(g.call)
}

// awaitHandover reports whether this host's definition is still the domain's. It waits for the end of a pause.
func (g guardedCall) awaitHandover() bool {
	if g.definesTransient() && g.isSent() {
		return awaitWhile(handoverTimeout, g.isSent) && g.daemon.HasGuest(g.domain.Name)
	}
	return true
}

// hasLeft reports whether another host has been given the last flags of a domain that is shut off.
func (g guardedCall) hasLeft() bool { return !g.undefines() && libvirt.FlagsHaveLeft(g.domain.Name) }

// mayBeDropped is for an edit that libvirt has just made. A destination undefines the domain if the
// guest does not arrive, and until the guest is on its way it sets the source's flags.
func (g guardedCall) mayBeDropped() bool {
	if g.effect != edits || g.undefines() {
		return false
	}
	_, isMoving := g.images.Markers.Read(g.domain.UUID)
	adoption, _ := g.adoptions.Find(g.domain.UUID)
	return isMoving && adoption.Arriving && !g.daemon.HasGuest(g.domain.Name) || g.definesTransient() && g.isSent()
}
