package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file estimates the drains of many racks at once. A simulation's cost is the number of its
// moves times the number that are under way at a time. So lanes are simulated separately and in
// parallel, and their moves' ends are then delayed for what the lanes share.

// Simulate plays the schedule, and returns the time until each move ends. A move that copies ahead
// ends when it is prepared. A move that can never end, as in a paused job, gets fleet.Forever.
func Simulate(f Fleet, moves []*Transfer) []time.Duration { return simulate(f, moves, nil).ends }

// An outlook is what will become of some moves.
type outlook struct {
	ends []time.Duration // of each
	wire fleet.Bytes     // that they will send
}

// A part is flows that are simulated together.
type part struct {
	flows   []*flow
	storage fleet.Rate // that they may read
	wire    fleet.Bytes
}

// simulate implements Simulate. If matters is not nil, it only guesses the ends in any part whose
// moves all belong to one other job.
func simulate(hosts Fleet, moves []*Transfer, matters *Job) (o outlook) {
	first := slices.IndexFunc(moves, func(m *Transfer) bool { return m.Job == matters })
	moves = Clone(moves)
	for _, m := range moves {
		m.Held, m.OutOfTouch = false, false
	}
	b := NewBook(hosts, moves)
	ends := make([]time.Duration, len(b.flows)) // by their order
	parts := b.parts()
	inParallel(parts, 1, func(p *part) {
		job := p.flows[0].Job
		if first < 0 || job == moves[first].Job || slices.ContainsFunc(p.flows, func(f *flow) bool { return f.Job != job }) {
			p.play(b.forkWithRoomFor(p), ends)
		} else {
			p.guess(ends)
		}
	})
	if len(parts) > len(b.lanes) {
		b.queueForLinks(ends)
	}
	if len(parts) > 1 {
		b.queueForRoom(ends)
		b.queueForTurns(ends)
	}
	for _, p := range parts {
		o.wire += p.wire
	}
	for _, m := range moves {
		end := fleet.Forever
		if f := b.byMove[m]; f != nil {
			end = ends[f.order]
		}
		o.ends = append(o.ends, end)
	}
	return o
}

// parts returns each lane as one part, or as one for each rack if the lane is large.
func (b *Book) parts() (parts []*part) {
	for _, l := range b.lanes {
		groups := [][]*flow{l.flows}
		if len(l.flows) > maxSimulatedTogether {
			groups = groupBy(l.flows, sourceRack)
		}
		for i, share := range storageParts(groups) {
			parts = append(parts, &part{flows: groups[i], storage: b.storage * l.storagePart * share})
		}
	}
	return parts
}

// forkWithRoomFor returns a network on which the moves of other parts have left the hosts that the part waits for.
func (b *Book) forkWithRoomFor(p *part) *network {
	n, awaited, own := b.fork(), map[*rack]bool{}, map[*rack]bool{}
	for _, f := range p.flows {
		own[f.from.rack] = true
		awaited[f.to.rack] = awaited[f.to.rack] || f.Wave > 0
	}
	for _, f := range b.flows {
		if awaited[f.from.rack] && !own[f.from.rack] && !f.Job.Ahead {
			n.node(f.From).book(&f.VM, -1)
		}
	}
	return n
}

// queueForRoom delays each move that waits for room until it can have been copied after the moves that make that room.
func (b *Book) queueForRoom(ends []time.Duration) {
	vacated := map[*node]time.Duration{}
	byWave := slices.SortedStableFunc(slices.Values(b.flows), func(x, y *flow) int { return cmp.Compare(x.Wave, y.Wave) })
	for _, wave := range groupBy(byWave, func(f *flow) int { return f.Wave }) {
		for _, f := range wave {
			if at, waits := vacated[f.to]; waits && !f.OnlyHoldsRoom() {
				ends[f.order] = max(ends[f.order], min(at+f.rate.Time(f.compressed(f.backlog)), fleet.Forever))
			}
		}
		for _, f := range filter(wave, func(f *flow) bool { return !f.Job.Ahead }) {
			vacated[f.from] = max(vacated[f.from], ends[f.order])
		}
	}
}

// play simulates the part on a network of its own.
func (p *part) play(n *network, ends []time.Duration) {
	var moves []*Transfer
	for _, f := range p.flows {
		moves = append(moves, f.Transfer)
	}
	n.storage = p.storage
	sim := newSimulation(n.book(moves))
	for sim.step() {
	}
	for _, f := range p.flows {
		ends[f.order] = cmp.Or(sim.ends[f.Transfer], fleet.Forever)
	}
	p.wire = sim.wire
}

// guess has the part's moves end at even intervals, until their sources' links have carried them all.
func (p *part) guess(ends []time.Duration) {
	for i, f := range p.flows {
		seconds := max(f.path[sourceLink].busyFor(0), f.path[sourceUplink].busyFor(0))
		ends[f.order] = scale(time.Second, min(seconds*float64(i+1)/float64(len(p.flows)), fleet.Forever.Seconds()))
		if f.Job.Paused {
			ends[f.order] = fleet.Forever
		}
	}
}

// queueForLinks delays each move until its contended links can have carried it, and all that come before it.
func (b *Book) queueForLinks(ends []time.Duration) {
	flows := filter(b.flows, func(f *flow) bool { return ends[f.order] < fleet.Forever && f.backlog > 0 && !f.OnlyHoldsRoom() })
	slices.SortStableFunc(flows, func(x, y *flow) int {
		return cmp.Or(trueFirst(!x.Job.Ahead, !y.Job.Ahead), cmp.Compare(x.Job.Rank, y.Job.Rank), cmp.Compare(ends[x.order], ends[y.order]))
	})
	carried := map[*link]fleet.Bytes{}
	for _, f := range flows {
		for _, l := range b.capped(f) {
			if l.isContended() {
				carried[l] += f.compressed(f.backlog)
				ends[f.order] = max(ends[f.order], min(l.measured.Time(carried[l]), fleet.Forever))
			}
		}
	}
}

// queueForTurns delays each move until the reflectors can take its handover.
func (b *Book) queueForTurns(ends []time.Duration) {
	flows := filter(b.flows, func(f *flow) bool { return ends[f.order] < fleet.Forever && !f.Job.Ahead })
	slices.SortStableFunc(flows, func(x, y *flow) int { return cmp.Compare(ends[x.order], ends[y.order]) })
	var next time.Duration
	for _, f := range flows {
		ends[f.order] = max(ends[f.order], next)
		next = min(ends[f.order]+f.Job.handoverTime(1), fleet.Forever)
	}
}
