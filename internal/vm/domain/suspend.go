package domain

import (
	"errors"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file keeps an operator's `virsh suspend` during a move.
//
// libvirt reports that as the move's own pause, so the keeper listens to QEMU. QEMU's own stop is followed at once
// by the switchover. A stop that is followed by another pass is somebody else's. It ends the attempt. libvirt then
// resumes the guest, as after any failure, and the keeper suspends it again.
//
// A keeper that has missed the events asks QEMU, before libvirt can resume the guest. That is a new keeper, for
// which the agent keeps the stream whole, or one whose libvirt has died: see monitor.go. Once QEMU has come to
// its own pause it no longer says who stopped the guest, and a new keeper reads the events that the last has missed.

var (
	errSuspended  = errors.New("the domain was suspended during its move")
	errGuestEnded = errors.New("the guest shut down or crashed during its move")
	errUnplugged  = errors.New("the guest gave up a device during its move")
)

// watchStops lasts as long as the job's connection.
func (k *domainKeeper) watchStops(s *sending, job *libvirt.Conn, domain virt.Domain) error {
	return job.WatchQEMU(domain, func(event libvirt.QEMUEvent) {
		k.mu.Lock()
		defer k.mu.Unlock()
		switch event {
		case libvirt.GuestStopped:
			s.halted = true
			if s.performing == nil {
				k.keepSuspended(s)
			}
		case libvirt.GuestResumed:
			s.halted = false
		case libvirt.GuestFellAsleep: // offer looks for one that was asleep before
			if k.sending == s {
				k.abortSending(libvirt.Asleep(domain))
			}
		case libvirt.GuestPoweredOff, libvirt.GuestPanicked:
			// The stop that follows is no operator's. libvirt may have to restart the guest, and cannot while the job is open.
			s.guestEnded = true
			if k.sending == s {
				k.abortSending(errGuestEnded)
			}
		case libvirt.DeviceUnplugged: // the destination's QEMU has it still
			if k.sending == s {
				k.abortSending(errUnplugged)
			}
		case libvirt.PassBegan:
			if s.halted && !s.switching {
				k.keepSuspended(s)
			}
		case libvirt.SwitchingOver, libvirt.MigrationCompleted:
			s.switching = true
		}
		k.changed.Tell()
	})
}

// askWhoStopped is for an attempt that has failed before the events have told. libvirt notes such a question
// as a taint, so no other attempt asks it.
func (k *domainKeeper) askWhoStopped(s *sending, n note) {
	k.mu.Lock()
	defer k.mu.Unlock()
	known := func() bool { return !s.halted && s.deadline.IsZero() || s.switching || s.suspended || s.guestEnded }
	if k.await(switchoverWait, known) {
		return
	}
	answered := false
	go func() {
		suspended, _ := s.daemon.IsStoppedByCommand(n.handle()) // after an error, the guest runs again
		k.update(func() {
			if answered = true; suspended && !s.switching {
				k.keepSuspended(s)
			}
		})
	}()
	k.await(libvirt.CallTimeout, func() bool { return answered || known() })
}

// keepSuspended needs the lock. It heeds no stop after the attempt's end, since hastenAbort makes one.
func (k *domainKeeper) keepSuspended(s *sending) {
	if s.suspended || s.guestEnded || k.note.Gate != fleet.Running || k.sending != s && k.cutting != s {
		return
	}
	s.suspended = true
	_ = k.edit(func(n *note) { n.Owed.Suspend = true }) // if that fails, the guest runs again
	if k.sending == s {
		k.abortSending(errSuspended)
	}
}

// askForLastKeeper is for a QEMU that is not stopped.
func (k *domainKeeper) askForLastKeeper(now situation, phase libvirt.Phase) {
	if !k.unasked { // which only tend changes
		return
	}
	defer k.update(func() { k.unasked = false })
	if status, _ := now.daemon.Status(now.handle()); status != libvirt.PausedForMove {
		return
	}
	stopped := false
	if phase != libvirt.Performed {
		stopped, _ = now.daemon.IsStoppedByCommand(now.handle()) // after an error, the guest runs again
	}
	if stopped || now.daemon.WasStoppedBeforeSwitchover(now.Anchor) {
		k.noteStoppedByCommand()
	}
}

// noteStoppedByCommand takes the command for an operator's, since a keeper that gives one first notes that it owes a resume.
func (k *domainKeeper) noteStoppedByCommand() {
	_ = k.lockAndEdit(func(n *note) { n.Owed.Suspend = n.Owed.Suspend || !n.Owed.Resume }) // if that fails, the guest runs again
}
