package domain

import (
	"fmt"
	"time"
)

// `virsh reboot` only presses the power button. The source's libvirt notes that it must reset the guest once
// that has powered off, and no move carries the note. So a move waits for the reboot, though not for ever:
// the note stays if the guest ignores the button.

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
