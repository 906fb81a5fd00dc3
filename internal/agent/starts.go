package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// starts is the requests to start VMs that the host is working on. A new leader cannot know what the
// last has asked for. So its poll either lists such a request, or has the host refuse it when it comes.
// A former leader's request to stop a VM is refused too: the name may be another VM's by now.
type starts struct {
	mu           sync.Mutex
	underWay     []*start
	latest       *agentv1.Term // of any poll or request
	incarnations []string      // under which the host has been registered
}

type start struct {
	vm        string
	under     []string // it reads no record from before these incarnations
	cancel    context.CancelCauseFunc
	cancelled time.Time
}

var errStoreBeganAgain = errors.New("the store has begun again since the VM was to be started")

// begin returns the context under which the VM may be booted.
func (s *starts) begin(ctx context.Context, r *registration, vm string, term *agentv1.Term) (_ context.Context, done func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	incarnation, isOver := s.hear(r, term)
	if isOver {
		return nil, nil, fmt.Errorf("the controller that asked for %s to be started no longer leads", vm)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	this := &start{vm: vm, under: []string{incarnation, term.GetIncarnation()}, cancel: cancel}
	s.underWay = append(s.underWay, this)
	return ctx, func() {
		cancel(nil)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.underWay = slices.DeleteFunc(s.underWay, func(other *start) bool { return other == this })
	}, nil
}

// checkMayStop must come after the copy has been found. If it passes, no later leader has booted that copy.
func (s *starts) checkMayStop(r *registration, vm string, term *agentv1.Term) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, isOver := s.hear(r, term); isOver {
		return fmt.Errorf("the controller that asked for %s to be stopped no longer leads", vm)
	}
	return nil
}

// report names the VMs that are being started, and ends all terms before that one. It also returns the
// incarnation for which the host may vouch, if any: a start from before it may have a record that the store
// has forgotten. Such a start is called off, and then has a while to show a copy that it had launched already.
func (s *starts) report(r *registration, term *agentv1.Term) (vms []string, mayVouchFor string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	incarnation, _ := s.hear(r, term)
	mayVouchFor = incarnation
	for _, start := range s.underWay {
		vms = append(vms, start.vm)
		if slices.Contains(start.under, incarnation) {
			continue
		}
		if start.cancelled.IsZero() {
			start.cancel(errStoreBeganAgain)
			start.cancelled = time.Now()
		}
		if time.Since(start.cancelled) < cancelledStartWait {
			mayVouchFor = ""
		}
	}
	slices.Sort(vms)
	return slices.Compact(vms), mayVouchFor
}

// hear notes a caller's term, and returns the store's incarnation. It needs the lock.
func (s *starts) hear(r *registration, term *agentv1.Term) (incarnation string, termIsOver bool) {
	incarnation = r.incarnation()
	if !slices.Contains(s.incarnations, incarnation) {
		s.incarnations = append(s.incarnations, incarnation)
	}
	switch {
	case term == nil:
		return incarnation, false
	case term.Incarnation != incarnation && slices.Contains(s.incarnations, term.Incarnation),
		term.Incarnation == s.latest.GetIncarnation() && term.Number < s.latest.GetNumber():
		return incarnation, true
	}
	s.latest = term
	return incarnation, false
}
