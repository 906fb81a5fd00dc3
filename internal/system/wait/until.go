package wait

import (
	"cmp"
	"context"
	"sync"
	"time"
)

// Until polls at first every firstPoll, and then a little less often each time,
// down to every lastPoll. Both are guesses.
const firstPoll, lastPoll = 5 * time.Millisecond, 50 * time.Millisecond

// Until calls check until that returns nil. If ctx ends first, Until returns the
// last error that check gave while there was still time.
func Until(ctx context.Context, check func() error) (last error) {
	for pause := firstPoll; ; pause = min(pause*5/4, lastPoll) {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || last == nil {
			last = err
		}
		if !For(ctx, pause) {
			return last
		}
	}
}

// Each calls f for all the items at once, and waits for every call. It returns the
// error of the first item that had one.
func Each[T any](items []T, f func(T) error) error {
	errs := make([]error, len(items))
	var all sync.WaitGroup
	for i, item := range items {
		all.Go(func() { errs[i] = f(item) })
	}
	all.Wait()
	return cmp.Or(errs...)
}

// Do is Each for calls that cannot fail.
func Do[T any](items []T, f func(T)) {
	var all sync.WaitGroup
	for _, item := range items {
		all.Go(func() { f(item) })
	}
	all.Wait()
}
