package fill

import (
	"math"
	"slices"
	"time"
)

// A depth says how many reads a fill may have at a storage. It grows while they are as quick as
// usual, and halves when they are not, since the storage's other users then wait too.
type depth struct {
	reads float64
	round []time.Duration

	usual, latest time.Duration // medians of rounds
	endedAt       time.Time     // the latest round
}

// note takes one read's latency, and says whether the depth had held the fill back.
func (d *depth) note(latency time.Duration, limited bool, now time.Time) {
	if d.round = append(d.round, latency); len(d.round) < max(leastRound, int(d.reads)) {
		return
	}
	slices.Sort(d.round)
	d.latest, d.round = d.round[len(d.round)/2], d.round[:0]
	forgotten := float64(d.usual) * math.Exp2(min(float64(now.Sub(d.endedAt))/float64(usualDoubles), 1))
	if d.usual, d.endedAt = min(d.latest, time.Duration(forgotten)), now; d.usual == 0 {
		d.usual = d.latest
	}
	switch {
	case float64(d.latest) > slowFactor*float64(d.usual)+float64(slowMargin):
		d.reads = max(d.reads/2, shallowestQueue)
	case limited:
		d.reads = min(d.reads+min(d.reads, 1), deepestQueue)
	}
}

// allows reports whether another read may join so many.
func (d *depth) allows(ordered int) bool { return ordered < max(int(d.reads), 1) }

// rest is how long the storage is left alone after a read.
func (d *depth) rest(latency time.Duration) time.Duration {
	return time.Duration(max(1/d.reads-1, 0) * float64(latency))
}

// latencies counts reads by their latency, in steps of a quarter of a doubling.
type latencies [4 * 64]int

func (l *latencies) add(latency time.Duration) { l[int(4*math.Log2(float64(max(latency, 1))))]++ }

// quantile is zero if there was no read.
func (l *latencies) quantile(share float64) time.Duration {
	total := 0
	for _, count := range l {
		total += count
	}
	for step, below := 0, 0; total > 0; step++ {
		if below += l[step]; float64(below) >= share*float64(total) {
			return time.Duration(math.Exp2((float64(step) + 0.5) / 4)).Round(time.Microsecond)
		}
	}
	return 0
}
