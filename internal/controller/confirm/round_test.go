package confirm

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestChecksShareRoundsThatBeganAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			rs     rounds
			clock  atomic.Int64 // counts the checks that have come
			played atomic.Int64
			checks sync.WaitGroup
		)
		play := func(ctx context.Context, r *round) {
			played.Add(1)
			seen := int(clock.Load())
			select {
			case <-time.After(time.Second):
				r.asked = seen
			case <-ctx.Done():
			}
		}
		for i := range 100 {
			time.Sleep(30 * time.Millisecond)
			came := int(clock.Add(1))
			checks.Go(func() {
				patience, isImpatient := time.Hour, i%7 == 0
				if isImpatient {
					patience = 500 * time.Millisecond
				}
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				if r, err := rs.next(ctx, play); (err != nil) != isImpatient || err == nil && r.asked < came {
					t.Errorf("check %d has got the round %+v, and the error %v", came, r, err)
				}
			})
		}
		if checks.Wait(); played.Load() > 25 {
			t.Errorf("100 checks have played %d rounds", played.Load())
		}
	})
}
