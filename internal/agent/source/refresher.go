package source

import (
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/refresh"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A preparedCopy is what a refresher needs of a pages.Sender.
type preparedCopy interface {
	Defer(span memory.Span, runs []memory.Span) ([]memory.Span, error)
	Deferred() iter.Seq[int]
	Resend(ctx context.Context, chosen func(page int) bool) (pages int, err error)
	Compare(span memory.Span) error
	Left() (fleet.Bytes, error)
	Sent() fleet.Bytes
	Wire() fleet.Bytes
}

// comparisonBudget is shared by all the moves from this host.
var comparisonBudget = rate.NewLimiter(rate.Limit(comparisonRate), refresh.PiecePages*fleet.PageSize)

// A refresher has three chores, each of which is done a piece at a time. Package
// refresh says when, and which pages are worth resending.
type refresher struct {
	ctx        context.Context
	spec       fleet.Spec
	sender     preparedCopy
	progress   *progress
	stats      *trace.Report
	comparison *rate.Limiter

	leastInterval time.Duration // between scans, where those are dear

	began    time.Time
	history  *refresh.History
	budget   *refresh.Budget
	runs     []memory.Span // scratch
	written  []int         // scratch
	sweeping bool

	measureAt time.Time

	scanAt, scanBegan time.Time
	toScan            int // the number of the next piece

	compareAt time.Time
	toCompare int
}

// run does each chore when it is due, until the move has a rate that is not for copying ahead.
func (r *refresher) run(nonZero fleet.Bytes) error {
	r.began = time.Now()
	r.history = refresh.NewHistory(int(r.spec.Memory / fleet.PageSize))
	r.budget = refresh.NewBudget(nonZero, r.sender.Sent())
	r.scanAt = r.began
	r.compareAt = r.began.Add(refresh.RestAfterComparing(0))
	if err := r.measureLeft(); err != nil {
		return err
	}
	r.progress.enter(control.Prepared)

	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		now, changed := r.progress.read()
		if r.ctx.Err() != nil {
			return context.Cause(r.ctx)
		}
		if !now.preparing() && now.Grant.Rate > 0 {
			return nil
		}
		if now.Grant.Sweep && !r.sweeping {
			r.scanAt = time.Now()
		}
		r.sweeping = now.Grant.Sweep
		began := time.Now()
		due, chore := r.next(now.Grant)
		timer.Reset(time.Until(due))
		select {
		case <-timer.C:
			if err := chore(); err != nil {
				return err
			}
		case <-changed:
		case <-r.ctx.Done():
		}
		if !now.preparing() {
			r.stats.Waited += time.Since(began)
		}
	}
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
	if r.sweeping {
		return max(refresh.SweepInterval(r.spec.Memory, time.Since(r.began)), r.leastInterval/domainSweepSpeedUp)
	}
	return max(refresh.Interval(r.spec.Memory, time.Since(r.began)), r.leastInterval)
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
	before, age := r.sender.Wire(), time.Since(r.began)
	bytes, perPage := r.budget.Next(age, limit)
	mustLast := refresh.MustLast(perPage, age, r.scanAt.Sub(r.scanBegan))
	if r.sweeping {
		bytes = limit.In(r.scanAt.Sub(r.scanBegan))
		mustLast = refresh.SweepMustLast
	}
	resent, err := r.sender.Resend(ctx, r.history.Choose(r.sender.Deferred(), bytes, perPage, mustLast))
	r.stats.Sent = r.sender.Sent()
	r.budget.Spent(resent, r.sender.Wire()-before)
	return err
}

// compare checks one more piece of both hosts' memories against what was sent.
func (r *refresher) compare() error {
	piece, next := r.piece(r.toCompare)
	if err := r.sender.Compare(piece); err != nil {
		return err
	}
	rest := r.comparison.ReserveN(time.Now(), piece.Len()*fleet.PageSize).Delay()
	if r.toCompare = next; next == 0 {
		r.progress.update(func(p *Progress) { p.Comparisons++ })
		rest = max(rest, refresh.RestAfterComparing(time.Since(r.began)))
	}
	r.compareAt = time.Now().Add(rest)
	return nil
}
