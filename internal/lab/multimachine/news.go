package multimachine

import (
	"context"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// maxNews holds every event of a rack's drain, about ten for each of 1,200
// moves. A peer that is further behind than that holds up the sender.
const maxNews = 16384

// News is what some agents have reported, in order.
type News struct {
	From   int // the part that passes it on
	Events []trace.Event
}

// Tell passes e on to the peer, without waiting for it.
func (p *Peer) Tell(e trace.Event) { p.news <- e }

// Relay gives all that the peer is told to its service's Hear method, until ctx
// ends or a call fails.
func (p *Peer) Relay(ctx context.Context, from int) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case e := <-p.news:
			news := News{from, []trace.Event{e}}
			for range len(p.news) {
				news.Events = append(news.Events, <-p.news)
			}
			if err := p.Call("Hear", news, nil); err != nil {
				return err
			}
		}
	}
}
