package ledger

import (
	"context"
	"crypto/rand"
	"math"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// The ledger's clock is the first leader's, handed on from each leader to the
// next in the heartbeats. A time that is stored by it means the same to every
// controller, however far apart their own clocks are. It takes no part in a step of a
// leader's wall clock. A leader that has not seen the last one at work asks the store how long
// ago that was: see uptimes. The store's machines may have rebooted since, so the hosts keep
// the time too, and have the last word: see SetClock. Safety never rests on it.

type heartbeat struct {
	ID    string        `json:"id"`
	Time  time.Time     `json:"time"`  // by the ledger's clock
	Ahead time.Duration `json:"ahead"` // of the leader's own

	Uptimes   map[string]time.Duration `json:"uptimes,omitzero"`   // of the store's members at that time, by boot
	Doubt     time.Duration            `json:"doubt,omitzero"`     // see Doubt
	Corrected time.Duration            `json:"corrected,omitzero"` // see Corrected
	Proven    bool                     `json:"proven,omitzero"`    // see Proven
	Lease     time.Duration            `json:"lease,omitzero"`     // how long rivals must wait for the next heartbeat
}

func newHeartbeat(o offset, members *uptimes, lease time.Duration) []byte {
	now := time.Now()
	return encode(heartbeat{rand.Text(), now.Add(o.ahead), o.ahead, members.at(now), o.doubt, o.inherited + o.correction, o.proven, lease})
}

// A clock is what a candidate has learnt of the ledger's.
type clock struct {
	ahead     time.Duration // of this machine's
	doubt     time.Duration // how much too far that may be
	witnessed bool          // the age of a heartbeat has been measured
	last      heartbeat
	asked     time.Time // when the read that gave it began
}

// hear takes the heartbeat that a read found. One that is seen to arrive tells the time, and so does
// one whose age the member's uptime shows; any other only that it is no earlier. Short of that, the candidate
// assumes the leader's own clock to be like its own. It puts a difference within
// a lease down to a slow write.
func (c *clock) hear(beat heartbeat, asked time.Time, member uptime) {
	if beat.ID == "" {
		return
	}
	c.ahead -= fleet.ClockSteps(c.asked, asked)
	if c.last.ID == "" {
		c.ahead, c.doubt = beat.Ahead, math.MaxInt64
	}
	seen := beat.Time.Sub(member.answered)
	then, aged := beat.Uptimes[member.boot]
	if aged = aged && member.lasted > then-lease; aged { // or else its machine has gone back to a snapshot
		seen += member.lasted - then
	}
	arrived := c.last.ID != "" && beat.ID != c.last.ID && member.answered.Sub(c.asked) < heartbeatEvery
	if seen > c.ahead+lease || arrived && seen < c.ahead-lease || aged && seen+member.answered.Sub(asked) < c.ahead-lease {
		c.ahead = seen
	}
	c.doubt = min(c.doubt, c.ahead-seen)
	c.witnessed = c.witnessed || arrived || aged
	c.last, c.asked = beat, asked
}

// forget is for a store that has begun again. Its heartbeat may be from a backup, and must not
// seem to have just arrived: every deadline would be put off by the backup's age.
func (c *clock) forget() { *c = clock{} }

type aheadKey struct{}

// An offset is how far the ledger's clock was ahead of this machine's, at one time.
type offset struct {
	ahead time.Duration
	at    time.Time

	proven     bool
	doubt      time.Duration
	correction time.Duration // by SetClock
	inherited  time.Duration // the corrections of earlier terms
}

func (c *clock) offset() offset {
	o := offset{ahead: c.ahead, at: time.Now(), doubt: c.last.Doubt, inherited: c.last.Corrected, proven: c.witnessed && c.last.Proven}
	if c.doubt > lease {
		o.doubt += c.doubt
	}
	return o
}

func (c *clock) attach(term context.Context) context.Context {
	current := new(atomic.Pointer[offset])
	current.Store(new(c.offset()))
	return context.WithValue(term, aheadKey{}, current)
}

// offsetOf is the term's offset now, or the zero offset outside a term of Lead.
func offsetOf(term context.Context) offset {
	current, found := term.Value(aheadKey{}).(*atomic.Pointer[offset])
	if !found {
		return offset{}
	}
	o := *current.Load()
	o.ahead = o.ahead - fleet.ClockSteps(o.at, time.Now())
	o.at = time.Now()
	return o
}

// Ahead is how far the ledger's clock is ahead of this machine's wall clock, during a term
// of Lead. It is zero in a fleet whose clocks have always agreed, and have never been stepped.
func Ahead(term context.Context) time.Duration { return offsetOf(term).ahead }

// Doubt is how far the term's clock may be too fast, until SetClock is called. It is
// the time for which none seems to have led, if only wall clocks say so.
func Doubt(term context.Context) time.Duration { return offsetOf(term).doubt }

// Proven reports whether the term's clock is one that SetClock has settled, in this term or in an
// earlier one, and no wall clock has had to carry it since.
func Proven(term context.Context) bool { return offsetOf(term).proven }

// SetClock settles the ledger's clock for a term of Lead, given how far witnesses have it ahead of
// this machine's. It puts a difference within a lease down to slow calls.
func SetClock(term context.Context, ahead time.Duration) {
	current, found := term.Value(aheadKey{}).(*atomic.Pointer[offset])
	if !found {
		return
	}
	o := offsetOf(term)
	if by := ahead - o.ahead; by.Abs() > lease {
		o.ahead, o.correction = ahead, o.correction+by
	}
	o.doubt, o.proven = 0, true
	current.Store(&o)
}

// Correction is how far SetClock has put the term's clock forward.
func Correction(term context.Context) time.Duration { return offsetOf(term).correction }

// Corrected is the sum of the corrections of this term and all before it.
func Corrected(term context.Context) time.Duration {
	o := offsetOf(term)
	return o.inherited + o.correction
}
