package wait

import (
	"context"
	"sync"
)

// A Batcher processes items in batches. Items that are added while one batch runs form the next
// batch. It is safe for concurrent use.
type Batcher[T any] struct {
	ctx  context.Context
	work func([]T) error
	wake chan struct{}

	mu    sync.Mutex
	items []T
	next  *Batch // nil while there are no items
}

// A Batch is one call of a Batcher's work function.
type Batch struct {
	batcher context.Context
	done    chan struct{}
	err     error
}

// NewBatcher returns a Batcher whose Run calls work, one batch at a time, until ctx ends.
func NewBatcher[T any](ctx context.Context, work func([]T) error) *Batcher[T] {
	return &Batcher[T]{ctx: ctx, work: work, wake: make(chan struct{}, 1)}
}

// Add adds an item to the next batch, and returns that batch.
func (b *Batcher[T]) Add(item T) *Batch {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = &Batch{batcher: b.ctx, done: make(chan struct{})}
		Wake(b.wake)
	}
	b.items = append(b.items, item)
	return b.next
}

// Run processes batches until the Batcher's context ends.
func (b *Batcher[T]) Run() {
	for {
		select {
		case <-b.wake:
		case <-b.ctx.Done():
			return
		}
		b.mu.Lock()
		batch, items := b.next, b.items
		b.next, b.items = nil, nil
		b.mu.Unlock()
		batch.err = b.work(items)
		close(batch.done)
	}
}

// Wait returns the work's error. It gives up if ctx or the Batcher's context ends first.
func (b *Batch) Wait(ctx context.Context) error {
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		return ctx.Err()
	case <-b.batcher.Done():
		return b.batcher.Err()
	}
}
