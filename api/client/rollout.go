package client

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// ErrRolloutLost means that the store has forgotten a rollout, and that it could not be put back.
var ErrRolloutLost = errors.New("the store was restored, and has lost this rollout\n  try: see `ferry status` for the racks that are closed, and order a rollout of those that are not done")

// ErrCutShort is for a command to wrap if it has not ended by itself, so that parts of it may still run.
var ErrCutShort = errors.New("it was cut short, and parts of it may still run")

// An Attendant follows a rollout, and runs its command for each rack that it is granted. Any number
// may attend one rollout: each rack is granted to one of them.
type Attendant struct {
	API ferryv1.FerryServiceClient

	// Run is the command, or nil to only watch. It is called for several racks at once.
	Run func(rack, claim string, hosts []string) error

	// Progress is called with the states of the rollout in turn, unless it is nil. It misses some if it is slow.
	Progress func(*ferryv1.Rollout)
}

// A claim is one try at running a rack's command.
type claim struct {
	*ferryv1.ReleaseRackRequest
	ended chan struct{} // closed once the request has its result
}

// Attend returns the rollout once it has ended or stopped. When ctx ends it claims no more racks, but
// still waits for the commands that are running, and reports how they ended.
func (a Attendant) Attend(ctx context.Context, rollout *ferryv1.Rollout) (*ferryv1.Rollout, error) {
	claims := map[string]claim{} // by rack
	changed := make(chan struct{}, 1)
	show, awaitShown := a.showProgress()
	defer awaitShown()
	for heard := time.Now(); ; {
		calls := ctx
		if len(claims) > 0 {
			calls = context.WithoutCancel(ctx)
		}
		calls, cancel := context.WithTimeout(calls, rolloutCallTimeout)
		latest, err := a.refresh(calls, rollout, claims)
		running := a.releaseEnded(calls, claims, err == nil)
		cancel()
		if err == nil {
			rollout, heard = latest, time.Now()
			show(rollout)
		}

		// The rollout outlives any spell without a leader, so only its deadline or an interruption ends the wait for one.
		outOfPatience := time.Since(heard) > ferryv1.ClaimLease && (ctx.Err() != nil || time.Now().After(rollout.Due.AsTime()))
		switch {
		case running > 0:
		case err != nil && (outOfPatience || errors.Is(err, ErrRolloutLost) || isRejected(err)):
			return rollout, err
		case len(claims) > 0:
		case rollout.Over() || rollout.Stage == ferryv1.RolloutStopped && err == nil:
			return rollout, nil
		case ctx.Err() != nil:
			return rollout, ctx.Err()
		}

		for _, rack := range rollout.RacksIn(ferryv1.RackSafe) {
			if _, claimed := claims[rack.Name]; claimed || a.Run == nil || err != nil || ctx.Err() != nil || rollout.Stage != ferryv1.Running {
				continue
			}
			c := claim{&ferryv1.ReleaseRackRequest{Id: rollout.Order.Id, Rack: rack.Name, Claim: rand.Text()}, make(chan struct{})}
			claims[rack.Name] = c
			go func() {
				var failure error
				if c.Result, failure = a.runIfGranted(ctx, &ferryv1.ClaimRackRequest{Id: c.Id, Rack: c.Rack, Claim: c.Claim}); failure != nil {
					c.Reason, c.CutShort = failure.Error(), errors.Is(failure, ErrCutShort)
				}
				close(c.ended)
				if c.Result != ferryv1.CommandSkipped {
					wait.Wake(changed)
				}
			}()
		}
		select {
		case <-changed:
		case <-time.After(rolloutPollInterval):
		}
	}
}

// showProgress calls Progress from a goroutine of its own, so that a screen which is paused, or a pipe
// which nobody reads, keeps no claim from being renewed. Show never waits.
func (a Attendant) showProgress() (show func(*ferryv1.Rollout), awaitShown func()) {
	if a.Progress == nil {
		return func(*ferryv1.Rollout) {}, func() {}
	}
	unshown := make(chan *ferryv1.Rollout, mostUnshown)
	var showing sync.WaitGroup
	showing.Go(func() {
		for rollout := range unshown {
			a.Progress(rollout)
		}
	})
	show = func(rollout *ferryv1.Rollout) {
		if len(unshown) == cap(unshown) {
			select {
			case <-unshown:
			default:
			}
		}
		unshown <- rollout
	}
	return show, func() { close(unshown); showing.Wait() }
}

// refresh reads the rollout, and renews the claims. If the store has begun again, it first offers the
// last record that it has seen.
func (a Attendant) refresh(ctx context.Context, last *ferryv1.Rollout, claims map[string]claim) (*ferryv1.Rollout, error) {
	request := &ferryv1.GetRolloutRequest{Id: last.Order.Id}
	for _, c := range fleet.InOrder(claims) {
		request.Claims = append(request.Claims, c.Claim)
	}
	found, err := a.API.GetRollout(ctx, request)
	isLost := connect.CodeOf(err) == connect.CodeNotFound
	if !isLost && (err != nil || found.Rollout.Revision >= last.Revision) {
		return found.GetRollout(), err
	}
	record, err := proto.Marshal(last)
	if err != nil {
		return nil, err
	}
	restored, err := a.API.RestoreRollout(ctx, &ferryv1.RestoreRolloutRequest{Id: last.Order.Id, Record: record})
	switch code := connect.CodeOf(err); {
	case code != connect.CodeNotFound && code != connect.CodePermissionDenied && code != connect.CodeInvalidArgument:
		return restored.GetRollout(), err
	case isLost:
		return nil, ErrRolloutLost
	}
	return found.Rollout, nil // a viewer may put nothing back
}

// releaseEnded counts the claims that have not ended. With report, it reports the others, and forgets each
// once that has succeeded.
func (a Attendant) releaseEnded(ctx context.Context, claims map[string]claim, report bool) (running int) {
	for rack, c := range fleet.InOrder(claims) {
		select {
		case <-c.ended:
			if !report {
				continue
			}
			if _, err := a.API.ReleaseRack(ctx, c.ReleaseRackRequest); err == nil {
				delete(claims, rack)
				running++ // until the next record shows what has come of it
			}
		default:
			running++
		}
	}
	return running
}

// runIfGranted claims a rack, and runs its command if the claim is granted and still holds. Everybody
// sees the command as running from the grant on, so a claim that is under way briefly outlives ctx.
func (a Attendant) runIfGranted(ctx context.Context, request *ferryv1.ClaimRackRequest) (result string, failure error) {
	asking, cancel := context.WithTimeout(context.WithoutCancel(ctx), claimTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(claimGrace, cancel) })()
	granted, err := a.API.ClaimRack(asking, request)
	if err != nil || !a.stillHolds(asking, request) {
		return ferryv1.CommandSkipped, nil
	}
	if err := a.Run(request.Rack, request.Claim, granted.Hosts); err != nil {
		return ferryv1.CommandFailed, err
	}
	return ferryv1.CommandSucceeded, nil
}

// stillHolds takes only a quick answer. This process may have been frozen, or its machine asleep, for
// longer than a claim lasts. Only the wall clock shows the second.
func (a Attendant) stillHolds(ctx context.Context, claim *ferryv1.ClaimRackRequest) bool {
	asked := time.Now()
	found, _ := a.API.GetRollout(ctx, &ferryv1.GetRolloutRequest{Id: claim.Id, Claims: []string{claim.Claim}}) // no answer shows no claim
	rack := found.GetRollout().Rack(claim.Rack)
	return rack.GetStage() == ferryv1.RackRunning && rack.Claim == claim.Claim && max(time.Since(asked), time.Since(asked.Round(0))) < ferryv1.ClaimLease/2
}
