package door

import (
	"errors"
	"fmt"
	"os"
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
	g := guardedCall{door: d, call: call, effect: effectOf(call)}
	switch g.effect {
	case harmless:
		return nil
	case starts:
		subject := subjectsOf(call)[0]
		g.domain = libvirt.Marker{Name: subject.Name, UUID: uuid.UUID(subject.UUID).String()}
		return g.start
	}
	for _, subject := range subjectsOf(call) {
		var isAdopted bool
		if g.domain, isAdopted = d.adoptions.Find(uuid.UUID(subject.UUID).String()); !isAdopted {
			continue
		}
		switch g.effect {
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
	var changing *os.File
	var err error
	if !awaitWhile(handoverTimeout, func() bool {
		changing, err = g.files.BeginChange(g.domain.UUID)
		return errors.Is(err, unix.EWOULDBLOCK)
	}) {
		return g.refuseInHandover()
	}
	if err != nil {
		return g.refuse("Ferry cannot note a change to %s: %v", g.domain.Name, err)
	}
	defer changing.Close()
	switches := g.effect == switchesImages
	_, errIntent := g.askAgent(request{Verb: intend, Domain: g.domain, SwitchesImages: switches}, intentTimeout)
	if errIntent != nil && !g.files.Stays(g.domain.UUID) {
		if err := g.adoptions.VoidLog(g.domain.UUID, switches, time.After(storageTimeout)); err != nil && g.effect != savesMemory {
			// A save goes on, since a host that is shutting down would otherwise end the guest.
			return g.refuse("Ferry cannot record a change to %s, so another host could boot it without the change: %v, and %v. "+
				"Repeat the command once this host's agent reaches the store", g.domain.Name, errIntent, err)
		}
	}
	answer := forward()
	g.noteImages()
	if changing.Close(); answer != nil && errIntent == nil {
		_, _ = g.askAgent(request{Verb: settle, Domain: g.domain}, intentTimeout) // or else the next saved definition covers the intent
	}
	return answer
}

// noteImages brings the host's record of the domain's images up to date before the client hears of
// a change, unless storage has stalled.
func (g guardedCall) noteImages() {
	noted := make(chan struct{})
	go func() {
		defer close(noted)
		_ = g.images.Note(g.domain) // the agent and the keeper try again
	}()
	select {
	case <-noted:
	case <-time.After(storageTimeout):
	}
}

// start refuses a domain that Ferry runs on another host. While the agent or the store is down, every start goes on.
func (g guardedCall) start(forward func() *frame) *frame {
	if host, _ := g.askAgent(request{Verb: findRunner, Domain: g.domain}, stopNewsTimeout); host != "" {
		return g.refuse("Ferry has %s running on %s, so this would be a second copy; see `ferry vm list %[1]s`. Move it with `ferry move`, or first stop or release it",
			g.domain.Name, host)
	}
	return forward()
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

// shutDown counts the order for a keeper that is to finish a reboot.
func (g guardedCall) shutDown(forward func() *frame) *frame {
	_ = g.files.Count(g.domain.UUID, libvirt.ShutdownOrder) // a full /run must not keep a guest running
	return forward()
}

// destroy never waits to forward the call, since the keeper releases no copy that has been told to
// end. But it confirms the call only if the guest has ended, and not just a copy that it has left.
func (g guardedCall) destroy(forward func() *frame) *frame {
	phase := g.daemon.Phase(g.domain.Name)
	answer := forward()
	if phase == "" || answer == nil || answer.Status != statusOK {
		return answer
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
