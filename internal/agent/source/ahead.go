package source

import (
	"context"
	"errors"
	"sync"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// This file is the part of a move that has copied ahead of its drain: from the end
// of its first pass until the drain gives it a share of the path. That may be hours.

// waitForDrain keeps the copy fresh and checked until a drain takes the move over, and
// then sends the cold pages that have changed.
func (c *copier) waitForDrain() error {
	c.unthrottle()
	if err := c.sender.WaitAcked(0); err != nil {
		return err
	}
	c.supervisor.tune(stream.Bulk)
	c.profiler.lend(c.sender.Profile)
	c.reached(trace.Event{Phase: trace.Prepared})
	err := c.keepFresh()
	c.profiler.lend(nil)
	if err != nil {
		return err
	}
	c.reached(trace.Event{Phase: trace.CatchingUp})
	c.watchIfBursty()
	_, err = c.round(c.sender.CatchUp)
	return err
}

// keepFresh returns once the move has a rate that is not for copying ahead.
func (c *copier) keepFresh() error {
	nonZero, err := c.region.Allocated()
	if err != nil {
		return err
	}
	c.log.Info("the copy is prepared", "sent", c.sender.Sent())
	r := &refresher{ctx: c.ctx, spec: c.spec, sender: c.sender, progress: c.progress, stats: c.stats, comparison: comparisonBudget}
	if err := r.run(nonZero); err != nil {
		return err
	}
	c.progress.enter(control.CatchingUp)
	c.supervisor.applyGrant()
	return nil
}

// A profiler measures a VM through its move, which holds the VM's write tracking.
type profiler struct {
	mu      sync.Mutex
	measure func() (precopy.Profile, error) // nil while the move must not be disturbed
}

// lend waits for a measurement that is under way.
func (p *profiler) lend(measure func() (precopy.Profile, error)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measure = measure
}

// Profile watches how a VM writes, and keeps the result in its copy's State. For a VM
// whose move is past copying ahead and waiting, the last profile must do.
func (s *Sender) Profile(ctx context.Context, vm *localvm.Copy) error {
	m := s.Find(vm.State().Leaving.ID)
	if m == nil {
		return vm.Profile(ctx)
	}
	m.profiler.mu.Lock()
	defer m.profiler.mu.Unlock()
	if m.profiler.measure == nil {
		return nil
	}
	profile, err := m.profiler.measure()
	if err == nil {
		vm.KeepProfile(profile)
	}
	return err
}

// GiveWay aborts a VM's move if that is copying ahead. Whatever else needs the VM's
// copy would otherwise wait for hours.
func (s *Sender) GiveWay(vm *localvm.Copy, reason string) {
	if m := s.Find(vm.State().Leaving.ID); m != nil {
		if now, _ := m.Progress(); now.preparing() {
			m.Cancel(errors.New(reason))
		}
	}
}
