package rollouts

import (
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/controller/rollouts/rollout"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const maxClaimBytes = 64

// ClaimRack grants a rack's command on a fresh check, once the ledger has the claim.
func (r *Roller) ClaimRack(ctx context.Context, req *ferryv1.ClaimRackRequest) (*ferryv1.ClaimRackResponse, error) {
	if req.Claim == "" || len(req.Claim) > maxClaimBytes {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "a claim is a random text of up to %d bytes", maxClaimBytes)
	}
	if !r.Fleet.History.Recovery().Heard { // the hosts may know of commands that the store has forgotten
		if err := r.Checkpoints.HearHeralds(ctx); err != nil {
			return nil, err
		}
	}
	var drain string // a rack that is drained again during the check may have been open meanwhile
	var needsCheck bool
	mayClaim := func() error {
		if !r.isCurrent(req.Id) {
			return outcome.Refusef("rollout %s is not under way", req.Id)
		}
		isOrdered := slices.Contains(r.orderedPlaces(), req.Rack)
		if err := r.current.MayClaim(req.Rack, req.Claim, r.viewOf(req.Rack), r.now()); err != nil {
			return outcome.Refusef("%v", err)
		}
		job := r.current.Rack(req.Rack).Job
		if isOrdered || drain != "" && drain != job {
			return outcome.Refusef("another order for %s has just been given", req.Rack)
		}
		drain, needsCheck = job, r.current.NeedsCheck(req.Rack, r.now())
		return nil
	}
	if err := r.read(ctx, mayClaim); err != nil {
		return nil, err
	}
	var blockers []*ferryv1.Blocker
	if needsCheck {
		blockers = r.check(ctx, req.Rack)
	}
	granted := &ferryv1.ClaimRackResponse{}
	var leaveTrace func(*recovery.State)
	err := r.change(ctx, func() (err error) {
		if err := mayClaim(); err != nil {
			return err
		}
		if granted.Hosts, err = r.current.Claim(req.Rack, req.Claim, blockers, r.view(), r.now()); err != nil {
			return outcome.Refusef("%v", err)
		}
		if ordered := r.current.Started.AsTime().UnixMicro(); !r.current.Order.ExpectsReboots() {
			leaveTrace = func(s *recovery.State) { s.Commands.Note(ordered, req.Rack) }
		}
		return nil
	})
	if err == nil && leaveTrace != nil {
		err = r.Checkpoints.Take(ctx, leaveTrace)
	}
	return granted, err
}

// ReleaseRack records how a rack's command has ended.
func (r *Roller) ReleaseRack(ctx context.Context, req *ferryv1.ReleaseRackRequest) (*ferryv1.ReleaseRackResponse, error) {
	if req.Claim == "" || !slices.Contains([]string{ferryv1.CommandSucceeded, ferryv1.CommandFailed, ferryv1.CommandSkipped}, req.Result) {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "name the claim, and give succeeded, failed or skipped as its result")
	}
	defer wait.Wake(r.changed)
	return &ferryv1.ReleaseRackResponse{}, r.with(ctx, func() error {
		record := r.find(req.Id)
		if record == nil {
			return notFound(req.Id)
		}
		if r.isCurrent(req.Id) {
			r.current.Release(req, r.view(), r.now())
			return nil
		}
		earlier := r.stateOf(record)
		earlier.CloseClaim(req)
		return r.saveEarlier(earlier)
	})
}

// renew notes claims without waiting for the turn. The record may be nil.
func (r *Roller) renew(record *ferryv1.Rollout, claims []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, claim := range claims {
		if slices.ContainsFunc(record.GetRacks(), func(rack *ferryv1.RolloutRack) bool {
			return rack.Claim == claim || slices.Contains(rack.OpenClaims, claim)
		}) {
			r.renewed[claim] = r.now()
		} else {
			r.strangeClaim = time.Now()
		}
	}
}

// tellOfRenewals needs the turn.
func (r *Roller) tellOfRenewals(s *rollout.State) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	maps.DeleteFunc(r.renewed, func(_ string, at time.Time) bool { return now.Sub(at) > ferryv1.ClaimLease })
	for claim, at := range r.renewed { // any order
		s.Renew([]string{claim}, at)
	}
}

// KeepOff is for an operator's own order for some places. No rollout drains them, reopens them or starts
// their command until done is called.
func (r *Roller) KeepOff(ctx context.Context, places []string) (done func(), err error) {
	count := func(n int) {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, place := range places {
			if r.ordered[place] += n; r.ordered[place] == 0 {
				delete(r.ordered, place)
			}
		}
	}
	count(1)
	for busy := len(places) > 0; busy && err == nil; {
		err = r.read(ctx, func() error {
			busy = slices.ContainsFunc(slices.Collect(maps.Keys(r.underWay)), func(t task) bool { return t.changesHoldsOf(places) })
			return nil
		})
		if busy && err == nil && !wait.For(ctx, tick/10) {
			err = ctx.Err()
		}
	}
	if err != nil {
		count(-1)
		return nil, err
	}
	return func() { count(-1) }, nil
}

func (r *Roller) orderedPlaces() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.ordered))
}
