package localvm

import (
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A restorer sweeps a running VM's memory, so that the VM pays nothing for a move or a profile
// that is over: the memory is no longer registered for tracking, and is back on huge pages.
// Only the copy's goroutine uses it, a piece at a time, and so never during a move.
type restorer struct {
	region memory.Region
	timer  *time.Timer
	next   int          // the page at which the sweep goes on
	rest   wait.Backoff // between sweeps
}

// newRestorer returns a restorer whose first sweep is due soon.
func newRestorer(region memory.Region) *restorer {
	return &restorer{region: region, timer: time.NewTimer(restoreAfter), rest: wait.Backoff{First: firstCollapseRest, Last: lastCollapseRest}}
}

// due says when to call step. For a nil restorer that is never.
func (r *restorer) due() <-chan time.Time {
	if r == nil {
		return nil
	}
	return r.timer.C
}

// startOver notes that something may have used the VM's write tracking.
func (r *restorer) startOver() {
	if r != nil {
		r.next = 0
		r.timer.Reset(restoreAfter)
	}
}

// step restores the next piece, except for the blocks that the sampler's tracker is watching.
func (r *restorer) step(sampler *memory.Tracker) error {
	piece := memory.Span{First: r.next, End: min(r.next+restorePiecePages, r.region.Pages())}
	if err := sampler.Restore(piece); err != nil {
		return err
	}
	r.next = piece.End % r.region.Pages()
	switch {
	case r.next > 0:
		r.timer.Reset(restorePieceEvery)
	case r.region.HugePages: // the guest may fill more blocks
		r.timer.Reset(r.rest.Next())
	}
	return nil
}
