package source

import (
	"context"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// countFrames returns the drops and waits at both of the VM's ports since the move began. It
// returns nil if the move never began, or if it is not known whether any frame was dropped.
func (m *Outbound) countFrames(outcome trace.Outcome) *fleet.Frames {
	if m.frames == nil {
		return nil
	}
	frames := m.frames.EndNow()
	if outcome == trace.Moved {
		there, counted := m.peer.awaitFrames(m.ctx)
		if !counted && frames.Dropped == 0 {
			return nil
		}
		frames = frames.Plus(there)
	}
	if frames.Dropped > 0 {
		m.log.Warn("the VM's port was full during its move, and dropped frames", "dropped", frames.Dropped, "longest_wait", frames.LongestWait)
	}
	return &frames
}

// awaitFrames returns the figures of the destination's port, if the destination gives them.
func (p *peer) awaitFrames(ctx context.Context) (frames fleet.Frames, counted bool) {
	if p.countsFramesOn == nil {
		return frames, false
	}
	select {
	case frames, counted = <-p.countsFramesOn.Frames:
	case <-time.After(framesTimeout):
	case <-ctx.Done():
	}
	return frames, counted
}
