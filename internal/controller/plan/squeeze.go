package plan

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// squeezeEffort bounds a search, in hosts looked at: a few tenths of a second,
// and a few descents of 1,200 VMs over 4,000 hosts.
const squeezeEffort = 30_000_000

// A squeeze searches for any way to fit moves into a nearly full fleet. Its
// first descent is best fit, largest first; it backs up from there.
type squeeze struct {
	*placer
	moves    []*Move
	roomy    []*node // hosts that could take the smallest of them
	chosen   []*node
	smallest fleet.Bytes
	effort   int

	// Many orders of booking leave the same free memory behind. A state that has
	// failed once is not searched again.
	failed map[state]bool
}

type state struct {
	placed int
	free   uint64 // a hash of the hosts' free memory, in any order
}

// squeeze books all of the moves, or none.
func (p *placer) squeeze(moves []*Move) bool {
	if len(moves) == 0 {
		return true
	}
	s := squeeze{placer: p, moves: moves, chosen: make([]*node, len(moves)), smallest: moves[0].VM.Memory, failed: map[state]bool{}}
	var total fleet.Bytes
	for _, m := range moves {
		s.smallest, total = min(s.smallest, m.VM.Memory), total+m.VM.Memory
	}
	for _, n := range p.hosts {
		if n.free >= s.smallest && slices.ContainsFunc(moves, func(m *Move) bool { return p.allows(m, n) }) {
			s.roomy = append(s.roomy, n)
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

// search finds room for the moves from the i-th on, which need so much memory.
func (s *squeeze) search(i int, needed fleet.Bytes) bool {
	if i == len(s.moves) {
		return true
	}
	m := s.moves[i]
	usable, now := s.survey(i)
	// Hosts with equal free memory are alike only to moves that go anywhere.
	alike := !spreads(&m.VM) && len(m.Barred) == 0 && s.fleet[m.From].Cordoned
	if usable < needed || alike && s.failed[now] {
		return false
	}
	for at := s.next(m, -1, alike); at >= 0 && s.effort < squeezeEffort; at = s.next(m, at, alike) {
		s.chosen[i] = s.roomy[at]
		s.chosen[i].book(&m.VM, 1)
		if s.search(i+1, needed-m.VM.Memory) {
			return true
		}
		s.chosen[i].book(&m.VM, -1)
	}
	s.failed[now] = true
	return false
}

// survey sums the free memory that some move could still use.
func (s *squeeze) survey(placed int) (usable fleet.Bytes, now state) {
	now.placed = placed
	for _, n := range s.roomy {
		if n.free >= s.smallest {
			usable += n.free
			now.free += scramble(uint64(n.free))
		}
	}
	s.effort += len(s.roomy) + 20
	return usable, now
}

// scramble is SplitMix64. Less will not do: sizes are often each other's doubles,
// and multiplying and shifting alone gives 7+7 the sum of 14.
func scramble(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// next is the index of the tightest host for the move after the one last tried,
// or -1.
func (s *squeeze) next(m *Move, last int, alike bool) int {
	var tried fleet.Bytes = -1
	if last >= 0 {
		tried = s.roomy[last].free
	}
	best := -1
	for i, n := range s.roomy {
		untried := n.free > tried || n.free == tried && i > last && !alike
		if untried && (best < 0 || n.free < s.roomy[best].free) && n.free >= m.VM.Memory && s.stillGood(m, n) {
			best = i
		}
	}
	s.effort += len(s.roomy)
	return best
}
