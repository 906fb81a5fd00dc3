package topology

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// SharedBurst is how far a split uplink may get ahead of its rate, besides the
// Burst of each piece: senders that start together have a few rounds unchecked.
func SharedBurst(rate fleet.Rate) fleet.Bytes { return rate.In(uncheckedRounds * ShareEvery) }

// An Arbiter makes the pieces of one direction of a split uplink behave as one
// port. Urgent packets are never held. Hot pages get what those leave, and bulk
// the rest, each by one ceiling for all the pieces, which shares it out as TCP
// would. It does no I/O and reads no clock. The zero Arbiter is ready.
type Arbiter struct {
	last     map[int]Usage // by part
	ceilings Ceilings
	debt     fleet.Bytes // carried beyond the rate; a little may be saved up
}

// Ceilings are the most that a piece may send of hot pages, and of bulk.
type Ceilings struct{ Hot, Bulk fleet.Rate }

// A Usage is what one piece had sent at some time, in each priority.
type Usage struct {
	Part int
	Sent [len(priorities)]fleet.Bytes
	At   time.Time // on its own machine's clock
}

// Decide takes the pieces' counters, some time after it last did.
func (a *Arbiter) Decide(rate fleet.Rate, elapsed time.Duration, pieces []Usage) Ceilings {
	var speeds [len(priorities)][]fleet.Rate
	var totals [len(priorities)]fleet.Rate
	now := map[int]Usage{}
	for _, piece := range pieces {
		now[piece.Part] = piece
		last, known := a.last[piece.Part]
		if !known {
			last = piece
		}
		for priority, sent := range piece.Sent {
			since := max(sent-last.Sent[priority], 0) // a power cut clears the counters
			speed := since.Per(piece.At.Sub(last.At))
			speeds[priority] = append(speeds[priority], speed)
			totals[priority] += speed
			a.debt += since
		}
	}
	a.last = now
	a.debt = max(a.debt-rate.In(elapsed), -rate.In(ShareEvery))

	left := rate - a.debt.Per(repayIn) - totals[urgent]
	even := rate / fleet.Rate(max(len(pieces), 1))
	a.ceilings = Ceilings{
		Hot:  min(ceiling(speeds[hot], a.ceilings.Hot, left, even), rate),
		Bulk: min(ceiling(speeds[bulk], a.ceilings.Bulk, left-totals[hot], even), rate),
	}
	return a.ceilings
}

// ceiling finds the one at which the pieces would send budget between them. A
// piece that came near the old ceiling is taken to want more.
func ceiling(speeds []fleet.Rate, old, budget, even fleet.Rate) fleet.Rate {
	slices.Sort(speeds)
	var fastest fleet.Rate
	share := budget
	for i, speed := range speeds {
		share, fastest = budget/fleet.Rate(len(speeds)-i), speeds[len(speeds)-1]
		if speed > share || speed > old*nearCeiling {
			break
		}
		budget -= speed
	}
	// It rises by doubling, lest idle pieces all start at the whole rate. It never
	// falls so low that one packet would shut a piece for long.
	return max(min(share, ceilingGrowth*max(fastest, even)), even/lowestCeilingDivisor)
}
