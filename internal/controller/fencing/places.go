package fencing

import (
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Purpose is why a caller holds some places.
type Purpose bool

// The two purposes exclude each other.
const (
	ToFence  Purpose = true
	ToReopen Purpose = false
)

// Places keeps the fences of a host or rack apart from its reopenings. Its zero value is ready, and
// it is safe for concurrent use.
type Places struct {
	mu       sync.Mutex
	holders  map[use]int
	released wait.News
}

type use struct {
	place   string
	purpose Purpose
}

// Hold waits until nobody holds any of the places for the other purpose, and holds them all until
// release is called. It holds none while it waits, so a BMC that hangs delays only its own places.
func (p *Places) Hold(ctx context.Context, purpose Purpose, places []string) (release func(), err error) {
	isContested := func(place string) bool { return p.holders[use{place, !purpose}] > 0 }
	p.mu.Lock()
	for slices.ContainsFunc(places, isContested) {
		released := p.released.Next()
		p.mu.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		p.mu.Lock()
	}
	defer p.mu.Unlock()
	p.count(purpose, places, 1)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.count(purpose, places, -1)
		p.released.Tell()
	}, nil
}

func (p *Places) count(purpose Purpose, places []string, change int) {
	if p.holders == nil {
		p.holders = map[use]int{}
	}
	for _, place := range places {
		held := use{place, purpose}
		if p.holders[held] += change; p.holders[held] == 0 {
			delete(p.holders, held)
		}
	}
}
