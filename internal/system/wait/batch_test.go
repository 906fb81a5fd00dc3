package wait

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestItemsThatComeDuringOneBatchShareTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		b := NewBatcher(ctx, func(items []int) error {
			time.Sleep(time.Second)
			return errors.New(fmt.Sprint(items))
		})
		go b.Run()
		first := b.Add(1)
		synctest.Wait()
		second, third := b.Add(2), b.Add(3)
		if got := fmt.Sprint(first.Wait(ctx), second.Wait(ctx), third.Wait(ctx)); got != "[1] [2 3] [2 3]" {
			t.Errorf("the batches were %s", got)
		}
		stop()
		synctest.Wait()
		if err := b.Add(4).Wait(t.Context()); !errors.Is(err, context.Canceled) {
			t.Errorf("a batch that nobody will do ended with %v", err)
		}
	})
}
