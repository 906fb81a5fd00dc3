// Package diskqueue decides when, and how fast, the local disks of a VM that does not run are copied.
//
// A host takes part in one such copy at a time, and a job's copies share its cap. A restart keeps a
// tenant waiting, and a stopped VM does not. So a restart takes its place before its VM is shut
// down, and interrupts the copies of stopped VMs.
//
//	a restart      ShuttingDown → Waiting ⇄ Copying
//	a stopped VM                  Waiting ⇄ Copying
//
// The package does no I/O, reads no clock and takes no lock. Package diskmove makes the copies, and
// no write depends on their order.
package diskqueue

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Job is what has ordered some copies.
type Job interface {
	// CopyCap is the rate that the job's copies share at present, or zero if they have no cap.
	CopyCap() fleet.Rate
}

// A Copy takes one VM's local disks from one host to another.
type Copy struct {
	VM, From, To string
	Job          Job
	Restart      bool        // the VM is off only for this copy
	Size         fleet.Bytes // zero if it is not known
	ReadOnly     fleet.Bytes // the part of Size that the destination may have already
	Link         fleet.Rate  // the slower of the two hosts' links, or zero if it is not known
}

// Rate is the rate that the copy may use under its job's present cap. Zero means any rate.
func (c Copy) Rate() fleet.Rate { return c.capped(LinkShare * c.Link) }

func (c Copy) capped(rate fleet.Rate) fleet.Rate {
	if limit := c.Job.CopyCap(); limit > 0 {
		return min(cmp.Or(rate, limit), limit)
	}
	return rate
}

// Time is how long the copy is expected to take, with the reading back of both drives.
func (c Copy) Time() time.Duration {
	return timeAt(c.Rate(), c.Size) + timeAt(max(readBackPerLink*c.Link, leastReadBack), c.Size)
}

// LeastTime is how long the copy would take with all of its link or its cap.
func (c Copy) LeastTime() time.Duration { return timeAt(c.capped(c.Link), max(c.Size-c.ReadOnly, 0)) }

func timeAt(rate fleet.Rate, size fleet.Bytes) time.Duration {
	if rate <= 0 {
		return 0
	}
	return min(rate.Time(size), longestCopy)
}

func (c Copy) sharesHostWith(other Copy) bool {
	return c.From == other.From || c.From == other.To || c.To == other.From || c.To == other.To
}

// A Phase is how far a copy has come.
type Phase uint8

const (
	ShuttingDown Phase = iota // the VM has been told to shut down, or is about to be
	Waiting                   // the VM is off
	Copying                   // the copy has its turn
)

// A Place is a copy that is in the queue.
type Place struct {
	Copy
	phase Phase

	// These are set while it is Copying.
	rate  fleet.Rate
	began time.Time
}

// A Queue has the copies of the whole fleet, in the order in which they came. The zero Queue is empty.
type Queue struct{ places []*Place }

// Reserve takes a place for a restart whose VM is about to be shut down.
func (q *Queue) Reserve(c Copy) {
	c.Restart = true
	q.places = append(q.places, &Place{Copy: c, phase: ShuttingDown})
}

// Release gives up the place of a VM's restart, if it still has one.
func (q *Queue) Release(vm string) { q.Leave(q.reservationOf(vm)) }

func (q *Queue) reservationOf(vm string) *Place {
	for _, p := range q.places {
		if p.VM == vm && p.phase == ShuttingDown {
			return p
		}
	}
	return nil
}

// Join queues the copy of a VM that is off. A restart takes up the place that it has reserved.
func (q *Queue) Join(c Copy) *Place {
	p := q.reservationOf(c.VM)
	if p == nil || !c.Restart {
		p = &Place{}
		q.places = append(q.places, p)
	}
	p.Copy, p.phase = c, Waiting
	return p
}

// Leave removes a place, whatever its phase.
func (q *Queue) Leave(p *Place) {
	q.places = slices.DeleteFunc(q.places, func(other *Place) bool { return other == p })
}

// Begin gives a waiting copy its turn if that has come, and returns the copy's rate.
func (q *Queue) Begin(p *Place, now time.Time) (rate fleet.Rate, begun bool) {
	position := slices.Index(q.places, p)
	goesFirst := func(other *Place) bool {
		switch {
		case other == p:
			return false
		case other.phase == Copying:
			return true
		case !p.Restart:
			return other.Restart
		}
		return other.Restart && other.phase == Waiting && slices.Contains(q.places[:position], other)
	}
	if len(q.inTheWayOf(p.Copy, goesFirst)) > 0 {
		return 0, false
	}
	p.phase, p.rate, p.began = Copying, p.Rate(), now
	return p.rate, true
}

// MustYield reports whether a copy has to end its turn, because its rate has changed or a restart
// needs its hosts. Its next turn sends only what is still missing.
func (q *Queue) MustYield(p *Place) bool {
	if p.rate != p.Rate() || q.overdrawsCap(p) {
		return true
	}
	return !p.Restart && len(q.inTheWayOf(p.Copy, isRestart)) > 0
}

// overdrawsCap reports whether a lowered cap leaves too little for p beside the copies before it.
func (q *Queue) overdrawsCap(p *Place) bool {
	earlier := q.places[:slices.Index(q.places, p)]
	return len(q.inTheWayOf(p.Copy, func(other *Place) bool {
		return other.phase == Copying && slices.Contains(earlier, other)
	})) > 0
}

// Pause ends a copy's turn, and keeps its place.
func (q *Queue) Pause(p *Place) { p.phase, p.rate = Waiting, 0 }

func isRestart(p *Place) bool { return p.Restart }

// inTheWayOf returns those of the counted places that c cannot run beside.
func (q *Queue) inTheWayOf(c Copy, counts func(*Place) bool) (rivals []*Place) {
	var ofSameJob []*Place
	wanted := c.Rate()
	for _, other := range q.places {
		switch {
		case !counts(other):
		case c.sharesHostWith(other.Copy):
			rivals = append(rivals, other)
		case other.Job == c.Job:
			ofSameJob = append(ofSameJob, other)
			wanted += max(other.rate, other.Rate())
		}
	}
	if limit := c.Job.CopyCap(); limit > 0 && wanted > limit {
		return append(rivals, ofSameJob...)
	}
	return rivals
}

// WaitOf returns the longest time for which a VM would be off before its copy begins, if a restart
// took its place now. That is fleet.Forever if nobody can tell. first is the VM whose restart is
// first in the way, or empty if the way is clear.
func (q *Queue) WaitOf(c Copy, now time.Time) (longest time.Duration, first string) {
	ahead := q.inTheWayOf(c, isRestart)
	if len(ahead) == 0 {
		return 0, ""
	}
	mayOvertake := false
	for _, p := range ahead {
		left := p.timeLeft(now)
		if left == 0 {
			return fleet.Forever, ahead[0].VM
		}
		longest += left
		mayOvertake = mayOvertake || p.phase == ShuttingDown
	}
	if mayOvertake { // whichever VM is off first is copied first
		longest += c.Time()
	}
	return longest, ahead[0].VM
}

// timeLeft is zero if the copy's size is not known, or the copy is overdue.
func (p *Place) timeLeft(now time.Time) time.Duration {
	if p.phase != Copying {
		return p.Time()
	}
	return max(p.Time()-now.Sub(p.began), 0)
}

// IsCopying reports whether a copy of the VM's disks has its turn.
func (q *Queue) IsCopying(vm string) bool {
	return slices.ContainsFunc(q.places, func(p *Place) bool { return p.VM == vm && p.phase == Copying })
}

// HasRestartOf reports whether one of a job's restarts has a place.
func (q *Queue) HasRestartOf(job Job) bool {
	return slices.ContainsFunc(q.places, func(p *Place) bool { return p.Restart && p.Job == job })
}
