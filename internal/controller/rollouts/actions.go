package rollouts

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/rollouts/rollout"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// carryOut does what an action asks. It returns what the rollout is to be told in its turn, or nil.
func (r *Roller) carryOut(a rollout.Action, order *ferryv1.RolloutOrder, user string) (_ note, err error) {
	ctx := r.Ctx
	switch a.Kind {
	case rollout.Submit:
		job := r.submit(ctx, a.Order, user)
		return func(s *rollout.State, v *rollout.View, at time.Time) { s.NoteAnswer(a, job, v, at) }, nil
	case rollout.Check:
		blockers := r.check(ctx, a.Rack)
		if len(blockers) > 0 {
			wait.For(ctx, repeatAfter)
		}
		drain, _ := r.Jobs.Get(a.Job) // the history may have dropped it
		return func(s *rollout.State, v *rollout.View, at time.Time) { s.NoteCheck(a, blockers, drain, v, at) }, nil
	case rollout.PauseJob, rollout.ResumeJob:
		_, err = r.Jobs.Steer(ctx, &ferryv1.SteerJobRequest{Id: a.Job, Paused: new(a.Kind == rollout.PauseJob)}, events.Ferry)
		wait.For(ctx, tick)
	case rollout.CancelJob:
		_, err = r.Jobs.Steer(ctx, &ferryv1.SteerJobRequest{Id: a.Job, Cancel: true}, events.Ferry)
		wait.For(ctx, repeatAfter)
	case rollout.ExtendJob:
		if err = r.Jobs.ExtendForRollout(ctx, a.Job, time.Now().Add(a.Due.Sub(r.now()))); err == nil {
			return func(s *rollout.State, _ *rollout.View, _ time.Time) { s.NoteExtended(a) }, nil
		}
	case rollout.Ask:
		r.Fleet.Poller.Ask(ctx, a.Hosts...)
		wait.For(ctx, askAgainAfter)
	case rollout.TryPaths:
		troubles := r.tryPaths(ctx, a.Rack, a.Hosts)
		if slices.Max(slices.Collect(maps.Values(troubles))) != "" {
			wait.For(ctx, askAgainAfter)
		}
		return func(s *rollout.State, _ *rollout.View, _ time.Time) { s.NotePaths(a, troubles) }, nil
	case rollout.Cordon:
		err = r.cordon(ctx, a.Hosts, user, "left out by rollout "+order.Id)
	case rollout.Reopen:
		_, err = r.registry.Undrain(ctx, &ferryv1.UndrainRequest{Place: a.Rack})
	}
	return nil, err
}

// submit gives an order. An error counts as a refusal, since no job has come of it.
func (r *Roller) submit(ctx context.Context, order *ferryv1.Order, user string) *ferryv1.Job {
	job, err := r.Jobs.Submit(ctx, &ferryv1.SubmitJobRequest{Order: order}, user)
	if err != nil {
		return &ferryv1.Job{Outcome: ferryv1.Refused, Plan: &ferryv1.Plan{Blockers: blockersOf(err)}}
	}
	return job
}

func blockersOf(err error) []*ferryv1.Blocker {
	return []*ferryv1.Blocker{{Kind: ferryv1.BlockedByHost, Reason: outcome.MessageOf(err)}}
}

// check lists what keeps a rack from being powered off now. A rack that holds part of the control
// plane also needs every member of the store to answer, so that the store keeps its majority.
func (r *Roller) check(ctx context.Context, rack string) []*ferryv1.Blocker {
	select {
	case r.checks <- struct{}{}:
		defer func() { <-r.checks }()
	case <-ctx.Done():
		return blockersOf(ctx.Err())
	}
	var holdsControlPlane bool
	var order *ferryv1.RolloutOrder
	err := r.read(ctx, func() error {
		order = r.current.Order
		if r.stepView == nil {
			r.stepView = r.view()
		}
		holdsControlPlane = r.current.Rack(rack) != nil && r.current.HoldsControlPlane(rack, r.stepView)
		return nil
	})
	if err != nil {
		return blockersOf(err)
	}
	if holdsControlPlane {
		if silent := r.Ledger.SilentMembers(ctx); len(silent) > 0 {
			return blockersOf(fmt.Errorf("%s holds part of the control plane, and the store's member at %s does not answer", rack, silent[0]))
		}
	}
	if order.Command != "" {
		marking, cancel := context.WithTimeout(ctx, markTimeout)
		defer cancel()
		if err := r.Jobs.KeepFor(marking, order.Id, rack, inventory.Names(r.Fleet.Hosts(rack))); err != nil {
			return blockersOf(fmt.Errorf("the store has yet to record that a command may run in %s", rack))
		}
	}
	answer, err := r.checker.CheckNow(ctx, rack)
	if err != nil {
		return blockersOf(err)
	}
	return answer.Blockers
}

func (r *Roller) cordon(ctx context.Context, hosts []string, user, reason string) error {
	since := r.now().UTC()
	err := r.Ledger.UpdateHosts(ctx, hosts, func(h *fleet.Host) { h.Cordon(fleet.Hold{Place: h.Name, Owner: user, Reason: reason, Since: since}) })
	if err != nil {
		return err
	}
	r.Events.Add(&ferryv1.Event{Author: events.Ferry, Kind: "host.cordon", Subjects: hosts, Outcome: events.Done, Reason: reason})
	return r.Fleet.Sync(ctx)
}
