package plan

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file makes room for a VM that no host can take, by moving other VMs out of its way. Those
// extra moves belong to the same job, and are planned and scheduled like any other.

// A Resident is a VM that runs on a host, and could be moved to make room there.
type Resident struct {
	Name, Group string
	Memory      fleet.Bytes
	VCPUs       int
	Policy      fleet.Policy
	Hypervisor  fleet.Hypervisor
}

// Residents are the VMs of one host, the largest first. The list is replaced, never changed.
type Residents []*Resident

// With returns a list that also has the VM.
func (all Residents) With(vm fleet.Spec) Residents {
	r := &Resident{vm.Name, vm.Group, vm.Memory, vm.Guest.CPUs, vm.Policy, vm.Hypervisor}
	i, _ := slices.BinarySearchFunc(all, r, func(a, b *Resident) int {
		return cmp.Or(cmp.Compare(b.Memory, a.Memory), cmp.Compare(a.Name, b.Name))
	})
	return slices.Insert(slices.Clip(all), i, r)
}

// Without returns a list that lacks the VM.
func (all Residents) Without(vm string) Residents {
	return filter(all, func(r *Resident) bool { return r.Name != vm })
}

// Bystanders is what a job knows of the VMs that it is not moving, by name. An entry is the move
// that was once planned for the VM, or nil if the VM must stay. A VM without an entry is assumed to
// be idle and free to move.
type Bystanders map[string]*Transfer

// Unblock tries to remove the blockers that Place has returned, by adding extra moves and applying
// emergency overrides. It does so for the jobs that have Bystanders or an Emergency. It returns the
// extra moves that it has added, and the blockers that remain. An earlier extra move that has not
// begun loses its destination if it is no longer needed.
func Unblock(f Fleet, moves []*Transfer, blockers []Blocker) (extra []*Transfer, remaining []Blocker) {
	moves = filter(moves, func(m *Transfer) bool { return !m.Evicted })
	given := len(moves)
	stillBlocks := func(b Blocker) bool { return b.Transfer.To == "" && !b.Transfer.MakesRoom }
	if overrideLimits(blockers) {
		blockers = Place(f, moves)
	}
	for {
		moves = append(moves, makeRoom(f, moves, blockers)...)
		if blockers = filter(blockers, stillBlocks); slices.ContainsFunc(moves, copiesAhead) {
			urgent := filter(blockers, func(b Blocker) bool { return mustFinish(b.Transfer) })
			if moves = append(moves, makeRoom(f, filter(moves, mustFinish), urgent)...); len(filter(urgent, stillBlocks)) < len(urgent) {
				evictCopiesInTheWay(f, moves)
				blockers = filter(blockers, stillBlocks)
			}
		}
		if !overrideSpread(blockers) {
			break
		}
		blockers = Place(f, moves)
	}
	for _, b := range blockers {
		b.Transfer.Overrides.SharesRack, b.Transfer.Overrides.SharesHost = false, false
	}
	dropNeedless(f, moves, func(m *Transfer) bool { return m.Stage == Queued })
	return placed(moves[given:]), blockers
}

func (b Blocker) lacksRoom() bool { return b.Kind == Room || b.Kind == Spread }

// makeRoom first makes room for each blocked move in turn, and leaves the other moves as they are.
// It then tries to do with fewer extra moves, by placing all the queued moves anew.
func makeRoom(f Fleet, moves []*Transfer, blockers []Blocker) (extra []*Transfer) {
	var blocked []*Transfer
	for _, b := range blockers {
		if m := b.Transfer; b.lacksRoom() && m.Job.Bystanders != nil && !m.MakesRoom {
			blocked = append(blocked, m)
		}
	}
	if len(blocked) == 0 {
		return nil
	}
	slices.SortStableFunc(blocked, hardestFirst)
	isBlocked := map[*Job]bool{}
	for _, m := range blocked {
		isBlocked[m.Job] = true
	}
	n, blockedJob := newNetwork(f), func(j *Job) bool { return isBlocked[j] }
	best := newRoomSearch(n, moves, blocked, blockedJob, func(m *Transfer) bool { return m.To == "" })
	for _, m := range blocked {
		best.solve([]*Transfer{m}, 1, leftOutCost, roomEffort/len(blocked))
	}
	for i, mayAdd := range []func(*Job) bool{blockedJob, func(j *Job) bool { return j.Bystanders != nil }} {
		if i > 0 && (best.cost < leftOutCost/2 || len(byJob(moves)) == len(isBlocked)) {
			break // another job gets extra moves only as a last resort
		}
		anew := newRoomSearch(n.fork(), moves, blocked, mayAdd, func(m *Transfer) bool { return m.Stage == Queued && (mustFinish(m) || m.Job.Bystanders != nil) })
		if anew.improveOn(best.cost, blocked) {
			best = anew
		}
	}
	return best.carryOut(n.fork().placer())
}

// improveOn places the loose and the blocked moves from scratch. It reports whether that costs less
// than mending, which is the cost of repairing the present plan.
func (s *roomSearch) improveOn(mending int, blocked []*Transfer) bool {
	all := slices.Concat(s.loose, blocked)
	slices.SortStableFunc(all, func(a, b *Transfer) int {
		if a.Job.Homeward && b.Job.Homeward && a.MakesRoom == b.MakesRoom {
			return 0 // those that have room go first, and leave room behind
		}
		return cmp.Or(trueFirst(a.MakesRoom, b.MakesRoom), trueFirst(a.Job.Homeward, b.Job.Homeward), hardestFirst(a, b))
	})
	// Each VM that is larger than every hole needs an extra move, so no plan has fewer than that.
	hole := s.largestHole()
	fewest := len(filter(all, func(m *Transfer) bool { return m.VM.Memory > hole && s.mayAdd(m.Job) }))
	earlier := len(placed(slices.Collect(maps.Values(s.optional)))) // any order
	found := s.solve(all, fewest, mending+earlier, roomEffort)
	s.cost -= earlier
	return found
}

// carryOut gives the moves the destinations and waves of the search's steps, and returns the moves that are new.
func (s *roomSearch) carryOut(p *placer) (extra []*Transfer) {
	for _, m := range s.optional { // any order
		m.Unplace()
	}
	p.bookInWaves(s.fixed)
	before := map[*Transfer]string{}
	for _, step := range s.steps {
		m := step.move
		if before[m] = m.To; m.MakesRoom && m.To == "" && s.optional[m.VM.Name] == nil {
			extra, m.Job.HasExtraMoves = append(extra, m), true
		}
		p.book(m, p.node(step.to.Name))
		p.vacate()
	}
	p.rebalance(s.loose, before)
	return extra
}

// bookInWaves books moves that have been placed, and vacates their sources.
func (p *placer) bookInWaves(moves []*Transfer) {
	for _, wave := range inWaves(moves) {
		for _, m := range wave {
			planned := m.Wave
			p.book(m, p.node(m.To))
			m.Wave = max(m.Wave, planned)
		}
		p.vacate()
	}
}

// rebalance spreads out a search's tight packing, which would leave most links idle. Each move goes
// to its earlier destination if it can, or else wherever the links are used evenly.
func (p *placer) rebalance(moves []*Transfer, before map[*Transfer]string) {
	moves = filter(moves, func(m *Transfer) bool { return m.Wave == 0 && !m.VM.MustSpread() && !p.fleet[m.From].Open() })
	packed := map[*Transfer]string{}
	for _, m := range moves {
		packed[m] = m.To
		p.unbook(m)
	}
	for _, m := range moves {
		if to := p.nodes[before[m]]; to != nil && p.stillGood(m, to) {
			p.book(m, to)
		}
	}
	if rest := unplaced(moves); p.packByPreference(rest) || p.tryBalance(rest) {
		return
	}
	p.unbookSince(0)
	for _, m := range moves {
		p.book(m, p.node(packed[m]))
	}
}

// dropNeedless cancels each extra move that mayDrop allows, if no other move waits for the room
// that it makes.
func dropNeedless(f Fleet, moves []*Transfer, mayDrop func(*Transfer) bool) {
	extra := filter(placed(moves), func(m *Transfer) bool { return m.MakesRoom && mayDrop(m) })
	if len(extra) == 0 {
		return
	}
	n := newNetwork(f)
	waiting, lastDeparture := map[*rack][]*Transfer{}, map[string]int{}
	for _, m := range placed(moves) {
		to := n.node(m.To)
		n.apply(roomStep{m, to}, 1)
		lastDeparture[m.From] = max(lastDeparture[m.From], m.Wave)
		if m.Wave > 0 {
			waiting[to.rack] = append(waiting[to.rack], m)
		}
	}
	for _, m := range slices.Backward(slices.Concat(inWaves(extra)...)) {
		from, step := n.node(m.From), roomStep{m, n.node(m.To)}
		waitsForIt := func(other *Transfer) bool {
			sameGroup := other.VM.MustSpread() && other.VM.Group == m.VM.Group
			if other.To != m.From {
				return other.To != "" && sameGroup && other.VM.Policy.SpreadRacks
			}
			// The host's room in the end says nothing of its room before the last VM has left.
			return sameGroup || from.free < 0 || from.freeVCPUs < 0 || other.Wave <= lastDeparture[m.From]
		}
		if n.apply(step, -1); slices.ContainsFunc(waiting[from.rack], waitsForIt) {
			n.apply(step, 1)
		} else {
			m.Unplace()
		}
	}
}

// largestHole is the most memory that is free on any open host.
func (p *placer) largestHole() (free fleet.Bytes) {
	for _, n := range p.hosts {
		if n.free > free && n.Open() {
			free = n.free
		}
	}
	return free
}

// spoilsHole reports whether placing a VM of that size would leave the host without room for one of
// the fleet's largest VMs. VMs that are too large for every host's free memory do not count.
func (p *placer) spoilsHole(memory fleet.Bytes, to *node) bool {
	if p.largest == 0 {
		p.largest = 1
		hole := p.largestHole()
		for _, n := range p.hosts {
			if i := slices.IndexFunc(n.Residents, func(r *Resident) bool { return r.Memory <= hole }); i >= 0 {
				p.largest = max(p.largest, n.Residents[i].Memory)
			}
		}
	}
	return memory < p.largest && to.free >= p.largest && to.free-memory < p.largest
}
