package source

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Progress is how far a move has come, and what it is allowed.
type Progress struct {
	Stage control.Stage
	Grant control.Grant // the latest

	// Bursting means that the VM is in a burst of writes, which the move must wait out.
	Bursting bool

	// AtDrive means that the move is copying or checking files, so its rate says nothing of its path.
	AtDrive bool

	// AtMemory means that the move is finding out which pages to send, and that none is waiting for its path.
	AtMemory bool

	Round      int
	Sent, Left fleet.Bytes
	Rate       fleet.Rate    // lately achieved
	Report     *trace.Report // once the move has ended

	// Filled is the part of Sent that the destination has read from the VM's disks, and LeftOnDisk
	// is the part of Left that it still could. Rate does not count those reads.
	Filled, LeftOnDisk fleet.Bytes
	ReadLatency        time.Duration // of shared storage, lately

	Ahead       trace.Round // what it had sent and taken when it last copied ahead
	Comparisons int         // of both hosts' whole memories, while it waited

	goal      fleet.Bytes // what Sent will be when no cold page is left; zero after the cold passes
	ofFiles   fleet.Bytes // the part of Sent that is not memory
	wireAhead fleet.Bytes // what Ahead.Sent took on the wire
	cancelled error       // the reason that Cancel was given, if it has been called

	trustedUntil time.Time // see trust.go

	waivedPolicy *fleet.Policy // the VM's own, once its silence has been waived
}

// preparing reports whether the move is told to copy ahead.
func (p Progress) preparing() bool { return p.Grant.Mode == control.Prepare }

// aheadOfItsTurn reports whether the move has been told to copy ahead, and has not begun
// to catch up since. It may stay so for hours.
func (p Progress) aheadOfItsTurn() bool {
	return p.preparing() || p.Ahead.Took > 0 && p.Stage <= control.Prepared
}

// NearlyCopied is news that the controller needs at once: see [precopy.NearlyCopied].
func (p Progress) NearlyCopied() bool {
	return p.Stage == control.Copying && precopy.NearlyCopied(p.Sent, p.Left, p.Grant.Rate)
}

// NewsEvery is how often the progress is measured.
func (p Progress) NewsEvery() time.Duration {
	if p.aheadOfItsTurn() && !p.Stage.Sending() {
		return superviseIdleEvery
	}
	return superviseEvery
}

// Progress returns the move's progress, and a channel that is closed when it changes.
func (m *Outbound) Progress() (Progress, <-chan struct{}) { return m.progress.read() }

// Grant replaces what the move is allowed. The source keeps to its times by itself, whatever
// becomes of the controller.
func (m *Outbound) Grant(grant control.Grant) {
	m.progress.update(func(p *Progress) {
		if p.Stage == control.Ended {
			return
		}
		if p.preparing() {
			p.Ahead.Took = time.Since(m.started)
		}
		grant.Path = cmp.Or(grant.Path, p.Grant.Path)
		if grant.Profile.Memory == 0 {
			grant.Profile = p.Grant.Profile
		}
		p.Grant = grant
		p.applyWaiver()
		m.expiry.Reset(time.Until(grant.Deadline))
	})
}

// waiveSilence is for a domain that moves while it is paused. It is silent anyway, and QEMU would not send
// it again after a pause that is called off.
func (m *Outbound) waiveSilence() {
	m.progress.update(func(p *Progress) {
		p.waivedPolicy = new(m.spec.Policy)
		p.applyWaiver()
	})
}

func (p *Progress) applyWaiver() {
	if p.waivedPolicy != nil {
		policy := p.Grant.PolicyFor(*p.waivedPolicy)
		policy.MaxSilence = max(policy.MaxSilence, silenceOfPaused)
		p.Grant.Policy = &policy
	}
}

// progress is where a move and the controller meet: the move shows how far it has
// come, and the controller sets its grant.
type progress struct {
	mu      sync.Mutex
	now     Progress
	changed wait.News
}

func (p *progress) read() (Progress, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.now, p.changed.Next()
}

func (p *progress) grant() control.Grant {
	now, _ := p.read()
	return now.Grant
}

// await waits until the progress meets a condition, or ctx ends.
func (p *progress) await(ctx context.Context, met func(Progress) bool) error {
	for {
		now, changed := p.read()
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if met(now) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// awaitAt is await for a grant. If the move must wait, it does so at the given stage, and counts the time.
func (p *progress) awaitAt(ctx context.Context, waiting control.Stage, stats *trace.Report, enough func(Progress) bool) error {
	began := time.Now()
	defer func() { stats.Waited += time.Since(began) }()
	if now, _ := p.read(); !enough(now) {
		p.enter(waiting)
	}
	return p.await(ctx, enough)
}

// while returns a context that ends when the progress no longer meets a condition.
func (p *progress) while(ctx context.Context, holds func(Progress) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for now, changed := p.read(); holds(now) && ctx.Err() == nil; now, changed = p.read() {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}

func (p *progress) update(edit func(*Progress)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit(&p.now)
	p.changed.Tell()
}

// noteRound counts a pass that has ended.
func (p *progress) noteRound(stats *trace.Report, round trace.Round) {
	stats.Rounds = append(stats.Rounds[:min(len(stats.Rounds), maxRoundsReported-1)], round)
	p.update(func(now *Progress) {
		now.Round++
		now.Left = now.Grant.Profile.Written(round.Took)
		now.goal = 0
	})
}

func (p *progress) enter(stage control.Stage) {
	p.update(func(now *Progress) {
		if now.Stage != control.Ended { // a move in doubt goes on after its report
			now.Stage = stage
		}
	})
}
