// Package rollouts carries out rollouts: the loop, the records in the ledger, and the calls of the API.
//
// Package rollout decides. This package stores each change of a record before it acts on it or shows it,
// and uses only what an operator could: drains, checks, cordons and undrains.
package rollouts

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/hosts"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/poweroff"
	"github.com/tallowmere/ferry/internal/controller/rollouts/rollout"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Roller runs the rollouts of one term. It is safe for concurrent use.
type Roller struct {
	*leader.Term

	// MayYetFence reports whether a silent host may be fenced with no operator. It must be set before KeepRolling.
	MayYetFence func(host string, silentFor time.Duration) bool

	registry     *hosts.Registry
	checker      *poweroff.Checker
	controlPlane []netip.Addr
	began        time.Time
	changed      chan struct{}
	work         sync.WaitGroup
	checks       chan struct{} // has a token for each check under way

	// turn holds a token while the next fields are in use, which may be during a write to the ledger.
	turn     chan struct{}
	current  *rollout.State // the latest rollout, or nil
	underWay map[task]bool
	stepView *rollout.View // of the last step, or nil
	held     heldHosts

	mu      sync.Mutex
	stored  []*ferryv1.Rollout   // newest first; each is replaced, never changed
	renewed map[string]time.Time // by claim that a record has: when it was last named
	ordered map[string]int       // by place: see KeepOff
	results []result             // since the last step

	// strangeClaim is when a terminal last named a claim that no record has, or else when the term began.
	strangeClaim time.Time
}

// A task is an action that is being carried out. A rack has one of each kind at a time.
type task struct {
	kind      rollout.Kind
	rack, job string
}

// A result is a task that has ended.
type result struct {
	task
	of   *rollout.State
	note note // or nil
	at   time.Time
}

// A note tells a rollout what a task has found.
type note func(s *rollout.State, v *rollout.View, at time.Time)

// changesHoldsOf reports whether the task closes or reopens one of the places.
func (t task) changesHoldsOf(places []string) bool {
	return (t.kind == rollout.Submit || t.kind == rollout.Reopen) && slices.Contains(places, t.rack)
}

// New returns the Roller of a term. The addresses are those of the control plane, as far as they are known.
func New(t *leader.Term, registry *hosts.Registry, checker *poweroff.Checker, controlPlane []netip.Addr) *Roller {
	r := &Roller{
		Term: t, registry: registry, checker: checker, controlPlane: controlPlane, changed: make(chan struct{}, 1), turn: make(chan struct{}, 1),
		checks: make(chan struct{}, checksAtOnce), underWay: map[task]bool{}, renewed: map[string]time.Time{}, ordered: map[string]int{}, strangeClaim: time.Now(),
	}
	r.began = r.now()
	checker.FindReopener = r.findReopener
	return r
}

// KeepRolling returns when the term ends.
func (r *Roller) KeepRolling() {
	defer r.work.Wait()
	for r.Ctx.Err() == nil {
		var next <-chan time.Time
		began := time.Now()
		_ = r.with(r.Ctx, func() error { // fails only with the term
			if r.takeInResults(); r.current == nil || r.current.Over() {
				return nil
			}
			next = time.After(tick)
			return r.step()
		})
		wait.For(r.Ctx, min(restPerStep*time.Since(began), tick))
		select {
		case <-next:
		case <-r.changed:
		case <-r.Ctx.Done():
		}
	}
}

// with calls use in its turn, and then stores what that has changed in the current rollout.
func (r *Roller) with(ctx context.Context, use func() error) error {
	return r.read(ctx, func() error {
		err := use()
		return cmp.Or(r.save(), err)
	})
}

// read is with, for a caller that leaves the record as it is.
func (r *Roller) read(ctx context.Context, use func() error) error {
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := r.Ctx.Err(); err != nil {
		return err // the record may have changes that were never stored
	}
	return use()
}

// now is by the ledger's clock, so that a record's times mean the same to the next leader.
func (r *Roller) now() time.Time { return time.Now().Round(0).Add(ledger.Ahead(r.Ctx)) }

func (r *Roller) step() error {
	s := r.current
	r.tellOfRenewals(s)
	ordered := r.orderedPlaces() // before the view, which then shows every order that has ended
	r.stepView = r.view()
	actions := s.Step(r.stepView, r.now())
	if err := r.save(); err != nil {
		return err
	}
	for _, a := range actions {
		t := task{a.Kind, a.Rack, a.Job}
		if r.underWay[t] || t.changesHoldsOf(ordered) {
			continue
		}
		r.underWay[t] = true
		order, user := proto.CloneOf(s.Order), s.User
		r.work.Go(func() {
			note, err := r.carryOut(a, order, user)
			if err != nil && r.Ctx.Err() == nil {
				slog.Warn("a step of a rollout has failed, and will be repeated", "rollout", order.Id, "step", a.Kind, "rack", a.Rack, "error", err)
				wait.For(r.Ctx, repeatAfter)
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			r.results = append(r.results, result{t, s, note, r.now()})
			wait.Wake(r.changed)
		})
	}
	return nil
}

// takeInResults tells the rollout of the tasks that have ended. They share one view, and one write of
// the record with the step that follows. It needs the turn.
func (r *Roller) takeInResults() {
	r.mu.Lock()
	results := r.results
	r.results = nil
	r.mu.Unlock()
	for _, done := range results {
		delete(r.underWay, done.task)
	}
	view := sync.OnceValue(r.view)
	for _, done := range results {
		if done.note != nil && done.of == r.current {
			done.note(r.current, view(), done.at)
		}
	}
}
