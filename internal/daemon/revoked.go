package daemon

import (
	"context"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// keepRevocations writes each revocation that the node hears of to its disk, until ctx ends.
// news must have been taken from the identity before anybody could tell it of one.
func (n *Node) keepRevocations(ctx context.Context, news <-chan struct{}) {
	for {
		select {
		case <-news:
		case <-ctx.Done():
			if !isClosed(news) {
				return
			}
		}
		news = n.Identity.NextRevocation()
		for rests := (wait.Backoff{First: time.Second, Last: time.Minute}); ; {
			err := n.Identity.SaveRevocations(n.Certs)
			if err == nil {
				break
			}
			n.Log.Error("a restart would make this daemon forget a revocation; give it room to write", "error", err)
			if !wait.For(ctx, rests.Next()) {
				return
			}
		}
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// Wait returns once the context of Start has ended, and the node has written the last revocations that it heard of.
func (n *Node) Wait() { n.writers.Wait() }
