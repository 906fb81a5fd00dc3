package pace

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestSendersShareTheRateAndFollowItsChanges(t *testing.T) {
	for _, test := range []struct {
		later fleet.Rate
		want  time.Duration
	}{{1000, 39 * time.Second}, {2000, 24 * time.Second}, {500, 69 * time.Second}, {0, 9 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			var p Pacer
			p.Set(1000)
			time.AfterFunc(9*time.Second, func() { p.Set(test.later) })
			began := time.Now()
			var sending sync.WaitGroup
			for range 4 {
				sending.Go(func() {
					for range 10 {
						must.Work(p.Wait(t.Context(), 1000))
					}
				})
			}
			if sending.Wait(); (time.Since(began) - test.want).Abs() > 10*time.Millisecond {
				t.Errorf("with a later rate of %v the last batch left after %v, want %v", test.later, time.Since(began), test.want)
			}
		})
	}
}

func TestAWaitThatIsGivenUpCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pacer
		p.Set(1000)
		began := time.Now()
		must.Do(t, p.Wait(t.Context(), 1000))
		soon, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		if p.Wait(soon, 50_000) == nil {
			t.Error("the second batch did not wait")
		}
		if must.Do(t, p.Wait(t.Context(), 1000)); time.Since(began) != time.Second {
			t.Errorf("the third batch left after %v", time.Since(began))
		}
	})
}
