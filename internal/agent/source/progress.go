package source

import (
	"sync"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Share is what the controller lets a move take of its path.
type Share struct {
	Rate fleet.Rate // at zero the move is set up, and then waits

	// Finish lets the move go on from its cold pages to its hot ones and its pause.
	Finish bool
}

// Progress is how far a move has come.
type Progress struct {
	// Phase is Staging, Copying, Converging, Paused or Ended. It becomes Paused
	// only once the last pages are sent, and the move needs its path no more.
	Phase   trace.Phase
	Waiting bool // for a larger Share
	Share   Share

	Round      int
	Sent, Left fleet.Bytes
	Rate       fleet.Rate    // lately achieved
	Resumed    bool          // the destination has said that the VM runs there
	Report     *trace.Report // once the move has ended
}

// Progress returns the move's progress, and a channel that is closed when it changes.
func (m *Move) Progress() (Progress, <-chan struct{}) { return m.progress.read() }

// Grant changes the move's share of its path.
func (m *Move) Grant(share Share) { m.progress.update(func(p *Progress) { p.Share = share }) }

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

func (p *progress) update(edit func(*Progress)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit(&p.now)
	p.changed.Tell()
}

func (p *progress) enter(phase trace.Phase) {
	p.update(func(now *Progress) { now.Phase, now.Waiting = phase, false })
}
