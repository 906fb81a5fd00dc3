package destination

import (
	"context"

	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// openPort gives the frames that the source is about to redirect somewhere to wait until the resume.
// No source redirects before the commit. A port that opened sooner could only catch frames that were
// delayed from the VM's last stay here, and would lose them if the move were aborted.
func (m *move) openPort() {
	var err error
	if m.sourceAddr.IsValid() {
		err = m.vm.Port().Expect(m.sourceAddr)
	} else {
		err = m.vm.Port().Deliver()
	}
	if err != nil {
		m.log.Error("cannot hold the frames that the source redirects", "error", err)
	}
}

// tellOfFrames tells the source how the frames that waited through the pause have fared at this host's port.
func (m *move) tellOfFrames(link *stream.Link) {
	if link == nil { // the move was adopted, and its source has yet to call
		return
	}
	ctx, cancel := context.WithTimeout(m.ctx, catchUpTimeout)
	defer cancel()
	end := m.vm.WatchFrames()
	wait.For(ctx, redirectTime)
	figures := stream.Message{Frames: new(end(ctx))}
	if m.cpu != nil {
		figures.CPU = m.cpu.Spent()
	}
	link.Send(figures)
}
