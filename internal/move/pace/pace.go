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
	mu      sync.Mutex
	rate    fleet.Rate
	asked   fleet.Bytes // by all the calls of Wait so far
	earned  fleet.Bytes // up to the time at; a call waits until this covers all the calls before it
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
	p.earned = min(p.earned+p.rate.In(min(now.Sub(p.at), time.Hour)), p.asked+p.rate.In(maxCredit))
	if p.rate == 0 {
		p.earned = p.asked
	}
	p.at = now
}

// Wait returns when so many bytes may be sent.
func (p *Pacer) Wait(ctx context.Context, bytes int) error {
	if bytes <= unpacedBytes {
		return ctx.Err()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refill()
	before := p.asked
	p.asked += fleet.Bytes(bytes)
	for ctx.Err() == nil {
		if p.earned >= before {
			return nil
		}
		owed, changed := p.rate.Time(before-p.earned), p.changed.Next()
		p.mu.Unlock()
		select {
		case <-time.After(owed):
		case <-changed:
		case <-ctx.Done():
		}
		p.mu.Lock()
		p.refill()
	}
	p.earned += fleet.Bytes(bytes)
	return ctx.Err()
}
