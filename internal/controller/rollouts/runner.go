// Package rollouts carries out rollouts: the loop, the records in the ledger, and the calls of the API.
//
// Package rollout decides. This package stores each change of a record before it acts on it or shows it,
// and uses only what an operator could: drains, checks, cordons and undrains.
package rollouts

import (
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
	registry     *hosts.Registry
	checker      *poweroff.Checker
	controlPlane []netip.Addr
	changed      chan struct{}
	work         sync.WaitGroup

	// turn holds a token while the next fields are in use, which may be during a write to the ledger.
	turn     chan struct{}
	current  *rollout.State // the latest rollout, or nil
	underWay map[task]bool

	mu      sync.Mutex
	stored  []*ferryv1.Rollout // newest first; each is replaced, never changed
	renewed map[string]bool    // the claims that have been named since the last turn
	ordered map[string]int     // by place: see KeepOff

	// strangeClaim is when a terminal last named a claim that no record has, or else when the term began.
	strangeClaim time.Time
}

// A task is an action that is being carried out. A rack has one of each kind at a time.
type task struct {
	kind      rollout.Kind
	rack, job string
}

// changesHoldsOf reports whether the task closes or reopens one of the places.
func (t task) changesHoldsOf(places []string) bool {
	return (t.kind == rollout.Submit || t.kind == rollout.Reopen) && slices.Contains(places, t.rack)
}

// New returns the Roller of a term. The addresses are those of the control plane, as far as they are known.
func New(t *leader.Term, registry *hosts.Registry, checker *poweroff.Checker, controlPlane []netip.Addr) *Roller {
	r := &Roller{
		Term: t, registry: registry, checker: checker, controlPlane: controlPlane, changed: make(chan struct{}, 1), turn: make(chan struct{}, 1),
		underWay: map[task]bool{}, renewed: map[string]bool{}, ordered: map[string]int{}, strangeClaim: time.Now(),
	}
	checker.FindReopener = r.findReopener
	return r
}

// KeepRolling returns when the term ends.
func (r *Roller) KeepRolling() {
	defer r.work.Wait()
	for r.Ctx.Err() == nil {
		var next <-chan time.Time
		_ = r.with(r.Ctx, func() error { // fails only with the term
			if r.current == nil || r.current.Over() {
				return nil
			}
			next = time.After(tick)
			return r.step()
		})
		select {
		case <-next:
		case <-r.changed:
		case <-r.Ctx.Done():
		}
	}
}

// with calls use in its turn, and then stores what that has changed in the current rollout.
func (r *Roller) with(ctx context.Context, use func() error) error {
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := r.Ctx.Err(); err != nil {
		return err // the record may have changes that were never stored
	}
	err := use()
	if errSave := r.save(); errSave != nil {
		return errSave
	}
	return err
}

// now is by the ledger's clock, so that a record's times mean the same to the next leader.
func (r *Roller) now() time.Time { return time.Now().Round(0).Add(ledger.Ahead(r.Ctx)) }

func (r *Roller) step() error {
	s := r.current
	s.Renew(r.takeRenewed(), r.now())
	ordered := r.orderedPlaces() // before the view, which then shows every order that has ended
	actions := s.Step(r.view(), r.now())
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
			_ = r.with(r.Ctx, func() error { // fails only with the term
				if delete(r.underWay, t); note != nil && r.current == s {
					note(s)
					wait.Wake(r.changed)
				}
				return nil
			})
		})
	}
	return nil
}
