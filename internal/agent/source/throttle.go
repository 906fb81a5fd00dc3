package source

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/move/precopy"
)

// throttle stalls the VM as the governor says, until unthrottle or leaveThrottle.
func (c *copier) throttle() {
	ctx, stop := context.WithCancel(c.ctx)
	var steering sync.WaitGroup
	c.stopSteering = func() { stop(); steering.Wait() }
	steering.Go(func() {
		governor := precopy.NewGovernor(c.planned, c.forecast.Slowdown)
		tick := time.NewTicker(steerEvery)
		defer tick.Stop()
		defer c.faults.noteStalls(0)
		for {
			now, _ := c.progress.read()
			dirtied, err := c.tracker.Dirtied()
			share := governor.Steer(precopy.Sample{At: time.Since(c.stats.Started), Dirtied: dirtied, Sent: c.sender.Sent(), Faults: c.faults.lost()})
			if !now.Grant.MayFinish() {
				share = 0 // the move may no longer finish, and the rest of this pass may take hours
			}
			if err != nil || c.vm.Throttle(share, throttleLease) != nil {
				return
			}
			c.faults.noteStalls(share)
			c.stats.Throttle = max(c.stats.Throttle, share)
			select {
			case <-tick.C:
			case <-ctx.Done():
				return
			}
		}
	})
}

// leaveThrottle stops steering, and leaves the last order to run out or to be
// ended by a pause.
func (c *copier) leaveThrottle() (wasThrottled bool) {
	if c.stopSteering == nil {
		return false
	}
	c.stopSteering()
	c.stopSteering = nil
	return true
}

func (c *copier) unthrottle() {
	if c.leaveThrottle() {
		_ = c.vm.Throttle(0, 0) // if this fails, the lease ends the stalls
	}
}
