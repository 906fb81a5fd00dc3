package plan

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A packingSearch looks for any way to fit moves into a nearly full fleet. It tries best
// fit first, with the largest VM first, and backtracks from there.
type packingSearch struct {
	*placer
	moves    []*Transfer
	withRoom []*node // hosts that could take the smallest of them
	chosen   []*node
	smallest fleet.Bytes
	effort   int

	countsVCPUs bool // some host may run out of vCPUs
	domainsOnly bool // some host takes no other VMs

	// Many orders of booking leave the same free memory behind. A state that has
	// failed once is not searched again.
	failed map[state]bool
}

type state struct {
	placed int
	free   uint64 // a hash of the hosts' free memory, in any order
}

// searchForPacking books all of the moves, or none.
func (p *placer) searchForPacking(moves []*Transfer) bool {
	if len(moves) == 0 {
		return true
	}
	s := packingSearch{placer: p, moves: moves, chosen: make([]*node, len(moves)), smallest: moves[0].VM.Memory, failed: map[state]bool{}}
	var total fleet.Bytes
	var vcpus int
	for _, m := range moves {
		s.smallest = min(s.smallest, m.VM.Memory)
		total = total + m.VM.Memory
		vcpus += m.VM.Guest.CPUs
	}
	for _, n := range p.hosts {
		if n.free >= s.smallest && slices.ContainsFunc(moves, func(m *Transfer) bool { return p.allows(m, n) }) {
			s.withRoom = append(s.withRoom, n)
			s.countsVCPUs = s.countsVCPUs || max(n.freeVCPUs, 0) < vcpus
			s.domainsOnly = s.domainsOnly || n.DomainsOnly && slices.ContainsFunc(moves, func(m *Transfer) bool { return !n.SuitsEngineOf(&m.VM) })
		}
	}
	if !s.search(0, total) {
		return false
	}
	for i, m := range moves {
		s.chosen[i].book(&m.VM, -1)
		p.book(m, s.chosen[i])
	}
	return true
}

// search finds room for the moves from the i-th on, which need that much memory in all.
func (s *packingSearch) search(i int, needed fleet.Bytes) bool {
	if i == len(s.moves) {
		return true
	}
	m := s.moves[i]
	usable, now := s.usableMemory(i)
	// Hosts with equal free memory are interchangeable only to moves that go anywhere.
	interchangeable := !m.VM.MustSpread() && !s.countsVCPUs && !s.domainsOnly && m.VM.Policy.Require == "" && len(m.Barred) == 0 && m.Disks.Size == 0 && s.fleet[m.From].Cordoned
	if usable < needed || interchangeable && s.failed[now] {
		return false
	}
	for at := s.next(m, -1, interchangeable); at >= 0 && s.effort < searchEffort; at = s.next(m, at, interchangeable) {
		s.chosen[i] = s.withRoom[at]
		s.chosen[i].book(&m.VM, 1)
		s.chosen[i].bookDisks(m)
		if s.search(i+1, needed-m.VM.Memory) {
			return true
		}
		delete(s.chosen[i].disks, m)
		s.chosen[i].book(&m.VM, -1)
	}
	s.failed[now] = true
	return false
}

// usableMemory sums the free memory that some move could still use.
func (s *packingSearch) usableMemory(placed int) (usable fleet.Bytes, now state) {
	now.placed = placed
	for _, n := range s.withRoom {
		if n.free >= s.smallest {
			usable += n.free
			now.free += splitMix64(uint64(n.free))
		}
	}
	s.effort += len(s.withRoom) + searchStepEffort
	return usable, now
}

// splitMix64 is a strong hash. A weaker one will not do: sizes are often each other's
// doubles, and a plain multiply and shift gives two hosts with 7 free the sum of one with 14.
func splitMix64(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// next is the index of the fullest host that has room for the move and comes after the one
// last tried, or -1.
func (s *packingSearch) next(m *Transfer, last int, interchangeable bool) int {
	var tried fleet.Bytes = -1
	if last >= 0 {
		tried = s.withRoom[last].free
	}
	best := -1
	for i, n := range s.withRoom {
		untried := n.free > tried || n.free == tried && i > last && !interchangeable
		if untried && (best < 0 || n.free < s.withRoom[best].free) && n.free >= m.VM.Memory && s.stillGood(m, n) {
			best = i
		}
	}
	s.effort += len(s.withRoom)
	return best
}
