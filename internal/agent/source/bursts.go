package source

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// This file lets a move wait out its VM's bursts. While Progress.Bursting is set, the move
// makes no hot pass, and the controller gives its path to other moves.

// watchIfBursty calls watchBursts if the move can converge only between its VM's bursts.
func (c *copier) watchIfBursty() {
	c.stopWatching()
	now, _ := c.progress.read()
	if !now.aheadOfItsTurn() && precopy.Estimate(now.Grant.Profile, c.policy(), now.Grant.Path*precopy.Goodput).WaitsOutBursts {
		c.watchBursts()
	}
}

// suspectBurst holds the move back until its VM has been seen to be quiet.
func (c *copier) suspectBurst() {
	c.setBursting(true)
	c.watchBursts()
}

// watchBursts keeps Progress.Bursting true to the VM, until stopWatching. The watch protects
// pages, so it must be stopped before each hot pass.
func (c *copier) watchBursts() {
	if c.endWatch != nil {
		return
	}
	ctx, stop := context.WithCancel(c.ctx)
	var watching sync.WaitGroup
	c.endWatch = func() { stop(); watching.Wait() }
	watching.Go(func() {
		defer c.setBursting(false)
		if err := c.sampleBursts(ctx); err != nil {
			c.giveUp(err)
		}
	})
}

func (c *copier) stopWatching() {
	if c.endWatch != nil {
		c.endWatch()
		c.endWatch = nil
	}
}

// sampleBursts returns when ctx ends, or when a burst has outlasted the move's patience,
// after which the stop rule gives the move up. It also returns once the VM is quiet, if the
// move has gone back to copying ahead: that may last for hours.
func (c *copier) sampleBursts(ctx context.Context) error {
	sampler := pages.NewMoveSampler(c.spec.Memory)
	grant := c.progress.grant()
	tick := time.NewTicker(watchBurstsEvery)
	defer tick.Stop()
	quietSamples := 0
	for sampledAt, quietAt := time.Now(), time.Now(); time.Since(quietAt) < grant.Profile.Bursts.Patience(); {
		written, valid, err := sampler.Sample(c.sender.Defer)
		if err != nil {
			return err
		}
		if valid {
			if precopy.Bursting(grant.Profile, c.policy(), grant.Path, written, time.Since(sampledAt)) {
				quietSamples = 0
				c.setBursting(true)
			} else if quietSamples++; quietSamples >= quietSamplesToGoOn {
				quietAt = time.Now()
				c.setBursting(false)
				if now, _ := c.progress.read(); now.preparing() {
					return nil
				}
			}
		}
		sampledAt = time.Now()
		tick.Reset(watchBurstsEvery)
		select {
		case <-tick.C:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (c *copier) setBursting(bursting bool) {
	if now, _ := c.progress.read(); now.Bursting != bursting {
		c.progress.update(func(p *Progress) { p.Bursting = bursting })
		c.log.Info("a burst of writes has begun or ended", "bursting", bursting, "round", now.Round)
	}
}
