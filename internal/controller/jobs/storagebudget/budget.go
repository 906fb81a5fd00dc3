// Package storagebudget decides how fast all moves together may read the shared storage.
//
// A rate that the operator has stated is simply used. Otherwise the budget begins low, and grows
// only while the moves use it and their reads stay as quick as they have ever been. A tenant's
// reads wait in the same queues, so the budget falls as soon as those of the moves slow down.
// The package does no I/O and reads no clock. See journal/booking-the-storage.md.
package storagebudget

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Budget is that of the whole fleet. The zero value has no stated rate.
type Budget struct {
	stated *fleet.Rate

	learnt   fleet.Rate    // zero until a move has read
	quickest time.Duration // the lowest latency of any round
	lastRead time.Time
	proven   fleet.Rate // the budget before it last grew, or after it was last cut
	ceiling  fleet.Rate // a little below that, as of the last cut
	cutAt    time.Time

	// The present round.
	began     time.Time
	latencies []time.Duration
	filled    fleet.Bytes
}

// State sets what the storage can spare. Nil means that nobody has said, and zero forbids all reads.
func (b *Budget) State(spare *fleet.Rate) { *b = Budget{stated: spare} }

// Promised is the rate on which an estimate may count.
func (b *Budget) Promised() fleet.Rate {
	if b.stated == nil {
		return 0
	}
	return *b.stated
}

// Note takes in a move's report: what it has filled since its last, and how long its reads have lately taken.
func (b *Budget) Note(filled fleet.Bytes, latency time.Duration, now time.Time) {
	if b.stated != nil || latency <= 0 {
		return
	}
	if now.Sub(b.lastRead) > forgetAfter {
		*b = Budget{learnt: firstRate}
	}
	if len(b.latencies) == 0 {
		b.began = now
	}
	b.latencies, b.filled, b.lastRead = append(b.latencies, latency), b.filled+max(filled, 0), now
	if now.Sub(b.began) >= round {
		b.endRound(now)
	}
}

func (b *Budget) endRound(now time.Time) {
	slices.Sort(b.latencies)
	latency, used := b.latencies[len(b.latencies)/2], b.filled.Per(now.Sub(b.began))
	b.latencies, b.filled = b.latencies[:0], 0
	if b.quickest == 0 || latency < b.quickest {
		b.quickest = latency
	}
	switch slowdown := float64(latency) / float64(b.quickest); {
	case slowdown > cutAbove:
		b.learnt, b.cutAt = max(cutTo*b.learnt, leastRate), now
		b.ceiling, b.proven = ceilingAt*b.proven, b.learnt
		if b.learnt == leastRate { // so the moves are not the cause, and this is the storage's new pace
			b.quickest += (latency - b.quickest) / roundsToAdapt
		}
	case slowdown > growBelow || used < leastUsed*b.learnt:
	case b.cutAt.IsZero():
		b.proven, b.learnt = b.learnt, firstGrowth*b.learnt
	case now.Sub(b.cutAt) > keepCeiling || laterGrowth*b.learnt < b.ceiling:
		b.proven, b.learnt = b.learnt, laterGrowth*b.learnt
	}
}

// Rate is what the moves may read now.
func (b *Budget) Rate(now time.Time) fleet.Rate {
	switch {
	case b.stated != nil:
		return *b.stated
	case now.Sub(b.lastRead) > forgetAfter:
		return firstRate
	}
	return b.learnt
}
