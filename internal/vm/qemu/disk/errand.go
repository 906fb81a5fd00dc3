package disk

import (
	"fmt"
	"time"
)

// An errand is work at the storage. It cannot be interrupted, and may never end, so it has
// a goroutine of its own. The keeper's goroutine, which minds the gate, only asks after it.
type errand struct {
	began time.Time
	done  chan struct{} // closed once the fields below are set
	ended time.Time
	err   error
}

func startErrand(work func() error) *errand {
	e := &errand{began: time.Now(), done: make(chan struct{})}
	go func() {
		defer close(e.done)
		e.err = work()
		e.ended = time.Now()
	}()
	return e
}

// runErrand gives up on the storage of a path after StallLimit.
func runErrand(path string, work func() error) error {
	e := startErrand(work)
	if !e.await(StallLimit) {
		return Busy{Path: path, For: time.Since(e.began)}
	}
	return e.err
}

// AwaitStorage is for work on a guest's other files, whose storage can stall as its disk's can. It gives up with Busy.
func AwaitStorage(path string, work func() error) error { return runErrand(path, work) }

// await reports whether the errand ends within limit.
func (e *errand) await(limit time.Duration) bool {
	timeout := time.NewTimer(limit)
	defer timeout.Stop()
	select {
	case <-e.done:
		return true
	case <-timeout.C:
		return e.hasEnded()
	}
}

func (e *errand) hasEnded() bool {
	select {
	case <-e.done:
		return true
	default:
		return false
	}
}

// poll starts work unless *running is doing it already, and waits a moment for its outcome.
// Until that comes, it returns a Busy error. An outcome that nobody came for is out of date.
func (d *Disk) poll(running **errand, work func() error) error {
	if e := *running; e == nil || e.hasEnded() && time.Since(e.ended) > outcomeLifetime {
		*running = startErrand(work)
	}
	e := *running
	if !e.await(PollTime) {
		return Busy{Path: d.path, For: time.Since(e.began)}
	}
	*running = nil
	return e.err
}

// Busy means that the storage has yet to answer. The caller may ask again.
type Busy struct {
	Path string
	For  time.Duration // since it last answered
}

func (b Busy) Error() string {
	return fmt.Sprintf("the storage of the disk %s has not answered for %v; the guest was not paused", b.Path, b.For.Round(time.Millisecond))
}
