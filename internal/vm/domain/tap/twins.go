package tap

import "github.com/tallowmere/ferry/internal/fleet"

// A switch that floods a frame sends it to a moving guest's old port and to its new one. The two are
// twins, and the guest must get one. What the guest sends from the new port has a twin likewise.

// twins knows the frames that have passed a new port.
type twins struct {
	passed    tally // the guest has them, will get them, or has sent them
	discarded tally // they came while the guest still ran on its old host

	// flooded has the senders whose frames for the guest alone have reached both ports.
	flooded map[fleet.MAC]bool
}

func (t *twins) notePassed(frame Frame) { t.passed.add(frame.digest()) }

// forgetPassed makes the twins of all earlier frames count as lacking, and reports whether there were any.
func (t *twins) forgetPassed() (some bool) {
	some, t.passed = len(t.passed.newer)+len(t.passed.older) > 0, tally{}
	return some
}

// noteDiscarded takes a frame that has been noted as passed.
func (t *twins) noteDiscarded(frame Frame) {
	d := frame.digest()
	t.passed.take(d)
	t.discarded.add(d)
	t.noteFlooded(frame)
}

func (t *twins) noteFlooded(frame Frame) {
	if t.flooded == nil {
		t.flooded = map[fleet.MAC]bool{}
	}
	if !frame.isToGroup() && len(t.flooded) < tallied {
		t.flooded[frame.sender()] = true
	}
}

// A fate is what becomes of a redirected frame.
type fate int

const (
	deliver fate = iota
	drop
	awaitTwin
)

// judge uses a twin up, since a sender may well repeat a frame.
func (t *twins) judge(redirected Frame) fate {
	switch d := redirected.digest(); {
	case t.passed.take(d):
		t.noteFlooded(redirected)
		return drop
	case t.discarded.take(d):
		return deliver
	case redirected.isToGroup() || t.flooded[redirected.sender()]:
		return awaitTwin
	}
	return deliver
}

// A tally counts digests, and forgets the oldest.
type tally struct{ newer, older map[digest]int }

func (t *tally) add(d digest) {
	if t.newer == nil || len(t.newer) == tallied {
		t.newer, t.older = map[digest]int{}, t.newer
	}
	t.newer[d]++
}

// take reports whether there was one to take.
func (t *tally) take(d digest) bool {
	for _, counts := range []map[digest]int{t.older, t.newer} {
		if counts[d] == 0 {
			continue
		}
		if counts[d]--; counts[d] == 0 {
			delete(counts, d)
		}
		return true
	}
	return false
}
