// Package pace holds what a move sends to the rate that it has been granted.
package pace

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Pacer is a token bucket whose waiters notice a new rate at once. With
// x/time/rate each sleeps out the wait that it was first given, so a move that
// is promoted from a trickle to the whole link would leave it idle meanwhile.
// Its zero value holds nothing back.
type Pacer struct {
	turn sync.Mutex // held while waiting, or every channel would wake for each batch

	mu      sync.Mutex
	rate    fleet.Rate
	credit  fleet.Bytes // below zero, senders wait
	at      time.Time
	changed wait.News
}

// Set changes the rate. Zero means no limit.
func (p *Pacer) Set(rate fleet.Rate) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if rate == p.rate {
		return
	}
	p.refill()
	p.rate = rate
	p.changed.Tell()
}

// Rate is the one that was last set.
func (p *Pacer) Rate() fleet.Rate {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rate
}

func (p *Pacer) refill() {
	now := time.Now()
	p.credit = min(p.credit+p.rate.In(min(now.Sub(p.at), time.Hour)), p.rate.In(maxCredit))
	p.at = now
}

// Wait returns when so many bytes may be sent.
func (p *Pacer) Wait(ctx context.Context, bytes int) error {
	if bytes <= unpacedBytes {
		return ctx.Err()
	}
	p.turn.Lock()
	defer p.turn.Unlock()
	for ctx.Err() == nil {
		p.mu.Lock()
		p.refill()
		if p.rate == 0 || p.credit >= 0 {
			if p.rate > 0 {
				p.credit -= fleet.Bytes(bytes)
			}
			p.mu.Unlock()
			return nil
		}
		owed, changed := p.rate.Time(-p.credit), p.changed.Next()
		p.mu.Unlock()
		select {
		case <-time.After(owed):
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
