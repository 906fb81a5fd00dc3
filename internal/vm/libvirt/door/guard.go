package door

import (
	"errors"
	"fmt"
	"time"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file is what the door does around a call about an adopted domain.

// A guard returns the answer to a call. forward has the daemon carry the call out, and returns its
// reply. Either is nil if the daemon has hung up.
type guard func(forward func() *frame) *frame

// A guardedCall is a call, and the domain that it is about.
type guardedCall struct {
	*door
	call   *frame
	effect effect
	domain libvirt.Marker
}

// guardFor returns nil for a call that passes at once.
func (d *door) guardFor(call *frame) guard {
	next := d.guardOfEffect(call)
	if effectOf(call) == starts || !takesXML(call) || !isStarting(call) {
		return next
	}
	return func(forward func() *frame) *frame { // a definition waits for a start as another start does
		if awaitWhile(handoverTimeout, func() bool { return isStarting(call) }); next == nil {
			return forward()
		}
		return next(forward)
	}
}

func (d *door) guardOfEffect(call *frame) guard {
	g := guardedCall{door: d, call: call, effect: effectOf(call)}
	switch {
	case g.effect == starts:
		return g.start
	case g.effect == harmless, g.effect == restores:
		return nil
	case call.is(revertToSnapshot): // which can start a domain too
		d.noteManner(call)
	}
	for _, subject := range subjectsOf(call) {
		var isAdopted bool
		if g.domain, isAdopted = d.adoptions.Find(uuid.UUID(subject.UUID).String()); !isAdopted {
			continue
		}
		switch g.effect {
		case freezes:
			return g.freeze
		case readsRecords:
			return g.readRecords
		case suspends:
			return g.suspend
		case shutsDown:
			return g.shutDown
		case destroys:
			return g.destroy
		}
		return g.change
	}
	return nil
}

func (g guardedCall) refuse(format string, args ...any) *frame {
	return g.call.refusal(virt.ErrOperationDenied, fmt.Sprintf(format, args...))
}

func (g guardedCall) refuseInHandover() *frame {
	return g.refuse("Ferry is handing %s over to another host; see `ferry vm list %[1]s`, and repeat the command where it is then", g.domain.Name)
}

// change forwards a call only once the domain's saved definition has stopped counting as its latest.
func (g guardedCall) change(forward func() *frame) *frame {
	if !g.awaitHandover() {
		return g.refuseInHandover()
	}
	changing, err := g.beginChange()
	if errors.Is(err, unix.EWOULDBLOCK) {
		return g.refuseInHandover()
	}
	if err != nil {
		return g.refuse("Ferry cannot note a change to %s: %v", g.domain.Name, err)
	}
	defer changing.Close()
	if g.hasLeft() {
		return g.refuseInHandover()
	}
	if owner := g.findHeir(); owner != "" {
		return g.refuse("%s is now a domain of %s, and Ferry is about to remove this host's definition; repeat the command there", g.domain.Name, owner)
	}
	if err := g.checkAttach(); err != nil {
		return g.refuse("the disk was not attached: %v", err)
	}
	switches := g.effect == switchesImages
	errIntent := g.intend()
	if errIntent != nil && !g.adoptions.Stays(g.domain.UUID) {
		// A save goes on, since a host that is shutting down would otherwise end the guest.
		err := g.adoptions.VoidLog(g.domain.UUID, switches, time.After(storageTimeout))
		if err != nil && g.effect != savesMemory && !awaitWhile(agentRestartTimeout, func() bool { errIntent = g.intend(); return errIntent != nil }) {
			return g.refuse("Ferry cannot record a change to %s, so another host could boot it without the change: %v, and %v. "+
				"Repeat the command once this host's agent reaches the store", g.domain.Name, errIntent, err)
		}
	}
	answer := g.noteImagesAround(func() *frame {
		answer := forward()
		if answer == nil || answer.Status != statusOK {
			return answer
		}
		if g.adoptions.NoteUndefined(g.domain.UUID, g.deletes()); g.mayBeDropped() {
			answer = g.refuse("Ferry is moving %s, so this change may not last; see `ferry vm list %[1]s`, and repeat the command where it is once it has moved", g.domain.Name)
		}
		return answer
	})
	if changing.Close(); answer != nil && errIntent == nil {
		_, _ = g.askAgent(request{Verb: settle, Domain: g.domain}, intentTimeout) // or else the next saved definition covers the intent
	}
	return answer
}

func (g guardedCall) intend() error {
	_, err := g.askAgent(request{Verb: intend, Domain: g.domain, SwitchesImages: g.effect == switchesImages}, intentTimeout)
	return err
}

// noteImagesAround brings the host's record of the domain's images up to date before libvirt hears of a
// change, and again before the client does, unless storage has stalled.
func (g guardedCall) noteImagesAround(forward func() *frame) *frame {
	begun, answered, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		end := g.images.NoteCall(g.domain, g.effect == switchesImages)
		close(begun)
		<-answered
		_ = end() // the agent and the keeper note the images too
	}()
	await := func(note <-chan struct{}) {
		select {
		case <-note:
		case <-time.After(storageTimeout):
		}
	}
	await(begun)
	answer := forward()
	close(answered)
	await(ended)
	return answer
}

func (g guardedCall) isSent() bool { return g.daemon.Phase(g.domain.Name) == libvirt.Performed }

// suspend counts the order for the keeper, which looks once the guest has been sent. So an order
// either ends the move, or waits for its end and then finds the domain running or gone.
func (g guardedCall) suspend(forward func() *frame) *frame {
	if !awaitWhile(handoverTimeout, g.isSent) {
		return g.refuseInHandover()
	}
	if err := g.files.Count(g.domain.UUID, libvirt.SuspendOrder); err != nil && g.daemon.Phase(g.domain.Name) != "" {
		return g.refuseInHandover()
	}
	if !awaitWhile(handoverTimeout, g.isSent) { // the keeper may have looked just before the count
		return g.refuseInHandover()
	}
	return forward()
}

// freeze notes a freeze that has succeeded, so that the agent does not take it for one that has come with the guest.
func (g guardedCall) freeze(forward func() *frame) *frame {
	changing, err := g.beginChange()
	if errors.Is(err, unix.EWOULDBLOCK) {
		return g.refuseInHandover()
	}
	defer changing.Close()
	answer := forward()
	if answer != nil && answer.Status == statusOK {
		_ = g.daemon.NoteFreeze(g.domain) // a full /run must not stop a backup
	}
	return answer
}

func (g guardedCall) isOwedRecords() bool { return g.daemon.IsOwedRecords(g.domain.Domain()) }

// readRecords gives no answer from a time in which the daemon lacked some of them.
func (g guardedCall) readRecords(forward func() *frame) (answer *frame) {
	if !awaitWhile(handoverTimeout, func() bool {
		hidings := g.files.Counted(g.domain.UUID, libvirt.HidingOrder)
		if g.isOwedRecords() {
			return true
		}
		answer = forward()
		return g.files.Counted(g.domain.UUID, libvirt.HidingOrder) != hidings
	}) {
		return g.refuseInHandover()
	}
	return answer
}

// shutDown counts the order for a keeper that is to finish a reboot.
func (g guardedCall) shutDown(forward func() *frame) *frame {
	_ = g.files.Count(g.domain.UUID, libvirt.ShutdownOrder) // a full /run must not keep a guest running
	return forward()
}

// destroy never waits to forward the call, since the keeper releases no copy that has been told to
// end. But it confirms the call only if the guest has ended, and not just a copy that it has left.
func (g guardedCall) destroy(forward func() *frame) *frame {
	phase := g.daemon.Phase(g.domain.Name)
	isStaged := phase == "" && g.isStaged()
	answer := forward()
	if phase == "" && !isStaged || answer == nil || answer.Status != statusOK {
		return answer
	}
	if isStaged {
		return g.refuse("Ferry was moving %s to this host, so only that copy has been destroyed, and the guest may run on; see `ferry vm list %[1]s`, and repeat the command where it is", g.domain.Name)
	}
	limit := intentTimeout
	if phase == libvirt.Performed {
		limit = handoverTimeout
	}
	switch owner, err := g.askAgent(request{Verb: awaitOwner, Domain: g.domain}, limit); {
	case owner != "":
		return g.refuse("Ferry has moved %s to %s, so only its old copy has been destroyed; repeat the command there", g.domain.Name, owner)
	case err != nil && phase == libvirt.Performed:
		return g.refuse("this host's copy of %s has been destroyed, but Ferry was handing the guest over, and it may run on; see `ferry vm list %[1]s`", g.domain.Name)
	}
	return answer
}
