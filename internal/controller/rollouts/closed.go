package rollouts

import (
	"context"
	"fmt"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/rollouts/rollout"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file tells operators which racks a rollout will reopen, and which they may not reopen.

// findReopener is the Checker's FindReopener.
func (r *Roller) findReopener(ctx context.Context, place, claim string) (blocker *ferryv1.Blocker, err error) {
	block := func(host, id string) {
		blocker = &ferryv1.Blocker{
			Kind: ferryv1.BlockedByOpen, Subject: host, Cure: "ferry cordon " + place + ", which keeps it closed",
			Reason: fmt.Sprintf("%s is empty, but rollout %s will reopen it by itself", host, id),
		}
	}
	err = r.read(ctx, func() error {
		if r.current != nil && !r.current.Over() {
			if host := r.current.WillReopen(place, claim, r.viewOf(place)); host != "" {
				block(host, r.current.Order.Id)
			}
		}
		if !r.mayHaveStrangeClaim() { // or else a terminal may yet put back a rollout that the store has lost
			return nil
		}
		for _, h := range r.Fleet.Hosts(place) {
			for _, hold := range h.Holds {
				if id := r.findForgottenCommand(hold.Place); id != "" && claim == "" && !rollout.StaysClosedAfter(hold.Place, h.Holds, r.Jobs.Maintenances()) {
					block(h.Name, id)
				}
			}
		}
		return nil
	})
	return blocker, err
}

// CheckMayReopen refuses to let an operator reopen a place that a rollout's command may yet reboot. Unless that
// is only tried, the caller must KeepOff the place. With commandEnded, it records the operator's word.
func (r *Roller) CheckMayReopen(ctx context.Context, place string, commandEnded bool) error {
	if !commandEnded {
		r.hearFromHosts(ctx, place)
	}
	return r.with(ctx, func() error {
		view, now := r.viewOf(place), r.now()
		var concerned []*rollout.State
		for _, record := range r.all() {
			if commandEnded || record.Rack(place) != nil {
				concerned = append(concerned, r.stateOf(record))
			}
		}
		for _, s := range concerned {
			if err := s.CheckMayReopen(place, commandEnded, view, now); err != nil {
				return outcome.Refusef("%v", err)
			}
		}
		if !commandEnded {
			return r.checkNoForgottenCommand(place, view)
		}
		for _, s := range concerned {
			s.NoteCommandEnded(place, daemon.Caller(ctx).Name, view, now)
			if err := r.saveEarlier(s); err != nil {
				return err
			}
		}
		return nil
	})
}

// CheckMayUncordon refuses to let an operator open a host that a rollout has left out before its reboot.
func (r *Roller) CheckMayUncordon(ctx context.Context, places []string) error {
	hasLateHost := func(rack *ferryv1.RolloutRack) bool {
		return slices.ContainsFunc(rack.Hosts, (*ferryv1.RolloutHost).GetMayReboot)
	}
	for _, record := range r.all() {
		if !slices.ContainsFunc(record.Racks, hasLateHost) {
			continue
		}
		for _, place := range places {
			r.Fleet.Poller.Ask(ctx, inventory.Names(r.Fleet.Hosts(place))...) // which may have just rebooted
			err := r.read(ctx, func() error {
				if err := r.stateOf(record).CheckMayUncordon(place, r.viewOf(place)); err != nil {
					return outcome.Refusef("%v", err)
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// hearFromHosts gives the hosts of a rack that a rollout has given up a moment to show that they have just rebooted.
func (r *Roller) hearFromHosts(ctx context.Context, place string) {
	hosts := inventory.Names(r.Fleet.Hosts(place))
	rack := r.find(r.Jobs.RolloutOf(place, hosts)).Rack(place)
	if rack.GetStage() != ferryv1.RackFailed && rack.GetStage() != ferryv1.RackLeftOut || len(rack.OpenClaims) == 0 && !rack.MayReboot {
		return
	}
	isAway := func(h inventory.Host) bool { return h.Report.Silent() && !h.Down }
	for began := time.Now(); ; {
		r.Fleet.Poller.Ask(ctx, hosts...)
		if !slices.ContainsFunc(r.Fleet.Hosts(place), isAway) || time.Since(began) > agentStartTime || !wait.For(ctx, askAgainAfter) {
			return
		}
	}
}

// checkNoForgottenCommand needs the turn.
func (r *Roller) checkNoForgottenCommand(place string, view *rollout.View) error {
	id := r.findForgottenCommand(place)
	if record := r.find(id); id == "" || record != nil && !r.mayHaveStrangeClaim() && r.stateOf(record).HasRebooted(place, view) {
		return nil
	}
	return outcome.Refusef("%v", rollout.StaysClosed(place, "stays closed, since the store may have forgotten that rollout "+id+" runs its command there"))
}

// findForgottenCommand names the rollout whose command may be running in a place although no record says so.
func (r *Roller) findForgottenCommand(place string) (id string) {
	id = r.Jobs.RolloutOf(place, inventory.Names(r.Fleet.Hosts(place)))
	if record := r.find(id); record != nil && (!r.Fleet.History.StoreHasEverForgotten() || rollout.ShowsEveryClaim(record, place, r.Fleet.Incarnation())) {
		return ""
	}
	return id
}

// mayHaveStrangeClaim reports whether some terminal may hold a claim that no record has.
func (r *Roller) mayHaveStrangeClaim() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.strangeClaim) <= ferryv1.ClaimLease
}
