package source

import (
	"context"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// countFrames returns how the VM's frames have fared at both of its ports since the move began, or nil
// if the move never began.
func (m *Outbound) countFrames(outcome trace.Outcome) *fleet.Frames {
	if m.frames == nil {
		return nil
	}
	frames := m.frames.EndNow()
	if outcome == trace.Moved {
		frames = frames.Plus(m.peer.awaitFrames(m.ctx))
	}
	if frames.Dropped > 0 {
		m.log.Warn("the VM's port was full during its move, and dropped frames", "dropped", frames.Dropped, "longest_wait", frames.LongestWait)
	}
	return &frames
}

// awaitFrames returns the figures of the destination's port, or zeros if the destination does not give them.
func (p *peer) awaitFrames(ctx context.Context) fleet.Frames {
	if p.countsFramesOn == nil {
		return fleet.Frames{}
	}
	select {
	case frames := <-p.countsFramesOn.Frames:
		return frames
	case <-time.After(framesTimeout):
	case <-ctx.Done():
	}
	return fleet.Frames{}
}
