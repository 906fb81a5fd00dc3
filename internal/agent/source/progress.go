package source

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Share is what the controller lets a move take of its path.
type Share struct {
	Rate fleet.Rate // at zero the move is set up, and then waits

	// Finish lets the move go on from its cold pages to its hot ones and its pause.
	Finish bool

	// Ahead has the move copy ahead of a drain, and then keep the copy fresh. It
	// overrides Finish.
	Ahead bool
}

// Progress is how far a move has come.
type Progress struct {
	// Phase is Staging, Copying, Converging, Paused or Ended. It becomes Paused
	// only once the last pages are sent, and the move needs its path no more. If
	// the handover then runs late, it becomes Converging again.
	Phase   trace.Phase
	Waiting bool // for a larger Share
	Share   Share

	// Bursting means that the VM is in a burst of writes, which the move must wait out.
	Bursting bool

	Round      int
	Sent, Left fleet.Bytes
	Rate       fleet.Rate    // lately achieved
	Resumed    bool          // the destination has said that the VM runs there
	Report     *trace.Report // once the move has ended

	Prepared    bool        // the move has copied ahead, and its first pass is complete
	Ahead       trace.Round // what it had sent and taken when it last copied ahead
	Comparisons int         // of both hosts' whole memories, while it waited

	order Order       // with the latest deadline, path and profile
	early bool        // the move has been told to copy ahead, and its turn has not come since
	goal  fleet.Bytes // what Sent will be when no cold page is left; zero after the cold passes

	cancelled error // the reason that Cancel was given, if it has been called
}

// NewsEvery is how often the progress is measured.
func (p Progress) NewsEvery() time.Duration {
	if p.early && (p.Prepared || p.Waiting) {
		return superviseIdleEvery
	}
	return superviseEvery
}

// Progress returns the move's progress, and a channel that is closed when it changes.
func (m *Move) Progress() (Progress, <-chan struct{}) { return m.progress.read() }

// Grant changes the move's share of its path.
func (m *Move) Grant(share Share) {
	share.Finish = share.Finish && !share.Ahead
	m.progress.update(func(p *Progress) { p.Share, p.early = share, p.early || share.Ahead })
}

// Amend replaces parts of the move's order, as a drain does when it takes over a move
// that has copied ahead. It leaves each part that is given as zero.
func (m *Move) Amend(deadline time.Time, path fleet.Rate, profile precopy.Profile) {
	m.progress.update(func(p *Progress) {
		if !deadline.IsZero() && p.Report == nil {
			p.order.Deadline = deadline
			m.expiry.Reset(time.Until(deadline))
		}
		p.order.Path = cmp.Or(path, p.order.Path)
		if profile.Memory > 0 {
			p.order.Profile = profile
		}
	})
}

// progress is where a move and the controller meet: the move shows how far it has
// come, and the controller sets its share.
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

func (p *progress) order() Order {
	now, _ := p.read()
	return now.order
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

func (p *progress) enter(phase trace.Phase) {
	p.update(func(now *Progress) { now.Phase, now.Waiting = phase, false })
}
