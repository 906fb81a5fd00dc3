package source

import (
	"context"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// A ModelledVM is a copy on a lab's modelled host. The ordinary copier moves it, through a
// PageSender that only counts bytes.
type ModelledVM interface {
	pausableVM
	allocator
	NewSender(to string, channel *stream.Conn) (PageSender, DirtyCounter)

	// Reread takes as long as a check of the whole memory would.
	Reread(context.Context) error
}

var modelledEngine = engine{
	channels:    func(fleet.Bytes, fleet.Rate) int { return 1 },
	start:       (*Outbound).newModelledCopier,
	checkMemory: (*Outbound).checkModelledMemory,
}

func (m *Outbound) newModelledCopier(conns []*stream.Conn) (transfer, error) {
	vm := m.vm.Modelled().(ModelledVM)
	sender, tracker := vm.NewSender(m.move.To, conns[0])
	c := m.copierOf(vm, vm, tracker, sender, conns)
	c.endTracking = func() {}
	return c, nil
}

// checkModelledMemory always passes, so that the controller does what it would after a real move.
func (m *Outbound) checkModelledMemory(ctx context.Context, sent uint64) (digest uint64, err error) {
	if err = m.vm.Modelled().(ModelledVM).Reread(ctx); err != nil {
		return 0, err
	}
	m.reached(trace.Event{Phase: trace.Checked, Digest: sent})
	return sent, nil
}
