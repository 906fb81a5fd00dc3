package precopy

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A FaultBudget holds the faults of tracking, and a throttle's stalls, to one max_slowdown together.
//
// A fault takes time from the vCPU that meets it. A vCPU that has time to spare makes that up, so
// only the rest is lost. While the last second's losses fill the policy, the move must protect no
// page: pages that are left written cost no more faults. See journal/tracking-faults.md.
type FaultBudget struct {
	at      time.Duration // of the latest Note, since the move began
	threads map[string]ThreadUse
	losses  []loss // of the last second, oldest first

	stalling  float64       // the share of its time for which the VM is stalled
	stalledAt time.Duration // since when
	stalled   time.Duration // between the latest Note and then

	protected int // pages, whose faults no count has had the time to show
}

type loss struct{ at, faults, stalls time.Duration }

// A ThreadUse is the running counts of one of a hypervisor's threads.
type ThreadUse struct {
	Faults int64
	Ran    time.Duration
}

// TrackingShare is the share of a VM's speed that tracking and throttling may take together. No move can do without tracking.
func TrackingShare(policy fleet.Policy) float64 { return max(policy.MaxSlowdown, leastTrackingShare) }

// WorthNoting reports whether so many faults of all threads could matter. Counting each thread's is dear.
func WorthNoting(faults int64, policy fleet.Policy) bool {
	return time.Duration(faults)*faultCost >= scale(time.Second, unnotedShare*TrackingShare(policy))
}

// MayProfileByTracking reports whether a VM can afford a profile that protects pages.
func MayProfileByTracking(policy fleet.Policy) bool {
	return scale(time.Second, TrackingShare(policy)) >= mostProfileCost
}

// Stall notes the share of its time for which the VM is stalled from now on.
func (b *FaultBudget) Stall(at time.Duration, share float64) {
	b.stalled += scale(at-b.stalledAt, b.stalling)
	b.stalling, b.stalledAt = share, at
}

// Note takes the counts of the hypervisor's threads, by their ids, and charges what the worst hit of them has lost.
func (b *FaultBudget) Note(at time.Duration, threads map[string]ThreadUse) {
	b.Stall(at, b.stalling)
	var worst time.Duration
	for id, now := range threads { // any order
		if before, known := b.threads[id]; known {
			faults := time.Duration(now.Faults-before.Faults) * faultCost
			spare := at - b.at - b.stalled - (now.Ran - before.Ran)
			worst = max(worst, faults-max(spare, 0))
		}
	}
	b.forget(at)
	b.losses = append(b.losses, loss{at, worst, min(b.stalled, scale(time.Second, b.stalling))})
	b.at, b.threads, b.stalled = at, threads, 0
}

// Protected notes pages that have just been protected. Each is taken to cost a fault, until Counted.
func (b *FaultBudget) Protected(pages int) { b.protected += pages }

// Counted notes that the faults have been counted since the latest Protected.
func (b *FaultBudget) Counted() { b.protected = 0 }

// MayProtect reports whether the VM can afford more faults.
func (b *FaultBudget) MayProtect(at time.Duration, policy fleet.Policy) bool {
	faults, stalls := b.lastSecond(at)
	faults += time.Duration(b.protected) * faultCost
	allowed := scale(time.Second, TrackingShare(policy))
	return faults < scale(allowed, faultUse) && faults+min(stalls, scale(allowed, slowdownUse)) < allowed
}

// Lost is the share of the last second that the VM has lost to faults.
func (b *FaultBudget) Lost(at time.Duration) float64 {
	faults, _ := b.lastSecond(at)
	return faults.Seconds()
}

func (b *FaultBudget) lastSecond(at time.Duration) (faults, stalls time.Duration) {
	b.forget(at)
	for _, l := range b.losses {
		faults, stalls = faults+l.faults, stalls+l.stalls
	}
	return faults, stalls
}

func (b *FaultBudget) forget(at time.Duration) {
	if len(b.losses) > 0 && b.losses[0].at <= at-time.Second {
		b.losses = slices.DeleteFunc(b.losses, func(l loss) bool { return l.at <= at-time.Second })
	}
}
