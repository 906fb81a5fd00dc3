package precopy

import (
	"cmp"
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Forecast is what a move is expected to cost, given a rate of its own.
type Forecast struct {
	// Fits reports whether the move can keep the VM's policy. If not, Silence is
	// the best that it could do, and the other fields mean little.
	Fits bool

	Cold     fleet.Bytes   // sent by the first pass, which any rate can carry
	Hot      fleet.Bytes   // sent after that, at a rate that must outrun the VM
	Time     time.Duration // for both
	Pause    time.Duration
	Silence  time.Duration // the pause, the hold before it, and the warm-up after it
	Slowdown float64       // imposed during the hot passes; zero unless nothing else gives a short pause

	// Rehearsal is the pause that the stop rule will expect. It is Pause, unless the passes
	// stop shrinking. The rule then goes by a whole pass, which carries up to twice as much.
	Rehearsal time.Duration

	// EarliestPause is how far into the move its pause can begin, if the deadline allows no more passes.
	EarliestPause time.Duration

	// WaitsOutBursts means that the move can converge only between the VM's bursts. The
	// other fields are then those of a move that meets no burst.
	WaitsOutBursts bool
}

// Estimate forecasts a move of the VM at the given rate of page bytes.
func Estimate(p Profile, policy fleet.Policy, rate fleet.Rate) Forecast {
	if p.Bursts.Known() {
		return estimateWithBursts(p, policy, rate)
	}
	return estimateSteady(p, policy, rate)
}

// estimateSteady takes the VM to go on writing as its curve says.
func estimateSteady(p Profile, policy fleet.Policy, rate fleet.Rate) Forecast {
	f := simulate(p, policy, rate, 0)
	if policy.MaxSlowdown == 0 || f.Fits && f.Pause-p.pauseFor(0, rate) <= longLastPass {
		return f
	}
	throttled := estimateThrottled(p, policy, rate)
	if f.Fits && !(throttled.Fits && throttled.Pause <= scale(f.Pause, worthThrottling)) {
		return f
	}
	return throttled
}

// estimateThrottled is for a VM that cannot move without a throttle, or only with a long pause.
func estimateThrottled(p Profile, policy fleet.Policy, rate fleet.Rate) Forecast {
	if f := simulate(p, policy, rate, slowdownFor(p.WriteRate(), policy, rate)); f.Fits {
		return f
	}
	// One rate can understate a VM, such as one that stalled while it was watched.
	return simulate(p, policy, rate, slowdownUse*policy.MaxSlowdown)
}

// DeltaCache is how much of the VM's hot memory is worth keeping at the source,
// so that later passes can send only what changed. The forecast does not count on
// it.
func (f Forecast) DeltaCache(p Profile) fleet.Bytes {
	if p.Changed == 0 || p.Changed > deltaChanged || float64(f.Hot) < deltaHot*float64(p.Memory) {
		return 0
	}
	return min(p.Memory, maxDeltaCache)
}

// slowdownFor is the share of its write speed that a VM has to give up for a
// copy at the given rate to gain on it, as far as its policy allows.
func slowdownFor(writes fleet.Rate, policy fleet.Policy, rate fleet.Rate) float64 {
	needed := 1 - throttleTo*float64(rate/max(writes, 1))
	return min(max(needed, 0), slowdownUse*policy.MaxSlowdown)
}

// pauseLimit is the longest pause that a move may plan for.
func pauseLimit(policy fleet.Policy) time.Duration { return scale(policy.MaxSilence, pauseShare) }

// scale multiplies a duration by a factor, up to Forever.
func scale(d time.Duration, factor float64) time.Duration {
	return time.Duration(min(math.Round(float64(d)*factor), float64(fleet.Forever)))
}

// pauseFor predicts a pause that begins with so much memory dirty.
func (p Profile) pauseFor(dirty fleet.Bytes, rate fleet.Rate) time.Duration {
	pause := handoverCost + p.Devices + p.Disks + rate.Time(dirty)
	if p.Relayed { // QEMU's own log names the last pages, and Devices includes the reading of that
		return pause
	}
	scan := ScanTime(p.Memory, max(cmp.Or(p.Channels, usualChannels), p.Scanners))
	return pause + max(scan-scale(p.Devices, savingShare), 0)
}

// ScanTime is how long so many threads take to find the written pages, if none of the memory is on huge pages.
func ScanTime(memory fleet.Bytes, threads int) time.Duration {
	return scale(scanCostPerGiB, float64(memory)/float64(fleet.GiB)/float64(threads))
}

// AroundPause is the silence before and after a pause. The hold matters only beside a warm-up: by
// itself it has the half of max_silence that no pause may take.
func (p Profile) AroundPause() time.Duration {
	if p.WarmUp == 0 {
		return 0
	}
	return usualHold + p.WarmUp
}

// DevicesIn is the Devices with which pauseFor would have predicted a pause that has taken place,
// given what finding and sending its last pages took. It is zero for a pause that outlasted the
// watchdog: that is the work of a fault, since a slow hypervisor has its pause called off.
func DevicesIn(pause, lastPages time.Duration, policy fleet.Policy) time.Duration {
	if pause > Watchdog(policy) {
		return 0
	}
	return max(pause-handoverCost-lastPages, 0)
}

// simulate plays the copy engine's sweep over memory cut into a few parts. A
// part is dirty with whatever was written since the sweep last came by.
func simulate(p Profile, policy fleet.Policy, rate fleet.Rate, slowdown float64) Forecast {
	const parts = simulatedParts
	var (
		f       = Forecast{Slowdown: slowdown}
		ran     time.Duration // on the VM's clock, which a throttle slows
		visited [parts]time.Duration
	)
	// The first pass leaves out pages written since tracking began, and so
	// leaves them dirty.
	for range parts {
		cold := float64(p.NonZero) / parts * (1 - float64(p.Written(ran))/float64(max(p.Memory, 1)))
		f.Cold += fleet.Bytes(cold)
		ran += rate.Time(fleet.Bytes(cold))
	}
	f.Time = ran

	pass := func(d time.Duration) {
		f.Time += d
		ran += scale(d, 1-slowdown)
	}
	var lastSent fleet.Bytes
	for range maxRounds {
		sentBefore := f.Hot
		for i := range visited {
			dirty := p.Written(ran-visited[i]) / parts
			visited[i] = ran
			f.Hot += dirty
			pass(rate.Time(dirty))
		}
		pass(roundCost)

		var left fleet.Bytes
		for _, at := range visited {
			left += p.Written(ran-at) / parts
		}
		last := f.Pause
		f.Pause = p.pauseFor(left, rate)
		f.Silence = f.Pause + p.AroundPause()
		f.Rehearsal = f.Pause
		sent := f.Hot - sentBefore
		if lastSent > 0 && float64(sent) >= stoppedShrinking*float64(lastSent) {
			f.Rehearsal = max(f.Pause, p.pauseFor(sent, rate))
		}
		lastSent = sent
		f.Fits = f.Rehearsal <= pauseLimit(policy) && f.Silence <= policy.MaxSilence
		done := f.Fits && !worthAnotherRound(last, f.Pause)
		if f.EarliestPause == 0 && (done || p.pauseFor(sent, rate) <= pauseLimit(policy)) {
			f.EarliestPause = f.Time
		}
		if done {
			f.Hot += left
			f.Time += f.Pause
			break
		}
	}
	return f
}

// worthAnotherRound reports whether the predicted pause is still falling fast
// enough to pay for the link time of one more pass.
func worthAnotherRound(before, now time.Duration) bool {
	return before == 0 || now < scale(before, worthwhileGain)
}
