package rollouts

import (
	"context"
	"fmt"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/rollouts/rollout"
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
		for _, h := range r.Fleet.Hosts(place) { // a terminal may yet put back a rollout that the store has lost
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

// checkNoCommandRuns needs the turn.
func (r *Roller) checkNoCommandRuns(places []string, reopens bool) error {
	if !reopens {
		return nil
	}
	for _, place := range places {
		if s := r.current; s != nil && s.Rack(place).GetStage() == ferryv1.RackRunning {
			return outcome.Refusef("%s stays closed while rollout %s runs its command there\n  try: wait for the command, or end it in the terminal that runs it", place, s.Order.Id)
		} else if s != nil && s.AwaitsReboot(place, r.viewOf(place)) {
			return outcome.Refusef("%s has had the command of rollout %s, and stays closed until its hosts have rebooted\n  try: wait for that; or if no reboot will come, ferry cancel %[2]s", place, s.Order.Id)
		}
		if id := r.findForgottenCommand(place); id != "" {
			return outcome.Refusef("%s stays closed, since the store may have forgotten that rollout %s runs its command there\n  try: wait until that command has been over for %v", place, id, ferryv1.ClaimLease)
		}
	}
	return nil
}

// findForgottenCommand names the rollout whose command may be running in a place although no record says so.
// Such a command is given up as any other is, once no terminal has named its claim for a lease.
func (r *Roller) findForgottenCommand(place string) (id string) {
	r.mu.Lock()
	mayBeClaimed := time.Since(r.strangeClaim) <= ferryv1.ClaimLease
	r.mu.Unlock()
	if !mayBeClaimed {
		return ""
	}
	id = r.Jobs.RolloutOf(place, inventory.Names(r.Fleet.Hosts(place)))
	if record := r.find(id); record != nil && (!r.Fleet.History.StoreHasEverForgotten() || rollout.ShowsEveryClaim(record, place, r.Fleet.Incarnation())) {
		return ""
	}
	return id
}
