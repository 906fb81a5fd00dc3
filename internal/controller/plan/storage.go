package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file books the shared storage, from which a destination reads the pages that hold blocks of
// its VM's disks. Those bytes spare the source's links, but they reach the destination
// uncompressed. So reads get only what the pages leave of the destination's links, and a job whose
// VMs crowd into a few hosts or racks reads nothing. See journal/booking-the-storage.md.

// SetStorage says how fast all moves together may read the shared storage.
func (f Fleet) SetStorage(rate fleet.Rate) {
	for _, h := range f { // any order
		h.Storage = rate
	}
}

// SetStorage replaces the rate that the book's fleet had, from each lane's next decision on. A rate that
// nobody has stated is given out only on links that are far from full, where no tenant's read has to queue.
func (b *Book) SetStorage(rate fleet.Rate, stated bool) {
	if b.storage, b.unreadPart = rate, 0; !stated {
		b.unreadPart = unreadUnlessStated
	}
}

// onDisk is what the move's destination could still read, and the move would otherwise send.
func (m *Transfer) onDisk() fleet.Bytes {
	switch {
	case m.Job.Ahead || m.Stage > Copying: // nobody waits for a copy that is made ahead
		return 0
	case m.Stage == Copying:
		return m.LeftOnDisk
	case m.prepared:
		return 0
	}
	return min(m.profile.OnDisk, m.profile.NonZero)
}

// canRead reports whether the move has enough left on its disks to be worth a grant.
func (m *Transfer) canRead() bool { return m.onDisk() >= leastWorthReading }

// storageParts divides the storage among groups of flows, by what each could read.
func storageParts(groups [][]*flow) (parts []fleet.Rate) {
	var all fleet.Rate
	for _, flows := range groups {
		var own fleet.Rate
		for _, f := range flows {
			if !f.Job.Ahead {
				own += fleet.Rate(max(f.onDisk(), leastWorthReading)) // a move may find more than its profile showed
			}
		}
		parts, all = append(parts, own), all+own
	}
	for i := range parts {
		parts[i] /= max(all, 1)
	}
	return parts
}

// inbound is the links by which the storage reaches the flow's destination. Nothing says where the
// storage stands, so it is taken to be outside the destination's rack and pod.
func (f *flow) inbound() [3]*link { return [3]*link{f.to.mainIn, f.to.rack.in, f.to.rack.pod.in} }

// read sets the flow's share of the storage.
func (f *flow) read(rate fleet.Rate) {
	for _, l := range f.inbound() {
		l.read += rate - f.reading
	}
	f.reading, f.next.Storage = rate, rate
}

// A headroom knows how much of the links is left for reads.
type headroom struct {
	overbooked map[*link]fleet.Rate // the part of what has been given out that overbooks another link
	unreadPart fleet.Rate
}

func (n *network) headroomOf(flows []*flow) headroom {
	h := headroom{map[*link]fleet.Rate{}, n.unreadPart}
	for _, f := range flows {
		if f.taken == 0 {
			continue
		}
		carried := f.taken
		for _, l := range f.path {
			if l.given > l.rate {
				carried = min(carried, f.taken*l.rate/l.given)
			}
		}
		for _, l := range f.path[destinationPodUplink:jobLimit] {
			h.overbooked[l] += f.taken - carried
		}
	}
	return h
}

func (h headroom) of(l *link) fleet.Rate {
	return max((1-h.unreadPart)*l.measured-(l.given-h.overbooked[l])-l.read, 0)
}

// shareStorage gives the lane's part of the storage to the flows that are copying, once their links have been shared out.
func (l *lane) shareStorage(flows []*flow) {
	left := l.storage * l.storagePart
	if left == 0 {
		return
	}
	readers := filter(flows, func(f *flow) bool { return f.canRead() && f.next.Rate > 0 })
	left = divideStorage(left, readers, l.headroomOf(flows))

	// What is left would idle, so moves that wait for their sources' links begin to read. Each has to
	// send a little too, or it would not count as begun. None does while an earlier one lacks the rate to finish.
	waiting := filter(flows, func(f *flow) bool { return f.next.Rate == 0 && f.mayBeginByReading() })
	if len(waiting) == 0 || slices.ContainsFunc(flows, func(f *flow) bool { return f.begun() && !f.next.Finish }) {
		return
	}
	room := l.headroomOf(flows)
	slices.SortStableFunc(waiting, func(a, b *flow) int { return cmp.Compare(b.onDisk(), a.onDisk()) })
	for _, f := range waiting {
		pages := needFractions[0] * f.rate
		offer := left
		for _, link := range f.inbound() {
			offer = min(offer, room.of(link)-pages)
		}
		if offer >= leastReadsPerPage*pages && f.copiesAtHosts() < maxCopiesPerHost-1 && f.path[jobLimit].wire == 0 && f.staysClean(offer) {
			f.take(pages)
			f.read(offer)
			left -= offer
		}
	}
}

// mayBeginByReading reports whether the flow would lose nothing by a slow start.
func (f *flow) mayBeginByReading() bool {
	return f.Stage == Staged && f.standing == inTurn && !f.last && !f.demanding() && f.canRead() &&
		f.onDisk() >= scale(f.profile.NonZero, leastShareToBeginBy)
}

// divideStorage gives the readers equal parts, as far as their links allow, and returns what is left.
func divideStorage(left fleet.Rate, readers []*flow, room headroom) fleet.Rate {
	sharing := map[*link]fleet.Rate{}
	for _, f := range readers {
		for _, l := range f.inbound() {
			sharing[l]++
		}
	}
	most := func(f *flow) fleet.Rate {
		most := unlimited
		for _, l := range f.inbound() {
			most = min(most, room.of(l)/sharing[l])
		}
		return most
	}
	slices.SortStableFunc(readers, func(a, b *flow) int { return cmp.Compare(most(a), most(b)) })
	for i, f := range readers {
		if rate := min(most(f), left/fleet.Rate(len(readers)-i)); rate >= min(leastReadRate, left) {
			f.read(rate)
			left -= rate
		}
		for _, l := range f.inbound() {
			sharing[l]--
		}
	}
	return left
}

// fillSpeed is how fast the run's reads save it from sending memory.
func (r *run) fillSpeed() fleet.Rate {
	if r.Stage != Copying || !r.canRead() {
		return 0
	}
	return readsThatMatch * r.Share.Storage
}

// fillTime is how long the run will go on reading, if nothing else changes.
func (r *run) fillTime() time.Duration {
	if r.fillSpeed() == 0 {
		return fleet.Forever
	}
	return r.fillSpeed().Time(r.LeftOnDisk)
}

// onDisks is what all the moves could read.
func onDisks(moves []*Transfer) (total fleet.Bytes) {
	for _, m := range moves {
		total += m.onDisk()
	}
	return total
}

// sparesItsLinks reports whether the flow is reading what it would otherwise send, and so needs its links less than others do.
func (f *flow) sparesItsLinks() bool { return f.Share.Storage > 0 && f.canRead() }

// measureReads finds how fast the lane would have to read, to have read all that it can by when its sources have sent the rest.
// No rate would do if its destinations' links are about as busy as its sources'.
func (l *lane) measureReads() {
	var all, onDisk, wire fleet.Bytes
	var seconds, arriving float64
	for _, f := range l.flows {
		own := min(f.onDisk(), f.backlog)
		all, onDisk, wire = all+f.backlog, onDisk+own, wire+f.compressed(f.backlog-own)
		seconds = max(seconds, f.path[sourceLink].busyFor(0), f.path[sourceUplink].busyFor(0), f.path[sourcePodUplink].busyFor(0))
		for _, in := range f.inbound() {
			arriving = max(arriving, in.busyFor(0))
		}
	}
	if wire > 0 && onDisk > 0 && arriving < criticalFraction*seconds {
		l.readsToKeepUp = fleet.Rate(float64(onDisk) / (seconds * float64(wire) / float64(all)))
	}
}

// inStepWithReads calls give, which hands out what is left of the links. A flow that sends faster than
// its destination reads ends up sending what could have been read. If the storage is ample, that is a loss.
// So give is then called several times, and such flows get more only once all others have had enough.
func inStepWithReads(flows []*flow, give func()) {
	readers := filter(flows, (*flow).keepsInStep)
	if len(readers) > 0 {
		for _, multiple := range multiplesOfStep {
			for _, f := range readers {
				f.ceiling = multiple * max(f.rateInStep(), f.need())
			}
			give()
		}
	}
	for _, f := range readers {
		f.ceiling = 0
	}
	give()
}

// keepsInStep reports whether the flow reads from an ample storage, and could finish on a part of its path.
func (f *flow) keepsInStep() bool {
	return f.lane != nil && f.canRead() && !f.WholePath && f.cost.need <= demandingFraction*f.rate &&
		f.lane.storage*f.lane.storagePart >= ampleStorage*f.lane.readsToKeepUp
}

// rateInStep is the rate at which the flow would have sent the rest of its memory just as its reads end, if it had its destination to itself.
func (f *flow) rateInStep() fleet.Rate {
	wire := f.compressed(max(f.backlog-f.onDisk(), 0))
	return max(f.inboundRate()*fleet.Rate(wire)/fleet.Rate(wire+f.onDisk()), minStartFraction*f.rate)
}

func (f *flow) inboundRate() fleet.Rate {
	rate := f.lane.storage
	for _, l := range f.inbound() {
		rate = min(rate, l.measured)
	}
	return rate
}
