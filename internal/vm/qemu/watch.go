package qemu

import (
	"time"

	"github.com/tallowmere/ferry/internal/vm/witness"
)

// keepWitnessCurrent lasts as long as the keeper. A frame that the guest sends is a sign of
// life, whatever the gate says.
func (n *network) keepWitnessCurrent(w *witness.Writer) {
	for range time.Tick(lookInterval) {
		n.mu.Lock()
		if n.running {
			w.Beat(time.Now())
		} else if sent := n.tap.LastSent(); sent.After(n.pausedAt) {
			w.Beat(sent)
		}
		n.mu.Unlock()
	}
}

// measureWarmUp notes how long a guest that has just arrived keeps its clients waiting.
func (n *network) measureWarmUp() {
	w := warmUp{began: time.Now(), seen: time.Now()}
	for ended := false; !ended; {
		time.Sleep(lookInterval)
		n.mu.Lock()
		n.warmUp, ended = w.look(time.Now(), n.tap.LongestWait())
		ended = ended || n.pausedAt.After(w.began)
		n.mu.Unlock()
	}
}

// A warmUp decides whether the timing of a guest's answers counts. It reads no clock.
type warmUp struct{ began, seen time.Time }

// look gives the measurement up if it has taken too long, or if the keeper has stood still too:
// then the host was slow, and not the guest.
func (w *warmUp) look(now time.Time, measured time.Duration) (result time.Duration, ended bool) {
	if now.Sub(w.began) > longestWarmUp || now.Sub(w.seen) > 3*lookInterval {
		return 0, true
	}
	w.seen = now
	return measured, measured > 0
}

// WarmUp is zero unless a measurement has succeeded.
func (d *driver) WarmUp() time.Duration {
	d.network.mu.Lock()
	defer d.network.mu.Unlock()
	return d.network.warmUp
}
