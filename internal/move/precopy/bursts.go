package precopy

import (
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Bursts is the rhythm of a VM that writes in bursts, with quiet spells between them. It
// is zero for a VM that writes steadily, or has not been watched for long enough.
type Bursts struct {
	For, Quiet      time.Duration // how long a burst and a quiet spell usually last
	Rate, QuietRate fleet.Rate    // how fast the VM writes in each
	Reach           fleet.Bytes   // the memory that it writes to

	// Phase is how long ago the latest burst began. It serves only for estimates: a move
	// goes by what its VM is seen to do.
	Phase time.Duration
}

// Known reports whether there is a rhythm.
func (b Bursts) Known() bool { return min(b.For, b.Quiet, b.Cycle()) >= SamplePeriod-partlyBusy }

// Possible reports whether a VM could have the rhythm. One that another host has passed on may be invented.
func (b Bursts) Possible() bool {
	return max(b.For, b.Quiet, b.Phase) <= longestSpell && min(b.For, b.Quiet, b.Phase) >= 0 &&
		max(b.Rate, b.QuietRate) <= fastestBurst && min(b.Rate, b.QuietRate) >= 0 &&
		b.Reach <= widestReach && b.Reach >= 0
}

// Cycle is the time from one burst to the next.
func (b Bursts) Cycle() time.Duration { return b.For + b.Quiet }

// Left is how much of a burst will be left after some time, if the rhythm holds. It is
// zero in a quiet spell.
func (b Bursts) Left(after time.Duration) time.Duration {
	return max(b.For-(b.Phase+after)%b.Cycle(), 0)
}

// Dirtied is the distinct memory that the bursts between two times from now will write.
func (b Bursts) Dirtied(from, to time.Duration) fleet.Bytes {
	burstingUntil := func(t time.Duration) time.Duration {
		return (b.Phase+t)/b.Cycle()*b.For + min((b.Phase+t)%b.Cycle(), b.For)
	}
	return b.written(b.Rate, burstingUntil(to)-burstingUntil(from))
}

// written is the distinct memory that the VM writes in d, at that rate.
func (b Bursts) written(rate fleet.Rate, d time.Duration) fleet.Bytes {
	reach := float64(max(b.Reach, 1))
	return fleet.Bytes(-reach * math.Expm1(-float64(rate.In(d))/reach))
}

// Patience is how long a move waits for a burst to end. After that the VM is taken to
// have changed its ways.
func (b Bursts) Patience() time.Duration { return max(leastPatience, patienceInBursts*b.For) }

// measuredInBurst reports whether the profile's curve is that of a burst.
func (p Profile) measuredInBurst() bool {
	quiet, busy := p.Bursts.written(p.Bursts.QuietRate, SamplePeriod), p.Bursts.written(p.Bursts.Rate, SamplePeriod)
	return p.Written(SamplePeriod) > quiet+fleet.Bytes(busyShare/2*float64(busy-quiet))
}

// Quiet is the profile of the VM between its bursts.
func (p Profile) Quiet() Profile {
	if !p.Bursts.Known() || !p.measuredInBurst() {
		return p
	}
	return p.writingAt(p.Bursts.QuietRate)
}

// inBurst is the profile of the VM in a burst. A curve that was measured may cover only
// the start or the end of one, so it counts only if it is worse than the history's.
func (p Profile) inBurst() Profile {
	if usual := p.writingAt(p.Bursts.Rate); usual.WriteRate() > p.WriteRate() {
		return usual
	}
	return p
}

// writingAt is the profile of a VM that writes evenly within the reach of its bursts.
func (p Profile) writingAt(rate fleet.Rate) Profile {
	p.Curve = nil
	for within := writeRateSpan / 4; within <= longestCurve; within *= 2 {
		p.Curve = append(p.Curve, Point{within, p.Bursts.written(rate, within)})
	}
	return p
}

// MostBurstBytes bounds what bursts add to a move that takes so long. A rhythm rests on a few
// pages, and takes a burst to write all over the memory. A long curve shows what really changes.
func (p Profile) MostBurstBytes(within time.Duration) fleet.Bytes {
	if len(p.LongCurve) == 0 {
		return math.MaxInt64 / 2
	}
	return writtenPerChanged * p.Stale(max(within, p.LongCurve[0].Within))
}

// estimateWithBursts is Estimate for a VM with a rhythm. A move that cannot converge in a
// burst waits for a quiet spell, which must be long enough to send all that the burst wrote.
func estimateWithBursts(p Profile, policy fleet.Policy, rate fleet.Rate) Forecast {
	b := p.Bursts
	quiet, busy := estimateSteady(p.Quiet(), policy, rate), estimateSteady(p.inBurst(), policy, rate)
	switch {
	case !quiet.Fits:
		return quiet
	case busy.Fits:
		f, share := quiet, float64(b.For)/float64(b.Cycle())
		if p.measuredInBurst() {
			f = busy
		}
		f.Cold = quiet.Cold + fleet.Bytes(share*float64(busy.Cold-quiet.Cold))
		f.Hot = quiet.Hot + fleet.Bytes(share*float64(busy.Hot-quiet.Hot))
		f.Time = quiet.Time + scale(busy.Time-quiet.Time, share)
		f.EarliestPause = quiet.EarliestPause
		f.Hot = min(f.Hot, quiet.Hot+p.MostBurstBytes(f.Time))
		return f
	case min(quiet.Time, (rate-min(b.QuietRate, rate/2)).Time(b.written(b.Rate, b.For))) > b.Quiet+partlyBusy:
		return busy
	}
	quiet.WaitsOutBursts = true
	return quiet
}

// Bursting reports whether a VM that has just written so much, within d, should be left to
// calm down before its move goes on.
func Bursting(p Profile, policy fleet.Policy, path fleet.Rate, written fleet.Bytes, d time.Duration) bool {
	harmless := path.In(min(scale(d, burstingShareOfPath), pauseLimit(policy)))
	return written > max(burstingOverQuiet*p.Quiet().Written(d), harmless)
}
