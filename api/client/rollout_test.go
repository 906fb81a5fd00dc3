package client

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// A slowGranter is interrupted as it stores a claim, and answers some time later.
type slowGranter struct {
	ferryv1.FerryServiceClient
	interrupt func()
	delay     time.Duration
}

func (g slowGranter) ClaimRack(ctx context.Context, _ *ferryv1.ClaimRackRequest) (*ferryv1.ClaimRackResponse, error) {
	g.interrupt()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(g.delay):
		return &ferryv1.ClaimRackResponse{}, nil
	}
}

func (g slowGranter) GetRollout(ctx context.Context, req *ferryv1.GetRolloutRequest) (*ferryv1.GetRolloutResponse, error) {
	rack := &ferryv1.RolloutRack{Name: "r0", Stage: ferryv1.RackRunning, Claim: req.Claims[0]}
	return &ferryv1.GetRolloutResponse{Rollout: &ferryv1.Rollout{Racks: []*ferryv1.RolloutRack{rack}}}, ctx.Err()
}

// Bug 1560.
func TestAnInterruptionEndsOnlyAClaimThatIsStillWaiting(t *testing.T) {
	for delay, want := range map[time.Duration]string{claimGrace / 10: ferryv1.CommandSucceeded, 10 * claimGrace: ferryv1.CommandSkipped} {
		synctest.Test(t, func(t *testing.T) {
			ctx, interrupt := context.WithCancel(t.Context())
			a := Attendant{API: slowGranter{interrupt: interrupt, delay: delay}, Run: func(_, _ string, _ []string) error { return nil }}
			if got, _ := a.runIfGranted(ctx, &ferryv1.ClaimRackRequest{Rack: "r0", Claim: "mine"}); got != want {
				t.Errorf("with an answer %v after the interruption, the command has %s, want %s", delay, got, want)
			}
		})
	}
}

// A oneRack is a rollout of one rack. It notes the longest time for which its claim has gone unnamed.
type oneRack struct {
	ferryv1.FerryServiceClient
	mu      sync.Mutex
	record  *ferryv1.Rollout
	named   time.Time
	unnamed time.Duration
}

func (o *oneRack) ClaimRack(_ context.Context, req *ferryv1.ClaimRackRequest) (*ferryv1.ClaimRackResponse, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.record.Racks[0].Stage, o.record.Racks[0].Claim, o.named = ferryv1.RackRunning, req.Claim, time.Now()
	return &ferryv1.ClaimRackResponse{}, nil
}

func (o *oneRack) GetRollout(_ context.Context, req *ferryv1.GetRolloutRequest) (*ferryv1.GetRolloutResponse, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if slices.Contains(req.Claims, o.record.Racks[0].Claim) {
		o.named, o.unnamed = time.Now(), max(o.unnamed, time.Since(o.named))
	}
	return &ferryv1.GetRolloutResponse{Rollout: proto.CloneOf(o.record)}, nil
}

func (o *oneRack) ReleaseRack(context.Context, *ferryv1.ReleaseRackRequest) (*ferryv1.ReleaseRackResponse, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.record.Racks[0].Stage, o.record.Ended = ferryv1.RackDone, timestamppb.Now()
	return &ferryv1.ReleaseRackResponse{}, nil
}

// Bug 2013.
func TestAPausedScreenKeepsNoClaimFromBeingRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		api := &oneRack{record: &ferryv1.Rollout{
			Order: &ferryv1.RolloutOrder{}, Stage: ferryv1.Running, Racks: []*ferryv1.RolloutRack{{Name: "r0", Stage: ferryv1.RackSafe}},
		}}
		var shown *ferryv1.Rollout
		resumed := time.Now().Add(time.Hour)
		a := Attendant{API: api, Run: func(_, _ string, _ []string) error { time.Sleep(10 * time.Minute); return nil }}
		a.Progress = func(rollout *ferryv1.Rollout) {
			if shown = rollout; rollout.Racks[0].Stage == ferryv1.RackRunning {
				time.Sleep(time.Until(resumed))
			}
		}
		if _, err := a.Attend(t.Context(), proto.CloneOf(api.record)); err != nil || api.unnamed > ferryv1.ClaimLease || !shown.Over() {
			t.Errorf("the claim has gone unnamed for %v, the last state shown is %v, and the error is %v", api.unnamed, shown, err)
		}
	})
}
