package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// share divides the links among the flows, job by job in order of rank.
//
// Equal shares would let no hot VM converge, and one move at a time would leave
// a wide uplink part empty. So a flow is first made sure of what it needs, and
// then what is left goes to as few flows as can use it.
func (l *lane) share() {
	flows := make([]*flow, 0, len(l.started))
	var bursting, ahead []*flow
	for _, q := range l.queues {
		q.offered = offers{}
	}
	for _, f := range l.started {
		switch {
		case f.Stage == Paused:
		case f.Job.Ahead:
			ahead = append(ahead, f)
		case f.Bursting:
			bursting = append(bursting, f)
		case f.begun() || !f.Job.Paused:
			if f.last = f.goesLast(); f.begun() || f.queue.offered.admits(f) && (!f.prepared || l.mayOpen > 0) {
				flows = append(flows, f)
			}
		}
	}
	resetLinks(flows)
	resetLinks(bursting)
	resetLinks(ahead)
	l.allowForDelay()
	for _, f := range flows {
		if f.begun() && f.standing == inTurn { // the others must not keep such a flow from beginning
			f.countCopy()
		}
	}
	// Converging passes are not interrupted for any job: they are nearly done, and
	// waiting would undo them. Those that have shown that they are not nearly done take their turn.
	converging := filter(flows, func(f *flow) bool { return f.Stage == Converging && !f.givesWay })
	sortBy(converging, claim)
	for _, f := range converging {
		if !f.demanding() || f.path.free() >= f.need() {
			f.reserve()
		}
	}
	slices.SortStableFunc(flows, byTurn)
	for rest := flows; len(rest) > 0; {
		n := 1
		for n < len(rest) && byTurn(rest[n], rest[0]) == 0 {
			n++
		}
		sortBy(rest[:n], claim)
		shareAmong(filter(rest[:n], (*flow).mayHaveLeftovers))
		closeShortLinks(rest[:n])
		rest = rest[n:]
	}
	shareAmongBursting(bursting)
	l.shareAhead(ahead)
	l.shareStorage(flows)
}

// offers counts the waiting flows of one source that a decision has looked at, by their kind.
type offers [hopeless + 1][4]uint8

// admits reports whether a flow that has not begun is among the first of its kind. Every move of a
// prepared drain waits from the start, and no source could begin more than a few at once.
func (o *offers) admits(f *flow) bool {
	count := &o[f.standing][bits(f.last, f.demanding())]
	*count = min(*count+1, maxStaged+1)
	return *count <= maxStaged
}

// byTurn orders flows into groups, each of which gets what the earlier ones leave of the links.
func byTurn(a, b *flow) int {
	return cmp.Or(
		trueFirst(a.standing != hopeless, b.standing != hopeless),
		cmp.Compare(a.Job.Rank, b.Job.Rank),
		cmp.Compare(a.standing, b.standing),
		trueFirst(!a.last, !b.last),
	)
}

// claim is the flow's claim to what it needs. A demanding flow comes before others that have
// begun: a cold pass loses next to nothing by waiting.
func claim(f *flow) int { return bits(f.demanding(), f.Share.Finish, f.begun(), f.Stage == Staged) }

// bits reads conditions as a binary number, so that each outweighs all that follow it.
func bits(conditions ...bool) (n int) {
	for _, holds := range conditions {
		if n *= 2; holds {
			n++
		}
	}
	return n
}

// sortBy puts the flows of the highest priority first, and among equals those whose sources have
// the most left to send. It is stable.
func sortBy(flows []*flow, priority func(*flow) int) {
	const indexBits = 24
	keys := make([]uint64, len(flows)) // since sorting integers is five times as fast as calling a comparison
	for i, f := range flows {
		busy := math.Float32bits(float32(max(f.path[sourceLink].busyFor(0), 0))) // which rises with the number
		keys[i] = ^(uint64(priority(f))<<32|uint64(busy))<<indexBits | uint64(i)
	}
	slices.Sort(keys)
	unsorted := slices.Clone(flows)
	for i, key := range keys {
		flows[i] = unsorted[key&(1<<indexBits-1)]
	}
}

// shareAmong gives what is left of the links to the flows of one turn.
func shareAmong(flows []*flow) {
	for _, f := range flows {
		if f.standing != inTurn && f.begun() {
			f.countCopy()
		}
		// A demanding flow stops others, so it has to be ready to use what they leave.
		claims := f.begun() && !f.demanding() || f.demanding() && f.Stage >= Staged
		if claims && !f.next.Finish && f.path.free() >= f.need() {
			f.reserve()
		}
	}

	classify(flows)
	sortBy(flows, urgency)
	spreading, part := spreadParts(flows)
	inStepWithReads(flows, func() {
		for _, f := range spreading {
			f.topUpTo(part(f), f.path.free())
		}
		for _, f := range flows {
			f.topUp(f.path.free())
			if f.critical && f.taken > 0 {
				for _, l := range f.path[sourceUplink : destinationUplink+1] {
					l.limit = l.rate // so that no other flow slows this one
				}
			}
		}
	})
	// Overbooking comes last. What one link cannot really carry would otherwise
	// be counted on the next, and leave that part empty.
	inStepWithReads(flows, func() {
		for _, f := range spreading {
			f.topUpTo(part(f)*overbooking, f.path.spare())
		}
		for _, f := range flows {
			f.topUp(f.path.spare())
		}
	})

	// A later job gets what these leave, and may not overbook their links.
	for _, f := range flows {
		if f.next.Rate > 0 {
			f.path.stopOverbooking()
		}
	}
}

// classify finds the flows that are critical, and those that yield.
func classify(flows []*flow) {
	var (
		busiest          float64
		sending, lagging int
	)
	for _, f := range flows {
		busiest = max(busiest, f.path.busyFor(0))
		if f.Share.Rate > 0 {
			sending++
		}
		if f.LagRate > 0 {
			lagging++
		}
	}
	for _, f := range flows {
		f.critical = max(f.path[sourceLink].busyFor(0), f.path[destinationLink].busyFor(0)) >= criticalFraction*busiest
		// What one slow flow leaves, others can use. If most are slow the cause is
		// one that they share, and more flows would only lengthen the pauses.
		f.yields = f.LagRate > 0 && !f.demanding() && (lagging <= sending/2 || f.LagRate < stalledFraction*f.Share.Rate)
	}
}

// urgency is the flow's claim to more than it needs.
func urgency(f *flow) int {
	return bits(f.next.Finish && f.demanding(), f.windsDown(), f.critical, f.begun(), !f.sparesItsLinks(), f.Stage == Staged)
}

// reserve makes the flow sure of what it needs.
func (f *flow) reserve() {
	f.next.Finish = true
	f.take(f.need())
	if f.demanding() {
		f.path.stopOverbooking()
	}
}

// take raises the flow's share to rate.
func (f *flow) take(rate fleet.Rate) {
	if f.taken == 0 && !f.begun() {
		f.countCopy()
	}
	f.path.give(rate - f.taken)
	f.next.Rate = rate
	f.taken = rate
}

// countCopy adds the flow to the copies in flight at its two hosts.
func (f *flow) countCopy() {
	copies := 1
	if f.LagRate > 0 {
		copies = maxCopiesPerHost / 2 // a slow move counts for more: if a host's link is the cause, further moves would not help
	}
	f.path[sourceLink].copies += copies
	f.path[destinationLink].copies += copies
}

// copiesAtHosts is, for a flow that has not begun, how many copies are in flight at the
// busier of its two hosts.
func (f *flow) copiesAtHosts() int {
	if f.begun() || f.taken > 0 {
		return 0
	}
	return max(f.path[sourceLink].copies, f.path[destinationLink].copies)
}

// topUp offers the flow that much more, which it takes if it can use it.
func (f *flow) topUp(more fleet.Rate) {
	offer := max(min(f.taken+max(more, 0), f.rate, cmp.Or(f.ceiling, f.rate)), f.next.Rate)
	switch {
	case f.next.Finish && f.windsDown() && !f.demanding():
		// Its last passes are a few megabytes between round trips. The next move
		// begins beside them, so that the link does not idle through the handover.
		f.next.Rate = offer
		return
	case f.next.Finish:
	case offer < minStartFraction*f.rate || f.copiesAtHosts() >= maxCopiesPerHost:
		return
	case offer >= f.need() && !f.demanding():
		f.next.Finish = true
	case f.Stage > Copying || f.prepared || f.copiesAtHosts() >= maxCopiesPerHost/2 || !f.staysClean(offer):
		return // in the remaining case, the flow sends its cold pages and then waits
	}

	if uses := max(f.LagRate*overbooking, f.taken); f.yields && uses < offer {
		f.take(uses) // others may have the rest, and it may too if it recovers
		f.next.Rate = offer
	} else {
		f.take(offer)
	}
}

// staysClean reports whether most of a cold pass at that rate would still be clean at
// its end. If not, the flow had better wait until it can go straight through.
func (f *flow) staysClean(rate fleet.Rate) bool {
	return f.writing().Written(rate.Time(f.profile.NonZero)) < scale(f.profile.NonZero, maxRedirtiedFraction)
}

// free is the rate that a flow could be sure of on the path. It allows for
// rounding, so that a flow may need all of a link.
func (p *path) free() fleet.Rate {
	free := unlimited
	for _, l := range p {
		if left := l.rate*1.001 + l.lead - l.given; left < free {
			free = left
		}
	}
	return free
}

// spare is the rate that may still be given out on the path.
func (p *path) spare() fleet.Rate {
	spare := unlimited
	for _, l := range p {
		if left := l.limit + l.lead - l.given; left < spare {
			spare = left
		}
	}
	return spare
}

// stopOverbooking gives out no more of the path's links than they really carry.
func (p *path) stopOverbooking() {
	for _, l := range p {
		l.limit = l.rate
	}
}
