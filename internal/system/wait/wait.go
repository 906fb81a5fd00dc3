// Package wait has helpers for goroutines that wait: sleeping until a context ends, waking a loop,
// backing off, and batching work.
package wait

import (
	"context"
	"time"
)

// For sleeps for d, or until ctx ends. It reports whether ctx is still live.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Wake wakes whoever waits on c, now or later, and never blocks. The channel
// must hold one token, so that many wakings count as one and none is lost.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// News wakes everybody who waits for something to change. Its zero value is ready,
// and the lock that guards that thing must guard it too.
type News struct{ next chan struct{} }

// Next is closed by the next Tell.
func (n *News) Next() <-chan struct{} {
	if n.next == nil {
		n.next = make(chan struct{})
	}
	return n.next
}

// Tell says that it has changed.
func (n *News) Tell() {
	if n.next != nil {
		close(n.next)
		n.next = nil
	}
}

// Awake is For, for a limit on another process. It counts the time in slices, so that a freeze of
// the whole host uses up only one of them, and is not held against that process.
func Awake(ctx context.Context, d time.Duration) bool {
	const slices = 10
	for range slices {
		For(ctx, d/slices)
	}
	return ctx.Err() == nil
}
