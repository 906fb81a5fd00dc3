package source

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/refresh"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// This file is the part of a move that has copied ahead of its drain: from the end
// of its first pass until the drain gives it a share of the path. That may be hours.

// waitForDrain keeps the copy fresh and checked until a drain takes the move over, and
// then sends the cold pages that have changed. It does nothing for a move that has not
// been told to copy ahead.
func (c *copier) waitForDrain() error {
	if now, _ := c.progress.read(); !now.aheadOfItsTurn() {
		return nil
	}
	c.unthrottle()
	if err := c.sender.WaitAcked(0); err != nil {
		return err
	}
	c.tune(stream.Bulk)
	c.profiler.lend(c.sender.Profile)
	err := c.keepFresh()
	c.profiler.lend(nil)
	if err != nil {
		return err
	}
	c.watchIfBursty()
	_, err = c.round(c.sender.CatchUp)
	return err
}

// keepFresh does each of a refresher's chores when it is due, until the move has a
// rate that is not for copying ahead.
func (c *copier) keepFresh() error {
	r, err := c.newRefresher()
	if err != nil {
		return err
	}
	if err := r.measureLeft(); err != nil {
		return err
	}
	c.progress.enter(control.Prepared)
	c.log.Info("the copy is prepared", "sent", c.sender.Sent())

	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		now, changed := c.progress.read()
		if c.ctx.Err() != nil {
			return context.Cause(c.ctx)
		}
		if !now.preparing() && now.Grant.Rate > 0 {
			c.progress.enter(control.CatchingUp)
			c.applyGrant()
			return nil
		}
		began := time.Now()
		due, chore := r.next(now.Grant)
		timer.Reset(time.Until(due))
		select {
		case <-timer.C:
			if err := chore(); err != nil {
				return err
			}
		case <-changed:
		case <-c.ctx.Done():
		}
		if !now.preparing() {
			c.stats.Waited += time.Since(began)
		}
	}
}

// comparisonBudget is shared by all the moves from this host.
var comparisonBudget = rate.NewLimiter(rate.Limit(comparisonRate), refresh.PiecePages*fleet.PageSize)

// A refresher has three chores, each of which is done a piece at a time. Package
// refresh says when, and which pages are worth resending.
type refresher struct {
	ctx      context.Context
	spec     fleet.Spec
	sender   *pages.Sender
	progress *progress
	stats    *trace.Report

	began   time.Time
	history *refresh.History
	budget  *refresh.Budget
	runs    []memory.Span // scratch
	written []int         // scratch

	measureAt time.Time

	scanAt, scanBegan time.Time
	toScan            int // the number of the next piece

	compareAt time.Time
	toCompare int
}

func (c *copier) newRefresher() (*refresher, error) {
	nonZero, err := c.region.Allocated()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	return &refresher{
		ctx: c.ctx, spec: c.spec, sender: c.sender, progress: c.progress, stats: c.stats,
		began: now, history: refresh.NewHistory(c.region.Pages()), budget: refresh.NewBudget(nonZero, c.sender.Sent()),
		scanAt: now, scanBegan: now, compareAt: now.Add(refresh.RestAfterComparing(0)),
	}, nil
}

// next returns the chore that is due first. Only a grant for copying ahead pays for resending.
func (r *refresher) next(grant control.Grant) (due time.Time, chore func() error) {
	due, chore = r.measureAt, r.measureLeft
	if r.compareAt.Before(due) {
		due, chore = r.compareAt, r.compare
	}
	if r.scanAt.Before(due) && grant.Mode == control.Prepare && grant.Rate > 0 {
		due, chore = r.scanAt, func() error { return r.scan(grant.Rate) }
	}
	return due, chore
}

func (r *refresher) interval() time.Duration {
	return refresh.Interval(r.spec.Memory, time.Since(r.began))
}

// piece returns the piece of memory with that number, and the number of the next, which is
// zero after the last.
func (r *refresher) piece(number int) (piece memory.Span, next int) {
	first, pages := number*refresh.PiecePages, int(r.spec.Memory/fleet.PageSize)
	if first+refresh.PiecePages >= pages {
		return memory.Span{First: first, End: pages}, 0
	}
	return memory.Span{First: first, End: first + refresh.PiecePages}, number + 1
}

// measureLeft tells the controller what a drain would have to send now. It also
// shows that the destination still has its copy.
func (r *refresher) measureLeft() error {
	left, err := r.sender.Left()
	r.measureAt = time.Now().Add(r.interval())
	r.progress.update(func(p *Progress) {
		p.Sent, p.Left = r.sender.Sent(), left
		p.goal = p.Sent + left
	})
	return err
}

// scan notes which pages have been written, until the VM needs a rest from the faults
// that this will cost it. After the last piece it resends the pages that are worth it.
func (r *refresher) scan(limit fleet.Rate) (err error) {
	if r.toScan == 0 {
		r.scanBegan = time.Now()
	}
	for rest := time.Duration(0); rest < shortestScanRest; {
		piece, next := r.piece(r.toScan)
		if r.runs, err = r.sender.Defer(piece, r.runs[:0]); err != nil {
			return err
		}
		r.written = slices.AppendSeq(r.written[:0], memory.PagesOf(r.runs))
		r.history.Scanned(r.toScan, r.written)
		rest += refresh.RestAfterProtecting(len(r.written), r.spec.Policy)
		r.scanAt, r.toScan = time.Now().Add(rest), next
		if next == 0 {
			r.scanAt = time.Now().Add(max(rest, r.interval()-time.Since(r.scanBegan)))
			return r.resend(limit)
		}
	}
	return nil
}

// resend stops early if a drain takes the move over.
func (r *refresher) resend(limit fleet.Rate) error {
	ctx, stop := r.progress.while(r.ctx, func(p Progress) bool { return p.preparing() && p.Grant.Rate > 0 })
	defer stop()
	before, age := r.sender.Sent(), time.Since(r.began)
	bytes, perPage := r.budget.Next(age, limit)
	mustLast := refresh.MustLast(perPage, age, r.scanAt.Sub(r.scanBegan))
	resent, err := r.sender.Resend(ctx, r.history.Choose(r.sender.Deferred(), bytes, perPage, mustLast))
	r.stats.Sent = r.sender.Sent()
	r.budget.Spent(resent, r.stats.Sent-before)
	return err
}

// compare checks one more piece of both hosts' memories against what was sent.
func (r *refresher) compare() error {
	piece, next := r.piece(r.toCompare)
	if err := r.sender.Compare(piece); err != nil {
		return err
	}
	rest := comparisonBudget.ReserveN(time.Now(), piece.Len()*fleet.PageSize).Delay()
	if r.toCompare = next; next == 0 {
		r.progress.update(func(p *Progress) { p.Comparisons++ })
		rest = max(rest, refresh.RestAfterComparing(time.Since(r.began)))
	}
	r.compareAt = time.Now().Add(rest)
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
