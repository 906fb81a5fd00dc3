package pages

import "sync/atomic"

// An activity tells a sender that has little to send from one whose path carries little.
type activity struct {
	hasRead atomic.Bool
	waiting atomic.Int32
}

func (a *activity) noteRead() {
	if !a.hasRead.Load() { // or the channels would fight over its cache line
		a.hasRead.Store(true)
	}
}

func (a *activity) awaitPath() (done func()) {
	a.waiting.Add(1)
	return func() { a.waiting.Add(-1) }
}

// IsComparing reports whether pages have been read or compared since its last call, and none is now waiting
// for the path. The sender's rate then says nothing of that path. It may be called at any time.
func (s *Sender) IsComparing() bool {
	return s.activity.hasRead.Swap(false) && s.activity.waiting.Load() == 0
}
