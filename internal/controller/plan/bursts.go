package plan

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// This file plans the moves that can converge only between their VMs' bursts. The source
// says when a burst begins and ends. Only the simulator goes by the VM's rhythm.

// shareAmongBursting gives the links that no other flow wants to the first passes of flows
// whose VMs are in a burst. That saves the time for all the pages that the burst leaves alone.
func shareAmongBursting(flows []*flow) {
	slices.SortStableFunc(flows, func(a, b *flow) int { return trueFirst(a.begun(), b.begun()) })
	for _, f := range flows {
		firstPass := f.Stage == Copying || f.Stage == Staged && !f.Job.Paused
		if offer := min(f.path.free(), f.rate); firstPass && offer >= minStartFraction*f.rate && f.copiesAtHosts() < maxCopiesPerHost {
			f.take(offer)
		}
	}
}

// writing is how the flow's VM writes, apart from any bursts that the flow waits out.
func (f *flow) writing() precopy.Profile {
	if f.cost.WaitsOutBursts {
		return f.profile.Quiet()
	}
	return f.profile
}

// burstLeft is how long the flow must wait from that time in a simulation, for a burst to end.
func (f *flow) burstLeft(now time.Duration) time.Duration {
	if !f.cost.WaitsOutBursts || f.Stage < Staged || f.Stage > Copied {
		return 0
	}
	return f.profile.Bursts.Left(now)
}

// dirtiedByBursts is what the bursts that the flow waits out will write, between two times
// in a simulation.
func (f *flow) dirtiedByBursts(from, to time.Duration) fleet.Bytes {
	if !f.cost.WaitsOutBursts {
		return 0
	}
	return min(f.profile.Bursts.Dirtied(from, to), f.profile.MostBurstBytes(to-from))
}
