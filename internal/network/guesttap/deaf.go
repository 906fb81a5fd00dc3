package guesttap

import "time"

// hearing tells a slow guest from a deaf one. It outlasts each hold, since a hold may be far
// shorter than deafTime.
//
// A TAP counts the frames that are taken only for all its queues together. So one stuck queue
// shows only during a hold, once the others have run empty.
type hearing struct {
	taken  uint64 // the frames read from the TAP, at the last look
	looked time.Time
	quiet  time.Duration // for which none has been

	stuck    queueSet      // what each of the latest holds was still waiting for when it was let go
	stuckFor time.Duration // how long those holds were quiet, together
}

// look counts only the time in which the caller has kept looking, since what froze the caller may
// have frozen the guest. It returns the queues that have frames.
func (t *TAP) look() queueSet {
	link, err := t.links.LinkByIndex(t.index)
	if err != nil {
		return 0
	}
	h := &t.hearing
	since := time.Since(h.looked)
	if since > 2*deafTime {
		h.stuck, h.stuckFor = 0, 0 // those holds were an earlier move's
	}
	h.quiet += min(since, longestLook)
	taken := link.Attrs().Statistics.TxPackets
	if taken != h.taken || h.looked.IsZero() {
		h.quiet = 0
	}
	h.taken, h.looked = taken, time.Now()
	return t.waitingQueues()
}

// deafQueues returns those that are not worth waiting for.
func (t *TAP) deafQueues() queueSet {
	waiting, h := t.look(), &t.hearing
	if h.quiet > deafTime || h.stuckFor > deafTime && waiting == h.stuck {
		return waiting
	}
	return 0
}

// noteFailedHold starts the count again if the guest took a frame late in the hold, as a slow one does.
func (t *TAP) noteFailedHold(lasted time.Duration) {
	waiting, h := t.look(), &t.hearing
	switch {
	case h.quiet < lasted/2:
		h.stuck, h.stuckFor = 0, 0
	case waiting != h.stuck:
		h.stuck, h.stuckFor = waiting, min(h.quiet, lasted)
	default:
		h.stuckFor += min(h.quiet, lasted)
	}
}
