package plan

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file decides which moves wait for the others, when links carry less than was planned or time
// runs short. It uses measured rates, which can be wrong, so it only changes the order of moves.
// Each move still gets whatever bandwidth the earlier moves leave.

// A standing says how late a flow comes in the order.
type standing int

const (
	inTurn   standing = iota
	strained          // it needs more than its path really carries, so it may well cost more than was forecast
	doubtful          // it has failed to converge, or would at the rate that its path really carries
	surplus           // the deadline leaves time only for smaller moves
	hopeless          // it has failed to converge again, and waits for other jobs' moves too
)

// triage sets each flow's standing, and finds the links that cannot carry all their moves in time.
func (b *Book) triage() {
	var racing []*flow
	for _, f := range b.flows {
		if f.Job.Ahead || f.Stage == Paused {
			continue
		}
		f.assess()
		if f.Job.Deadline > 0 && f.standing != hopeless && (f.Stage != Queued || !f.Held && !f.Job.Paused) {
			racing = append(racing, f)
			f.path.add(f.wireLeft())
		}
	}
	if len(racing) > minMovesToMix {
		for _, f := range racing {
			f.drawLot()
		}
	}
	someAreLate := slices.ContainsFunc(racing, func(f *flow) bool { return f.path.busyFor(0) > f.Job.Deadline.Seconds() })
	if !someAreLate {
		return
	}

	// With one deadline for all, taking the smallest first finishes the most.
	for _, l := range b.links {
		l.backlog = 0
	}
	slices.SortStableFunc(racing, func(a, b *flow) int {
		return cmp.Or(cmp.Compare(a.Job.Rank, b.Job.Rank), cmp.Compare(a.standing, b.standing), cmp.Compare(a.wireLeft(), b.wireLeft()))
	})
	for _, f := range racing {
		for _, l := range f.path {
			if f.Stage != Converging && l.busyFor(f.wireLeft()) > f.Job.Deadline.Seconds() {
				l.overdue = true
				f.standing = surplus
			}
		}
		if f.standing != surplus {
			f.path.add(f.wireLeft())
		}
	}
	for _, f := range racing {
		f.hurried = slices.ContainsFunc(f.path[:], func(l *link) bool { return l.overdue })
	}
}

// drawLot gives a flow a pseudorandom place in its queue, unless the flow is a large part of what
// its path has left to carry. Taking the largest flows first would leave most of a big drain's
// handovers to its last seconds, where they would come faster than the reflectors and the store
// allow.
func (f *flow) drawLot() {
	if f.cost.Time.Seconds() > maxMixedFraction*f.path.busyFor(0) {
		return
	}
	f.lot = 1 + float64(splitMix64(uint64(crc32.ChecksumIEEE([]byte(f.VM.Name))))>>32)
	if f.demanding() {
		f.lot *= demandingDoneBy
	}
}

// assess sets the flow's standing by how likely it is to converge, and whether it gives way.
func (f *flow) assess() {
	measured := f.path.measured()
	short := measured < f.rate
	tooHot := short && !f.fitsAt(measured)

	// Hot passes are given up only once they have cost clearly more than they should.
	allowed := scale(f.cost.Bytes(), runawayFactor)
	switch {
	case tooHot:
		allowed = f.profile.NonZero
	case short || f.Setbacks > 0:
		allowed = scale(f.cost.Bytes(), overrunFactor)
	}
	if f.prepared {
		allowed += scale(f.VM.Memory, preparedOverrunSlack)
	}
	f.givesWay = f.Stage == Converging && !f.Converged && measured.Time(f.Sent-allowed) > runawayTime

	switch {
	case f.Setbacks >= hopelessSetbacks:
		f.standing = hopeless
	case f.Setbacks > 0, tooHot, f.givesWay:
		f.standing = doubtful
	case short && f.cost.need > max(measured, modestFraction*f.cost.Path):
		f.standing = strained
	}
}

// closeShortLinks marks a link as spent if it carries less than its configured rate while these
// flows use all of that. The rest of such a link's rate does not really exist, so another flow would
// only slow these down. A wide uplink is not spent by one slow host, although it seems as slow.
func closeShortLinks(flows []*flow) {
	for _, f := range flows {
		for _, l := range f.path {
			l.spent = l.spent || l.measured < l.rate && max(l.given, f.next.Rate) >= l.measured && f.next.Rate > 0 && !f.yields && !f.Converged
		}
	}
}

// mayHaveLeftovers reports whether the flow may take bandwidth that other flows leave. A flow that
// is out of turn may not if one of its links is spent, unless its hot passes already have their
// share.
func (f *flow) mayHaveLeftovers() bool {
	return f.standing == inTurn || f.next.Finish || !slices.ContainsFunc(f.path[:], func(l *link) bool { return l.spent })
}

// wireLeft is what the flow has yet to put on its links.
func (f *flow) wireLeft() fleet.Bytes { return f.compressed(f.toSend(f.cost)) }

// byStart orders flows as they should begin. Demanding flows go first, while there are others to
// fill the gaps around them. Then come the largest, so that small ones are left to even out the
// end. But where some flows may never finish, the smallest go first, and a big drain draws lots.
func byStart(a, b *flow) int {
	unsure := func(f *flow) bool { return f.hurried || f.standing != inTurn }
	order := cmp.Or(cmp.Compare(a.Job.Rank, b.Job.Rank), cmp.Compare(a.standing, b.standing), trueFirst(unsure(a), unsure(b)))
	if order != 0 || unsure(a) {
		return cmp.Or(order, cmp.Compare(a.Setbacks, b.Setbacks), cmp.Compare(a.cost.Bytes(), b.cost.Bytes()))
	}
	return cmp.Or(cmp.Compare(a.lot, b.lot), trueFirst(a.demanding(), b.demanding()), cmp.Compare(b.cost.Bytes(), a.cost.Bytes()))
}

// setExpectations says what each move should achieve with its next share, if the links carry what
// they are configured to. Nothing is expected of hot passes that leave their path part empty.
func (l *lane) setExpectations() {
	sending := filter(l.started, func(f *flow) bool { return f.next.Rate > 0 && (f.Stage != Converging || f.demanding()) })
	offered := map[*link]fleet.Rate{}
	for _, f := range sending {
		for _, l := range f.path {
			offered[l] += f.next.Rate
		}
	}
	for _, f := range l.started {
		f.Expected = Expectation{FromRack: f.from.Rack, ToRack: f.to.Rack}
		f.Displaced = f.givesWay && !f.next.Finish && !f.Bursting
	}
	for _, f := range sending {
		f.Expected.Rate = f.next.Rate
		for _, l := range f.path {
			f.Expected.Rate = min(f.Expected.Rate, f.next.Rate*l.rate/offered[l])
		}
	}
}
