package lab

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Share is an order to one piece of an uplink that is on several machines.
type Share struct {
	topology.Direction
	topology.Ceilings
}

// shareUplinks caps each such uplink as a whole, until ctx ends. Its packets go
// straight from machine to machine; only the counters come here.
func (l *lab) shareUplinks(ctx context.Context) {
	for i := range l.net.Splits() {
		go func() {
			if err := l.arbitrate(ctx, i); err != nil {
				l.fail(err)
			}
		}()
	}
}

func (l *lab) arbitrate(ctx context.Context, index int) error {
	var arbiter topology.Arbiter
	for last := time.Now(); wait.For(ctx, topology.ShareEvery); {
		split := l.net.Splits()[index] // a fault may have changed its rate
		elapsed := time.Since(last)
		last = last.Add(elapsed)
		pieces, err := l.readPieces(split)
		if err != nil {
			return err
		}
		share := Share{split.Direction, arbiter.Decide(split.Rate, elapsed, pieces)}
		err = each(split.Parts, func(part int) error {
			if part == l.Part {
				return l.net.Hold(share.Direction, share.Ceilings)
			}
			return l.peers[part-1].Call("HoldUplink", share, nil)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *lab) readPieces(split topology.Split) ([]topology.Usage, error) {
	pieces := make([]topology.Usage, len(split.Parts))
	return pieces, each(split.Parts, func(part int) (err error) {
		piece := &pieces[slices.Index(split.Parts, part)]
		if part == l.Part {
			*piece, err = l.net.Used(split.Direction)
			return err
		}
		return l.peers[part-1].Call("ReadUplink", split.Direction, piece)
	})
}
