package agent

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// throttle stalls the VM as the governor says, until unthrottle. Each order has
// a short lease, so the VM runs free if this agent dies or freezes.
func (c *copier) throttle() {
	const every, lease = 10 * time.Millisecond, 100 * time.Millisecond
	ctx, stop := context.WithCancel(c.copying)
	var steering sync.WaitGroup
	c.stopThrottle = func() { stop(); steering.Wait() }
	steering.Go(func() {
		governor := precopy.NewGovernor(c.spec.Policy, c.forecast.Slowdown)
		if keeper.CatchesUp(c.spec) {
			governor.AllowForCatchingUp(c.plan.profile, c.plan.path)
		}
		tick := time.NewTicker(every)
		defer tick.Stop()
		for {
			dirtied, err := c.tracker.Dirtied()
			share := governor.Steer(precopy.Sample{At: time.Since(c.report.Started), Dirtied: dirtied, Sent: c.sender.Sent()})
			if err != nil || c.vm.Throttle(share, lease) != nil {
				return
			}
			c.report.Throttle = max(c.report.Throttle, share)
			select {
			case <-tick.C:
			case <-ctx.Done():
				return
			}
		}
	})
}

// stopSteering leaves the last order to run out, or to be ended by a pause.
func (c *copier) stopSteering() (wasSteering bool) {
	if c.stopThrottle == nil {
		return false
	}
	c.stopThrottle()
	c.stopThrottle = nil
	return true
}

func (c *copier) unthrottle() {
	if c.stopSteering() {
		c.vm.Throttle(0, 0)
	}
}
