package ledger

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

const (
	probeEvery = 2 * time.Second

	// probeTimeout outlasts an election in the store.
	probeTimeout = 10 * time.Second
)

// Monitor reads from the store again and again, until ctx ends. The check fails while the last read
// has had no answer. A mirror could not tell: it hears nothing from a quiet store either.
func (c *Client) Monitor(ctx context.Context) (check func() error) {
	var (
		mu   sync.Mutex
		last error
	)
	go func() {
		for ok := true; ok; {
			probe, cancel := context.WithTimeout(ctx, probeTimeout)
			_, err := c.Incarnation(probe)
			cancel()
			mu.Lock()
			last = err
			mu.Unlock()
			if err != nil {
				ok = wait.For(ctx, lastRetry)
			} else {
				ok = wait.For(ctx, probeEvery)
			}
		}
	}()
	return func() error {
		mu.Lock()
		defer mu.Unlock()
		if last != nil {
			return fmt.Errorf("%w; run `ferry store status` on a member, and check this machine's path to the store", last)
		}
		return nil
	}
}
