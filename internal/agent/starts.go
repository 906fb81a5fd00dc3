package agent

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// starts is the requests to start VMs that the host is working on. A new leader cannot know what the
// last has asked for. So its poll either lists such a request, or has the host refuse it when it comes.
type starts struct {
	mu       sync.Mutex
	underWay map[string]int // by VM
	latest   *agentv1.Term  // of any poll
}

func (s *starts) begin(vm string, term *agentv1.Term) (done func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isOver(term) {
		return nil, fmt.Errorf("the controller that asked for %s to be started no longer leads", vm)
	}
	if s.underWay == nil {
		s.underWay = map[string]int{}
	}
	s.underWay[vm]++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.underWay[vm]--; s.underWay[vm] == 0 {
			delete(s.underWay, vm)
		}
	}, nil
}

// report names the VMs that are being started, and ends all terms before that one.
func (s *starts) report(term *agentv1.Term) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if term != nil && !s.isOver(term) {
		s.latest = term
	}
	return slices.Sorted(maps.Keys(s.underWay))
}

func (s *starts) isOver(term *agentv1.Term) bool {
	return term != nil && term.Incarnation == s.latest.GetIncarnation() && term.Number < s.latest.GetNumber()
}
