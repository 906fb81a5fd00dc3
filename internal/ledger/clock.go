package ledger

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// The ledger's clock is the first leader's, handed on from each leader to the
// next in the heartbeats. A time that is stored by it means the same to every
// controller, however far apart their own clocks are. It takes no part in a step of a
// leader's wall clock. A leader that has not seen the last one at work cannot tell how long ago
// that was, so the hosts keep the time too: see SetClock. Safety never rests on it.

type heartbeat struct {
	ID    string        `json:"id"`
	Time  time.Time     `json:"time"`  // by the ledger's clock
	Ahead time.Duration `json:"ahead"` // of the leader's own
}

func newHeartbeat(ahead time.Duration) []byte {
	return encode(heartbeat{rand.Text(), time.Now().Add(ahead), ahead})
}

// A clock is what a candidate has learnt of the ledger's.
type clock struct {
	ahead time.Duration // of this machine's
	last  string        // the id of a heartbeat
	asked time.Time     // when the read that gave it began
}

// hear takes the heartbeat that a read found. One that is seen to arrive tells
// the time; any other only that it is no earlier. Short of that, the candidate
// assumes the leader's own clock to be like its own. It puts a difference within
// a lease down to a slow write.
func (c *clock) hear(beat heartbeat, asked, answered time.Time) {
	if beat.ID == "" {
		return
	}
	c.ahead -= fleet.ClockSteps(c.asked, asked)
	if c.last == "" {
		c.ahead = beat.Ahead
	}
	arrived := c.last != "" && beat.ID != c.last && answered.Sub(c.asked) < heartbeatEvery
	if seen := beat.Time.Sub(answered); seen > c.ahead+lease || arrived && seen < c.ahead-lease {
		c.ahead = seen
	}
	c.last, c.asked = beat.ID, asked
}

// forget is for a store that has begun again. Its heartbeat may be from a backup, and must not
// seem to have just arrived: every deadline would be put off by the backup's age.
func (c *clock) forget() { *c = clock{} }

type aheadKey struct{}

// An offset is how far the ledger's clock was ahead of this machine's, at one time.
type offset struct {
	ahead time.Duration
	at    time.Time

	correction time.Duration // by SetClock
}

func (c *clock) attach(term context.Context) context.Context {
	current := new(atomic.Pointer[offset])
	current.Store(&offset{ahead: c.ahead, at: time.Now()})
	return context.WithValue(term, aheadKey{}, current)
}

// Ahead is how far the ledger's clock is ahead of this machine's wall clock, during a term
// of Lead. It is zero in a fleet whose clocks have always agreed, and have never been stepped.
func Ahead(term context.Context) time.Duration {
	current, found := term.Value(aheadKey{}).(*atomic.Pointer[offset])
	if !found {
		return 0
	}
	o := current.Load()
	return o.ahead - fleet.ClockSteps(o.at, time.Now())
}

// SetClock corrects the ledger's clock for a term of Lead, given how far witnesses have it ahead of
// this machine's. It puts a difference within a lease down to slow calls.
func SetClock(term context.Context, ahead time.Duration) {
	if current, found := term.Value(aheadKey{}).(*atomic.Pointer[offset]); found && (ahead-Ahead(term)).Abs() > lease {
		current.Store(&offset{ahead, time.Now(), ahead - Ahead(term)})
	}
}

// Correction is how far SetClock has put the term's clock forward.
func Correction(term context.Context) time.Duration {
	if current, found := term.Value(aheadKey{}).(*atomic.Pointer[offset]); found {
		return current.Load().correction
	}
	return 0
}
