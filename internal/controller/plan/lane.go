package plan

import (
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A lane is the moves that leave one rack. It owns that rack's links, and shares them out without
// looking at any other lane. Racks that compete for a link, such as a job's cap or a pod's uplink,
// form one lane, so that rank and need decide between their moves.
//
// Lanes do meet on links that are mostly idle. There, each gets what the others have left.
type lane struct {
	*network
	flows   []*flow // all that it was made with
	queues  []*sourceQueue
	started flowList

	meanTime time.Duration // for which a flow sends
	fastest  fleet.Rate    // of the flows' paths

	storagePart   fleet.Rate // of what the fleet's moves may read
	readsToKeepUp fleet.Rate // see measureReads

	part    float64 // of the book's flows
	mayOpen int     // how many more flows may be, in the present decision
	due     bool    // a flow has changed since the last decision
}

// A sourceQueue is the flows of one job from one source.
type sourceQueue struct {
	from            *node
	job             *Job
	queued, started flowList
	offered         offers // in the last decision
}

// divideIntoLanes gives each of the book's flows its lane and its queue.
func (b *Book) divideIntoLanes() (lanes []*lane) {
	leaders := b.joinCompetingRacks()
	groups := groupBy(b.flows, func(f *flow) *rack { return leaders.of(f.from.rack) })
	storage := storageParts(groups)
	for i, flows := range groups {
		l := &lane{network: b.network, flows: flows, storagePart: storage[i], readsToKeepUp: unlimited, due: true, part: float64(len(flows)) / float64(len(b.flows))}
		l.measureFlows()
		type source struct {
			from *node
			job  *Job
		}
		for _, queued := range groupBy(flows, func(f *flow) source { return source{f.from, f.Job} }) {
			q := &sourceQueue{from: queued[0].from, job: queued[0].Job}
			l.queues = append(l.queues, q)
			for _, f := range queued {
				f.lane, f.queue = l, q
			}
		}
		lanes = append(lanes, l)
	}
	return lanes
}

// joinCompetingRacks finds the source racks that have to be decided together: those that share a
// contended link, and those whose moves wait for each other's room, if they can be simulated together.
func (b *Book) joinCompetingRacks() rackSets {
	for _, flows := range groupBy(b.flows, sourceRack) {
		addLoad(flows)
	}
	sets := rackSets{}
	users := map[*link]*rack{}
	for _, f := range b.flows {
		if f.Wave > 0 && len(b.flows) <= maxSimulatedTogether {
			sets.join(f.from.rack, f.to.rack)
		}
		for _, l := range b.capped(f) {
			if !l.isContended() {
				continue
			}
			if users[l] == nil {
				users[l] = f.from.rack
			}
			sets.join(f.from.rack, users[l])
		}
	}
	return sets
}

func sourceRack(f *flow) *rack { return f.from.rack }

// addLoad adds to each link the part of its rate that one rack's flows would use, if they had the
// network to themselves.
func addLoad(flows []*flow) {
	weight := func(f *flow) fleet.Bytes {
		if f.idle() {
			return f.VM.Memory // which is refreshed
		}
		return f.toSend(f.cost)
	}
	var seconds float64
	for _, f := range flows {
		f.path.add(weight(f))
		seconds = max(seconds, f.path.busyFor(1))
	}
	for _, f := range flows {
		for _, l := range f.path {
			l.load += l.busyFor(0) / seconds
			l.backlog = 0
		}
	}
}

// isContended reports whether the racks that use the link would keep each other waiting for it.
func (l *link) isContended() bool { return l.load >= contendedLoad || l.isCap && l.wire > 0 }

// rackSets is a union-find structure. It leads from a rack to another of the same set.
type rackSets map[*rack]*rack

func (s rackSets) of(r *rack) *rack {
	if s[r] == nil {
		return r
	}
	s[r] = s.of(s[r])
	return s[r]
}

func (s rackSets) join(a, b *rack) {
	if a != b && s.of(a) != s.of(b) {
		s[s.of(a)] = s.of(b)
	}
}

// groupBy groups items by a key. The groups are in order of first appearance, and keep the items' order.
func groupBy[T any, K comparable](items []T, key func(T) K) (groups [][]T) {
	index := map[K]int{}
	for _, item := range items {
		k := key(item)
		i, known := index[k]
		if !known {
			i = len(groups)
			index[k], groups = i, append(groups, nil)
		}
		groups[i] = append(groups[i], item)
	}
	return groups
}

// decide starts queued flows, and sets the next share of every flow that has started.
func (l *lane) decide(maxOpen int) {
	l.due = false
	l.mayOpen = int(math.Ceil(l.part*float64(maxOpen))) - l.openMoves()
	l.pickStarts()
	for _, f := range l.started {
		f.release()
	}
	l.share()
}

func (l *lane) openMoves() (n int) {
	for _, f := range l.started {
		if f.Stage != Paused && (!f.prepared || f.begun() && !f.Job.Ahead) {
			n++
		}
	}
	return n
}

// resetLinks prepares the links of some flows to be shared out again. Any rate that is still given
// out on those links belongs to other lanes.
func resetLinks(flows []*flow) {
	for _, f := range flows {
		for _, l := range f.path {
			l.copies, l.spent = 0, false
			if l.limit = l.rate; l.given < 1 && !l.isCap { // a cap does not itself hold back the excess, as a real link does
				l.given, l.limit = 0, l.rate*overbooking
			}
		}
	}
}
