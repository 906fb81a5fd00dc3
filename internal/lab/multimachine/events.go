package multimachine

import (
	"context"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// An EventBatch is what some agents have reported, in order.
type EventBatch struct {
	From   int // the part that passes it on
	Events []trace.Event
}

// QueueEvents passes events on to the peer, without waiting for it.
func (p *Peer) QueueEvents(events []trace.Event) {
	for _, e := range events {
		p.events <- e
	}
}

// SendEvents gives the queued events to the Notify method of the peer's service,
// until ctx ends or a call fails.
func (p *Peer) SendEvents(ctx context.Context, from int, fail func(error)) {
	for {
		select {
		case <-ctx.Done():
			return
		case e := <-p.events:
			batch := EventBatch{from, []trace.Event{e}}
			for range len(p.events) {
				batch.Events = append(batch.Events, <-p.events)
			}
			if err := p.Call("Notify", batch, nil); err != nil {
				fail(err)
				return
			}
		}
	}
}
