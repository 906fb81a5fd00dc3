package redirect

import (
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/vm/domain/tap"
)

// A queue holds one port's frames between the connection and the guest. It never makes the connection
// wait, since one port that the guest does not read would then hold up all the others.
type queue struct {
	frames chan tap.Frame
	bytes  atomic.Int64
}

func newQueue() *queue { return &queue{frames: make(chan tap.Frame, maxUndelivered)} }

// offer reports false if the queue is full. It is for one goroutine.
func (q *queue) offer(frame tap.Frame) bool {
	if len(q.frames) == cap(q.frames) || q.bytes.Load() >= maxUnsent {
		return false
	}
	q.bytes.Add(int64(len(frame)))
	q.frames <- frame
	return true
}

// takeWith returns a frame that has just been received from the queue, and some that wait behind it.
func (q *queue) takeWith(first tap.Frame) []tap.Frame {
	batch := []tap.Frame{first}
	for len(q.frames) > 0 && len(batch) < maxBatch {
		batch = append(batch, <-q.frames)
	}
	for _, frame := range batch {
		q.bytes.Add(-int64(len(frame)))
	}
	return batch
}
