package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// starts is the requests to start VMs that the host is working on. A new leader cannot know what the
// last has asked for. So its poll either lists such a request, or has the host refuse it when it comes.
// A request to stop a VM is refused too if it is a former leader's, or has been overtaken: the name may be another VM's by now.
type starts struct {
	mu           sync.Mutex
	underWay     []*start
	latest       *agentv1.Term // of any poll or request
	incarnations []string      // under which the host has been registered

	// Of the latest term: the last request to start or stop each VM, and one that stands for all those that have been dropped.
	lastRequests map[string]int64
	lastDropped  int64

	termFile string // keeps the latest term for the next agent; empty for none
	saving   sync.Mutex
}

// newStarts recalls the latest term that an earlier agent has heard of. Without the file, the next poll says it.
func newStarts(termFile string) starts {
	latest := new(agentv1.Term)
	if saved, err := os.ReadFile(termFile); err != nil || proto.Unmarshal(saved, latest) != nil {
		latest = nil
	}
	return starts{termFile: termFile, latest: latest}
}

// saveTerm runs by itself, so that a slow disk holds up no poll.
func (s *starts) saveTerm() {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	saved, err := proto.Marshal(s.latest)
	s.mu.Unlock()
	if err == nil {
		err = os.WriteFile(s.termFile, saved, 0o600)
	}
	if err != nil {
		slog.Warn("cannot note which controller leads", "error", err)
	}
}

// mostLastRequests bounds the memory that names take. It is a guess.
const mostLastRequests = 1000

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
	s.noteRequest(vm, term)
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

// checkMayStop must come after the copy has been found. If it passes, no later request has booted that copy.
func (s *starts) checkMayStop(r *registration, vm string, term *agentv1.Term) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, isOver := s.hear(r, term); isOver {
		return fmt.Errorf("the controller that asked for %s to be stopped no longer leads", vm)
	}
	if s.noteRequest(vm, term) {
		return connect.NewError(connect.CodeOutOfRange, fmt.Errorf("a later request has overtaken the one to stop %s", vm))
	}
	return nil
}

// noteRequest is for a request of the latest term. It needs the lock.
func (s *starts) noteRequest(vm string, term *agentv1.Term) (overtaken bool) {
	request := term.GetRequest()
	if request == 0 {
		return false
	}
	if request < max(s.lastRequests[vm], s.lastDropped) {
		return true
	}
	if len(s.lastRequests) >= mostLastRequests {
		s.lastDropped = slices.Max(slices.Collect(maps.Values(s.lastRequests)))
		s.lastRequests = nil
	}
	if s.lastRequests == nil {
		s.lastRequests = map[string]int64{}
	}
	s.lastRequests[vm] = request
	return false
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
	if term.Incarnation != s.latest.GetIncarnation() || term.Number != s.latest.GetNumber() {
		if s.lastRequests, s.lastDropped = nil, 0; s.termFile != "" {
			go s.saveTerm()
		}
	}
	s.latest = term
	return incarnation, false
}
