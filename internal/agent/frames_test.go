package agent

import (
	"sync/atomic"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// Bug 227. Until its commit a move can be aborted, and a domain's TAP then ends with all its frames.
func TestADestinationTakesNoFrameBeforeItsCommit(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var committed atomic.Bool
	r.atEachPhase(func(e trace.Event) {
		if e.Host != "B" || committed.Load() {
			return
		}
		if r.b.portOpened.Load() {
			t.Errorf("the destination's port takes frames in the phase %s", e.Phase)
		}
		committed.Store(e.Phase == trace.Committed)
	})
	r.sendUntil("its commit", committed.Load)
	r.await("the destination's port to open", r.b.portOpened.Load)
}
