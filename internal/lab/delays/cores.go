package delays

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/system/cores"
)

// WatchCores reports when any core has stood still, until ctx ends. It keeps a thread on each core
// that only sleeps, and notes when that thread wakes late. Cores that stall together count once.
//
// It sees less than Watch, which also counts how long the lab's threads wait for each other.
func WatchCores(ctx context.Context, found func(record.Delay)) {
	var mu sync.Mutex
	var countedUntil time.Time
	note := func(from, to time.Time) {
		mu.Lock()
		defer mu.Unlock()
		if from.Before(countedUntil) {
			from = countedUntil
		}
		if to.After(from) {
			countedUntil = to
			found(record.Delay{Start: from, End: to, Waited: map[string]time.Duration{record.TheLab: to.Sub(from)}})
		}
	}
	var sleepers sync.WaitGroup
	for _, core := range cores.Of(0) {
		sleepers.Go(func() { sleepOn(ctx, core, note) })
	}
	sleepers.Wait()
}

func sleepOn(ctx context.Context, core int, late func(due, woke time.Time)) {
	runtime.LockOSThread() // for good, so that the pinned thread ends with the goroutine
	cores.Pin(0, []int{core})
	nap := unix.NsecToTimespec(napLength.Nanoseconds())
	for woke := time.Now(); ctx.Err() == nil; {
		due := woke.Add(napLength)
		_ = unix.Nanosleep(&nap, nil) // a signal only makes it wake early
		if woke = time.Now(); woke.Sub(due) >= shortestStall {
			late(due, woke)
		}
	}
}
