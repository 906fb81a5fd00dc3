package qemu

import "time"

// A warmUp measures how long a guest that has just arrived keeps its clients waiting: the longest
// time from a frame that it is given to the next that it sends. The keeper cannot tell which
// frames ask for an answer, so the measurement counts only if the guest soon goes on to answer
// many promptly. It reads no clock.
type warmUp struct {
	until   time.Time // when the measurement is given up; zero while none is under way
	waiting time.Time // since when the guest has had a frame, and has sent none
	seen    time.Time // when the keeper last looked
	longest time.Duration
	prompt  int
}

func (w *warmUp) begin(now time.Time) { *w = warmUp{until: now.Add(longestWarmUp), seen: now} }

func (w *warmUp) underWay() bool { return !w.until.IsZero() }

func (w *warmUp) end() { w.until = time.Time{} }

func (w *warmUp) guestReceives(now time.Time) {
	if w.waiting.IsZero() {
		w.waiting = now
	}
}

// look gives the measurement up if it has taken too long, or if the keeper has stood still too:
// then the host was slow, and not the guest.
func (w *warmUp) look(now time.Time) {
	if now.After(w.until) || now.Sub(w.seen) > 3*witnessInterval {
		w.end()
	}
	w.seen = now
}

func (w *warmUp) guestSends(now time.Time) {
	w.look(now)
	if w.waiting.IsZero() || !w.underWay() {
		return
	}
	took := now.Sub(w.waiting)
	w.waiting = time.Time{}
	w.longest = max(w.longest, took)
	if took < promptAnswer {
		w.prompt++
	}
	if w.prompt == promptAnswersNeeded {
		w.end()
	}
}

// result is zero unless the measurement has succeeded.
func (w *warmUp) result() time.Duration {
	if w.prompt < promptAnswersNeeded {
		return 0
	}
	return w.longest
}

// WarmUp is what the relay has measured.
func (d *driver) WarmUp() time.Duration {
	d.relay.mu.Lock()
	defer d.relay.mu.Unlock()
	return d.relay.warmUp.result()
}
