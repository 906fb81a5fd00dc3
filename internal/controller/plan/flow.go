package plan

import (
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// A flow is a move on its path.
type flow struct {
	*Transfer
	from, to *node
	path     path
	rate     fleet.Rate // of the path
	cost     Cost

	lane  *lane
	queue *sourceQueue
	order int // in its book

	standing standing
	givesWay bool    // its hot passes are to be given up, if flows of a better standing want its path
	lot      float64 // see drawLot; zero goes first
	hurried  bool    // one of its links is overdue

	// What the flow has booked.
	started bool        // it holds its room, and is not among the queued flows
	room    room        // at its destination
	backlog fleet.Bytes // on each of its links
	reading fleet.Rate  // of the storage, and of its destination's links
	taken   fleet.Rate  // of its links; less than its share if it will not use that

	// The inputs and results of the lane's last decision.
	situation situation
	lacksRoom bool       // it could not start
	last      bool       // see goesLast
	critical  bool       // one of its hosts' links has no time to spare
	yields    bool       // it cannot use its share, so others may have the rest
	ceiling   fleet.Rate // see inStepWithReads; zero for none
	next      Share

	run *run // in a simulation
}

// A situation is the part of a flow's state whose change makes the flow's lane due for a new
// decision.
type situation struct {
	stage                                                            Stage
	held, prepared, bursting, lags, needsAllOfIt, windsDown, canRead bool
}

// forecast brings the flow's cost up to date. A forecast takes up to 0.2 ms, so a flow that is held
// back is costed by its size alone until it has been placed.
func (f *flow) forecast() {
	if f.Held && f.Stage == Queued && f.Cost().Path == 0 {
		f.cost = Cost{}
		f.cost.Cold = f.profile.NonZero
	} else {
		f.cost = f.costAt(f.rate)
	}
}

// refresh brings the flow's bookings up to date with its move.
func (f *flow) refresh() {
	left := f.toSend(f.cost)
	f.path.add(left - f.backlog)
	f.backlog = left
	now := situation{f.Stage, f.Held, f.prepared, f.Bursting, f.LagRate > 0, f.WholePath, f.windsDown(), f.canRead()}
	f.lane.due = f.lane.due || now != f.situation
	f.situation = now
	f.setStarted(f.Stage != Queued)
}

func (f *flow) setStarted(started bool) {
	switch {
	case started && !f.started:
		f.room = roomFor(&f.VM)
		f.to.take(f.room, 1)
		f.queue.queued.remove(f)
		f.queue.started.add(f)
		f.lane.started.add(f)
	case !started && f.started:
		f.to.take(f.room, -1)
		f.release()
		f.queue.started.remove(f)
		f.lane.started.remove(f)
		fallthrough
	case !started:
		f.queue.queued.add(f)
	}
	f.started = started
}

// release gives up the flow's share of its links.
func (f *flow) release() {
	if f.taken > 0 {
		f.path.give(-f.taken)
	}
	f.read(0)
	f.taken, f.next = 0, Share{}
}

// need is the rate that the flow must be sure of, to go on to its hot passes. If the flow has
// sent much more than was forecast, its profile is wrong, and it gets all of its path.
func (f *flow) need() fleet.Rate {
	if f.WholePath || f.Stage == Converging && f.hasOverrun() {
		return f.rate
	}
	need := min(f.cost.need, f.rate)
	if f.keepsInStep() { // its reads shorten its first pass as well as a higher rate would
		return min(need, max(f.rateInStep(), need-readsThatMatch*(f.inboundRate()-need)/fleet.Rate(f.profile.Compression.Gain(0))))
	}
	return need
}

func (f *flow) hasOverrun() bool {
	expected := scale(f.cost.Bytes(), overrunFactor) + overrunSlack
	if f.prepared {
		expected += scale(f.VM.Memory, preparedOverrunSlack)
	}
	return f.Sent > expected
}

// demanding reports whether the flow needs most of its path.
func (f *flow) demanding() bool { return f.need() > f.rate*demandingFraction }

// begun reports whether the flow has sent pages, or has been told to.
func (f *flow) begun() bool { return f.Stage >= Copying || f.Share.Rate > 0 }

// windsDown reports whether the flow has only its hot passes left, or soon will.
func (f *flow) windsDown() bool {
	switch {
	case f.Stage != Copying:
		return f.Stage == Converging
	case f.prepared: // a small catching up takes far longer than its bytes do
		return f.stale < f.rate.In(precopy.LeadTime)
	}
	return precopy.NearlyCopied(f.Sent, f.Left, f.Share.Rate)
}
