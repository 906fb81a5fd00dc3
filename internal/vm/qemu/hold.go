package qemu

import (
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/limits"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// Before a pause, the guest's new disk requests wait until the earlier ones have finished, and then
// its new frames wait too. That is silence to its clients. So both waits have one clock, which no
// request winds back: unless the pause begins within half of max_silence, everything is let go.
// Until the disk is ready, package disk does that by itself.

// A hold is that wait, from when frames are held.
type hold struct {
	began, ends time.Time // zero unless frames are held
	ready       bool

	restEnds     time.Time // no other begins before then
	firstFailure time.Time // of the latest run of holds that were let go
}

// PreparePause goes from what costs the guest least to what costs it most.
func (d *driver) PreparePause(maxSilence time.Duration) (ready bool, err error) {
	if err := d.catchUp(); err != nil {
		return false, err
	}
	d.tendHold()
	h := &d.hold
	h.ready = false
	if !d.prepareMigration(maxSilence) {
		return false, nil
	}
	if h.began.IsZero() && time.Since(h.restEnds) > disk.StallLimit {
		*h = hold{} // any that were let go were another move's
	}
	if h.restEnds.Sub(h.firstFailure) > limits.Hold {
		*h = hold{}
		return false, fmt.Errorf("for %v, the guest has not once taken the frames that wait for it within %v, which is half of its max_silence; "+
			"the guest was not paused; try again when the guest or its host is less busy, or raise max_silence", limits.Hold, patienceFor(maxSilence))
	}
	if rest := time.Until(h.restEnds); rest > 0 {
		time.Sleep(min(rest, disk.PollTime)) // callers ask again at once
		return false, nil
	}
	if d.guestCatchesUp() {
		h.began = time.Now()
		h.ends = h.began.Add(patienceFor(maxSilence))
		return false, nil
	}
	if ready, err := d.prepareDisk(maxSilence); !ready {
		return false, err
	}
	if h.began.IsZero() {
		h.began = time.Now().Add(-d.Held())
	}
	h.ends = h.began.Add(patienceFor(maxSilence))
	h.ready = d.network.tap.TryDrain(drainPollTime, h.ends)
	return h.ready, nil
}

// guestCatchesUp is for a guest that is too far behind with its frames for any one hold, as the last has
// shown. Its frames are held first, and the clock starts only when a queue has run empty, or it is time to give up.
func (d *driver) guestCatchesUp() bool {
	failedLately := time.Since(d.hold.firstFailure) < limits.Hold
	return failedLately && (d.disk == nil || !d.disk.Holding()) && d.network.tap.CatchUp(drainPollTime)
}

// Held goes by the disk until the frames are held too.
func (d *driver) Held() time.Duration {
	began := d.hold.began
	if began.IsZero() && d.disk != nil {
		began = d.disk.HeldSince()
	}
	if began.IsZero() {
		return 0
	}
	return time.Since(began)
}

func (d *driver) KeepHold() bool {
	d.tendHold()
	return d.hold.ready && (d.disk == nil || d.disk.Keep())
}

// tendHold lets go of a hold whose time is up, and says when to call it again. The guest then has
// as long again, to answer what has waited.
func (d *driver) tendHold() time.Duration {
	h, now := &d.hold, time.Now()
	if h.began.IsZero() {
		return fleet.Forever
	}
	if left := h.ends.Sub(now); left > 0 {
		return left
	}
	d.network.tap.LetGo()
	if d.disk != nil {
		d.disk.Release()
	}
	if h.firstFailure.IsZero() {
		h.firstFailure = now
	}
	*h = hold{firstFailure: h.firstFailure, restEnds: now.Add(min(h.ends.Sub(h.began), longestRest))}
	return fleet.Forever
}
