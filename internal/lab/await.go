package lab

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// await calls check until it passes. If ctx ends first, it returns what check
// said while there was still time.
func await(ctx context.Context, check func() error) (last error) {
	for pause := 5 * time.Millisecond; ; pause = min(pause*5/4, 50*time.Millisecond) {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || last == nil {
			last = err
		}
		if !wait.For(ctx, pause) {
			return last
		}
	}
}

// each calls f for all the items at once.
func each[T any](items []T, f func(T) error) error {
	errs := make([]error, len(items))
	var all sync.WaitGroup
	for i, item := range items {
		all.Go(func() { errs[i] = f(item) })
	}
	all.Wait()
	return cmp.Or(errs...)
}
