package door

import (
	"errors"
	"os"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file keeps the door from confirming an edit of a definition that a move is about to drop.
// libvirt holds most edits back while it has the move's job. These are the times before and after that job.

func (g guardedCall) undefines() bool {
	return g.call.is(domainUndefine) || g.call.is(domainUndefineFlags)
}

// deletes is false for an undefine that keeps the domain's UEFI variables or TPM for a later boot.
func (g guardedCall) deletes() bool {
	arguments := g.call.arguments()
	arguments.domain()
	return g.undefines() && virt.DomainUndefineFlagsValues(arguments.number())&(virt.DomainUndefineKeepNvram|virt.DomainUndefineKeepTpm) == 0
}

// beginChange waits while Ferry bars the domain's changes. It fails with EWOULDBLOCK if that lasts, or if
// the domain has meanwhile booted on another host.
func (g guardedCall) beginChange() (changing *os.File, err error) {
	var wasInTransit bool
	awaitWhile(handoverTimeout, func() bool {
		// The lock comes first, so a boot that this call does not see waits for the call.
		changing, err = g.files.BeginChange(g.domain.UUID)
		isInTransit := g.adoptions.IsLeaving(g.domain.UUID) || g.files.IsInstalling(g.domain.UUID)
		if isInTransit || g.isOwedRecords() && !takesXML(g.call) { // a definition changes no record
			changing.Close()
			wasInTransit, err = wasInTransit || isInTransit, unix.EWOULDBLOCK
		}
		return errors.Is(err, unix.EWOULDBLOCK)
	})
	if err == nil && wasInTransit && takesXML(g.call) && g.isGone() { // libvirt itself refuses any other call then
		changing.Close()
		return nil, unix.EWOULDBLOCK
	}
	return changing, err
}

func (g guardedCall) isGone() bool {
	return libvirt.EditionOf(g.domain.Name) == "" && !g.daemon.HasGuest(g.domain.Name)
}

// findHeir returns the host that has been given a domain which this host holds back, as it does when it returns from an evacuation.
func (g guardedCall) findHeir() (owner string) {
	if !g.undefines() && !g.adoptions.IsConfirmed(g.domain.UUID) {
		owner, _ = g.askAgent(request{Verb: awaitOwner, Domain: g.domain}, heirTimeout) // a host's own domains can be edited while Ferry is down
	}
	return owner
}

// isStaged reports whether any QEMU that the domain has here is one that a move has yet to fill and to start.
func (g guardedCall) isStaged() bool {
	_, isMoving := g.images.Markers.Read(g.domain.UUID)
	return isMoving && !g.daemon.HasGuest(g.domain.Name)
}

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

// hasLeft reports whether another host has been given what the call would change, of a domain that is shut off.
// Its flags leave last. The daemon's own refusal does not cover its snapshots and checkpoints.
func (g guardedCall) hasLeft() bool {
	if g.undefines() {
		return false
	}
	_, movesLive := g.images.Markers.Read(g.domain.UUID)
	setsFlag := g.call.is(domainSetAutostart) || g.call.is(domainSetAutostartOnce)
	return libvirt.FlagsHaveLeft(g.domain.Name) || !setsFlag && !movesLive && libvirt.IsHeld(g.domain.Name)
}

// mayBeDropped is for an edit that libvirt has just made. A destination undefines the domain if the
// guest does not arrive, and until the guest is on its way it sets the source's flags.
func (g guardedCall) mayBeDropped() bool {
	if g.effect != edits || g.undefines() {
		return false
	}
	adoption, _ := g.adoptions.Find(g.domain.UUID)
	return adoption.Arriving && g.isStaged() || g.definesTransient() && g.isSent()
}
