// Package winddown keeps a run's record open after its last step and fault, until
// the record can show whether the fleet cleaned up and recovered.
//
// A run that ended with its last fault would be excused everything. So each wait
// here gives the fleet a bounded time to do something, and then goes on whether or
// not it has: the judge finds out from the record. Only leaks are found here.
package winddown

import (
	"context"
	"errors"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/faults"
	"github.com/tallowmere/ferry/internal/lab/recorder"
	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Run is one whose steps and faults have ended.
type Run struct {
	Bed      *testbed.Testbed
	Recorder *recorder.Recorder
	Faults   *faults.Injector
	Clients  []*testbed.Port
}

// Wait returns when the record can be closed, with what the fleet has leaked.
func (r Run) Wait(ctx context.Context) (leaks []string, err error) {
	played := time.Now()
	leaks = r.awaitCleanup(ctx)
	if len(r.Bed.Scenario.Faults) > 0 {
		if len(r.Faults.StillStruck()) == 0 {
			r.awaitRoutes(ctx)
		} else {
			r.awaitMemoryChecks(ctx)
		}
		wait.For(ctx, time.Until(played.Add(watchTime)))
		if err := r.awaitAnswers(ctx); err != nil {
			return nil, err
		}
	}
	wait.For(ctx, max(reconnectTime, time.Until(r.Recorder.LastEventTime().Add(watchTime))))
	return leaks, context.Cause(ctx)
}

// allow gives the fleet recoveryTimeout in which to make done true.
func allow(ctx context.Context, done func(context.Context) bool) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	_ = wait.Until(ctx, func() error {
		if !done(ctx) {
			return errNotYet
		}
		return nil
	})
}

var errNotYet = errors.New("the fleet has not recovered yet")

// awaitRoutes waits until every endpoint that has power says that it has caught up.
func (r Run) awaitRoutes(ctx context.Context) {
	allow(ctx, func(ctx context.Context) bool {
		answer, err := r.Bed.API.ListLagging(ctx, &ferryv1.ListLaggingRequest{})
		return err == nil && !slices.ContainsFunc(answer.Lagging, func(e *ferryv1.Laggard) bool { return r.Bed.IsPowered(e.Name) })
	})
}

// awaitMemoryChecks waits for the whole-memory checks of the moves that a lasting
// fault keeps from ending.
func (r Run) awaitMemoryChecks(ctx context.Context) {
	unchecked := func(c *agentv1.Copy) bool {
		return fleet.Gate(c.Gate) == fleet.Released && !r.Recorder.IsChecked(c.Move)
	}
	wait.Do(r.Bed.HostNodes(), func(host *testbed.Node) {
		allow(ctx, func(ctx context.Context) bool {
			if !host.Serving() {
				return true
			}
			status, err := host.Status(ctx)
			return err == nil && !slices.ContainsFunc(status.Copies, unchecked)
		})
	})
}
