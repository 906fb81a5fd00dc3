package destination

import (
	"context"

	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// tellOfFrames tells the source how the frames that waited through the pause have fared at this host's port.
func (m *move) tellOfFrames(link *stream.Link) {
	if link == nil { // the move was adopted, and its source has yet to call
		return
	}
	ctx, cancel := context.WithTimeout(m.ctx, catchUpTimeout)
	defer cancel()
	end := m.vm.WatchFrames()
	wait.For(ctx, redirectTime)
	link.Send(stream.Message{Frames: new(end(ctx))})
}
