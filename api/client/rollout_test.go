package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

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
