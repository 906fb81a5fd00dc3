package disk

import (
	"fmt"
	"time"
)

// A hold silences whoever waits for the guest's disk, and one slow request must not stop all the
// others. So a hold that does not get ready in time is let go, and tried again later.

// trials is what has become of such holds.
type trials struct {
	failed  int // how many have been let go
	overdue int // requests that the latest of those waited for, and that are still at the storage

	lastBegan, restEnds time.Time // of the latest
	firstFailure        time.Time // never, unless none has got ready since
}

func (t *trials) fail(began time.Time, active int) {
	now := time.Now()
	if t.firstFailure.IsZero() || now.Sub(t.restEnds) > StallLimit {
		t.firstFailure = began
	}
	t.failed++
	t.overdue = active
	t.lastBegan = began
	t.restEnds = now.Add(now.Sub(began)) // for the requests that were held
}

// TryHold is a Hold that waits for PollTime, and that lets new requests go again once patience has
// passed, unless Keep has come by then. It fails once no hold has got ready for StallLimit.
func (d *Disk) TryHold(patience, lease time.Duration) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hold == nil {
		if err := d.checkRested(patience); err != nil {
			d.mu.Unlock()
			time.Sleep(PollTime) // callers ask again at once
			d.mu.Lock()
			return err
		}
		h := &hold{onTrial: true}
		d.beginHold(h)
		time.AfterFunc(patience, func() { d.endTrial(h) })
	}
	err := d.awaitHold(PollTime, lease)
	if err == nil {
		d.trials.firstFailure = never
	}
	return err
}

// endTrial lets a hold go. Whoever wanted one that is ready has been called away.
func (d *Disk) endTrial(h *hold) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hold == h && h.onTrial {
		d.trials.fail(h.began, d.active)
		d.endHold()
	}
}

// Keep takes a hold off trial, for a pause that follows at once. It reports false unless there is one that is ready.
func (d *Disk) Keep() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hold == nil || d.active > 0 || !d.hold.surveyed {
		return false
	}
	d.hold.onTrial = false
	return true
}

// HeldSince is when new requests began to wait, or zero if they do not.
func (d *Disk) HeldSince() time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hold == nil {
		return never
	}
	return d.hold.began
}

// checkRested fails unless another hold may begin.
func (d *Disk) checkRested(patience time.Duration) error {
	t := &d.trials
	switch {
	case t.overdue > 0: // other answers do not hide a request that is stuck
		return Busy{Path: d.path, For: time.Since(t.lastBegan)}
	case !t.firstFailure.IsZero() && t.restEnds.Sub(t.firstFailure) > StallLimit && time.Since(t.restEnds) < StallLimit:
		t.firstFailure = never
		return fmt.Errorf("for %v, the storage of the disk %s has not once finished the guest's requests within %v, which is half of its max_silence; "+
			"the guest was not paused; try again when the guest or its storage is less busy, or raise max_silence", StallLimit, d.path, patience)
	case time.Now().Before(t.restEnds):
		return Busy{Path: d.path}
	}
	return nil
}
