package domain

import (
	"errors"
	"fmt"
	"slices"
	"time"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file keeps a stop that Ferry has not asked for: an operator's `virsh suspend`, or a guest's panic.
//
// libvirt reports any stop during a move as the move's own pause. So the keeper listens to QEMU (see
// stops.go), and asks it if the events do not tell at once. Such a stop ends the attempt. libvirt has
// been made to forget that the guest ran, and the keeper repeats the stop if libvirt resumes it all the same.
//
// A stop that the events do not show is kept too, since only a migration that has stopped the guest
// itself may complete (relay.StopWitness), and nobody but QEMU resumes the guest of any other.
//
// A new keeper asks QEMU too, while the agent keeps the stream whole, and reads the events that the
// last keeper has missed. One whose libvirt has died asks at QEMU's monitor: see monitor.go.

var (
	errSuspended  = errors.New("the domain was suspended during its move")
	errGuestEnded = errors.New("the guest shut down or crashed during its move")
	errUnplugged  = errors.New("the guest gave up a device during its move")
)

// checkNotJustSuspended gives way for a while to an operator who has suspended the guest in its move. A
// `virsh resume` often follows, and would find no domain. After that, the guest moves paused.
func (n note) checkNotJustSuspended(job *libvirt.Conn) error {
	if time.Since(n.AbortedAt) > suspendGrace {
		return nil
	}
	if status, err := job.Status(n.handle()); err != nil || status == libvirt.Running {
		return err
	}
	return fmt.Errorf("%s for %s: it was suspended during its move, which waits up to %v for `virsh resume %[2]s`", trace.BusyWithJob, n.Spec.Name, suspendGrace)
}

// watchStops lasts as long as the job's connection.
func (k *domainKeeper) watchStops(s *sending, job *libvirt.Conn, domain virt.Domain) error {
	return job.WatchQEMU(domain, func(event libvirt.QEMUEvent, at time.Time) {
		k.mu.Lock()
		defer k.mu.Unlock()
		defer k.changed.Tell()
		if event == libvirt.GuestPoweredOff {
			k.notePoweredOff()
		}
		if event == libvirt.GuestStopped && s.stoppedAt.IsZero() {
			s.stoppedAt = at
		}
		s.saving = s.saving || event == libvirt.SavingDevices
		switch byCommand := s.stops.hear(event); {
		case byCommand, event == libvirt.GuestStopped && s.performing == nil:
			k.keepSuspended(s)
		case k.sending != s:
		case event == libvirt.GuestStopped:
			go k.askWhoStopped(s, domain)
		case event == libvirt.GuestFellAsleep: // offer looks for one that was asleep before
			k.abortSending(libvirt.Asleep(domain))
		case event == libvirt.DeviceUnplugged: // sooner than checkDevices would
			k.abortSending(errUnplugged)
		case s.stops.guestEnded: // libvirt may have to restart the guest, and cannot while the job is open
			k.abortSending(errGuestEnded)
		}
	})
}

// askWhoStopped returns once it is known who has stopped the guest, if it is stopped.
func (k *domainKeeper) askWhoStopped(s *sending, domain virt.Domain) {
	k.mu.Lock()
	defer k.mu.Unlock()
	known := func() bool {
		return !s.stops.halted && s.deadline.IsZero() || s.stops.switching || s.suspended || s.stops.guestEnded
	}
	if k.await(switchoverWait, known) {
		return
	}
	answered := false
	go func() {
		state, _ := s.daemon.RunState(domain) // after an error, only the events can tell
		k.update(func() {
			if answered = true; state == libvirt.StoppedByCommand && !s.stops.switching {
				k.keepSuspended(s)
			}
		})
	}()
	k.await(libvirt.CallTimeout, func() bool { return answered || known() })
}

// keepSuspended records that an operator has suspended the guest, and aborts the attempt. The caller holds the lock.
func (k *domainKeeper) keepSuspended(s *sending) {
	if s.suspended || s.stops.guestEnded || k.stoppedGuest || k.note.Owed.Stopped || k.note.Gate != fleet.Running {
		return
	}
	s.suspended = true
	_ = k.edit(func(n *note) { n.Owed.Suspend = true }) // if that fails, the guest runs again
	if k.sending == s {
		k.abortSending(errSuspended)
	}
}

// heedSuspendOrders keeps a suspend that has passed the door during the attempt. libvirt confirms
// one that comes in the move's pause, and does nothing. The caller holds the lock.
func (k *domainKeeper) heedSuspendOrders(s *sending) {
	if s.stream != nil && k.note.counted(libvirt.SuspendOrder) != s.suspendOrders {
		k.keepSuspended(s)
	}
}

func (n note) counted(order libvirt.Order) int64 {
	return n.Config.Daemon.Door().Counted(n.Spec.Domain.UUID, order)
}

// suspendForMove is how the keeper stops a guest that is to run again.
func (k *domainKeeper) suspendForMove(now situation) error {
	k.update(func() { k.stoppedGuest = true })
	return now.daemon.DomainSuspend(now.handle())
}

// askForLastKeeper is for a QEMU that is not stopped.
func (k *domainKeeper) askForLastKeeper(now situation, phase libvirt.Phase) {
	if !k.unasked { // which only tend changes
		return
	}
	defer k.update(func() { k.unasked = false })
	var state libvirt.RunState
	if status, _ := now.daemon.Status(now.handle()); status == libvirt.PausedForMove && phase != libvirt.Performed {
		state, _ = now.daemon.RunState(now.handle()) // after an error, only the events can tell
	}
	missed := now.daemon.UnreadEvents(now.Anchor)
	if slices.Contains(missed, libvirt.GuestPoweredOff) {
		k.update(k.notePoweredOff)
	}
	if state == libvirt.StoppedByCommand || isSuspendedAfter(missed) {
		k.noteStoppedByCommand()
	}
}

// noteStoppedByCommand takes the command for an operator's, since a keeper that gives one first notes that it owes a resume.
func (k *domainKeeper) noteStoppedByCommand() {
	_ = k.lockAndEdit(func(n *note) { n.Owed.Suspend = n.Owed.Suspend || !n.Owed.Resume }) // if that fails, the guest runs again
}

// settlePanic is for a guest that has panicked in a move. libvirt resumes it as the move fails, and
// only then sees to the panic, so it calls a running guest crashed for good. This stops the guest
// again, and resumes it through libvirt if on_crash restarts it. It does no harm if libvirt's reset
// comes before, between or after the two.
func settlePanic(daemon *libvirt.Conn, domain virt.Domain) error {
	if state, _, err := daemon.DomainGetState(domain, 0); err != nil || virt.DomainState(state) != virt.DomainCrashed {
		return nil // the next round looks again
	}
	if state, err := daemon.RunState(domain); err != nil || state != libvirt.GuestRuns {
		return err
	}
	definition, err := daemon.Definition(domain)
	if err != nil {
		return err
	}
	if err := daemon.DomainSuspend(domain); err != nil || !definition.RestartsOnCrash() {
		return err
	}
	return daemon.DomainResume(domain)
}
