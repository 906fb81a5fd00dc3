package domain

import (
	"context"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// `virsh reboot` only presses the power button. The source's libvirt notes that it must reset the guest once
// that has powered off, and its migration does not carry the note. So a move waits for the reboot, though not for ever:
// the note stays if the guest ignores the button. The keepers then carry it: see carriedreboot.go.

// A rebootWait decides how long moves wait for a reboot. It does no I/O and reads no clock.
type rebootWait struct {
	since time.Time // zero unless the last attempt found a reboot pending
}

// left is zero if the domain may move.
func (w *rebootWait) left(pending bool, now time.Time) time.Duration {
	if !pending {
		w.since = time.Time{}
		return 0
	}
	if w.since.IsZero() || now.Sub(w.since) > rebootMemory {
		w.since = now
	}
	return max(rebootGrace-now.Sub(w.since), 0)
}

// checkNotRebooting stays true while libvirt's job is open, since that holds `virsh reboot` back.
func (k *domainKeeper) checkNotRebooting(n note) error {
	pending := n.Config.Daemon.OwesReboot(n.Spec.Name)
	k.mu.Lock()
	defer k.mu.Unlock()
	if left := k.reboot.left(pending, time.Now()); left > 0 {
		return fmt.Errorf("the guest of %s has yet to obey `virsh reboot`, and would stay shut off on another host; it can move once it has rebooted, or in %v", n.Spec.Name, left.Round(time.Second))
	}
	return nil
}

// If a guest powers off just before QEMU's pause, libvirt waits for that pause for ever. It cannot reset
// the guest meanwhile, and kills QEMU after 30 s. The keeper then boots the domain as it ran.

// restartsAs returns the XML of an offer, if libvirt would restart a guest that powers off.
func (n note) restartsAs(offer libvirt.Offer) string {
	if definition, err := libvirt.Parse(offer.Running); err == nil && definition.RestartsOnPowerOff() || n.Config.Daemon.OwesReboot(n.Spec.Name) {
		return offer.Running
	}
	return ""
}

// notePoweredOff needs the lock.
func (k *domainKeeper) notePoweredOff() {
	_ = k.edit(func(n *note) { n.Owed.Restart = n.Owed.Abort }) // if that fails, the domain may be lost
}

// bootInLibvirtsPlace is for a QEMU that libvirt calls crashed. It reports whether the domain runs again.
func (k *domainKeeper) bootInLibvirtsPlace(now situation) bool {
	if !now.Owed.Abort || now.RestartsAs == "" {
		return false
	}
	k.mu.Lock()
	owed := k.await(stopEventWait, func() bool { return k.note.Owed.Restart }) // a keeper that was stuck is behind with the events
	k.mu.Unlock()
	if !owed || now.Unsettled {
		return false
	}
	// libvirt 9 can crash as it kills that QEMU, and is then started again.
	ctx, cancel := context.WithTimeout(context.Background(), bootRetryLimit)
	defer cancel()
	return wait.Until(ctx, func() error {
		k.mu.Lock()
		now.daemon = k.daemon
		k.mu.Unlock()
		if now.daemon == nil {
			return libvirt.ErrNoAnswer
		}
		if err := k.allowBoot(now); err != nil {
			return err
		}
		_, err := now.daemon.DomainCreateXML(now.RestartsAs, 0)
		return err
	}) == nil
}
