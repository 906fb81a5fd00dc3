package disk

import (
	"slices"
	"sync"
	"time"
)

// In QEMU's NBD client, one request at a time holds a mutex while it waits for the next reply. A
// request that has had its reply needs that mutex once more, so it can be kept waiting until
// another reply comes. If the other requests are stuck at the storage, none does.
//
// So when a reply has been the last for a while, and other requests are open, the server sends a part
// of a reply that says nothing. Each such part has the mutex passed on, to the next request in line.
// See journal/bugs/bug-79-an-answer-that-waits.md.

// A nudger knows when that is due.
type nudger struct {
	mu      sync.Mutex // taken after the server's replying, and never held while writing
	open    []*request
	replied time.Time   // zero unless a reply has been sent since the last nudge
	timer   *time.Timer // nil unless nudge is going to be called
}

func (s *server) noteRequest(q *request) {
	n := &s.nudger
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open = append(n.open, q)
	s.planNudge()
}

// noteReply is called before anything else can be sent.
func (s *server) noteReply(q *request) {
	n := &s.nudger
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open = slices.DeleteFunc(n.open, func(other *request) bool { return other == q })
	n.replied = time.Now()
	s.planNudge()
}

// planNudge is for a caller that has the nudger's mutex.
func (s *server) planNudge() {
	if n := &s.nudger; s.structured && n.timer == nil && len(n.open) > 0 && !n.replied.IsZero() {
		n.timer = time.AfterFunc(nudgeAfter, s.nudge)
	}
}

func (s *server) nudge() {
	s.replying.Lock() // so the request stays open, and its cookie its own
	defer s.replying.Unlock()
	if q := s.dueNudge(); q != nil {
		_, _ = s.socket.Write(slices.Repeat(emptyChunk(q), workers)) // the request's own reply will meet any error
	}
}

// dueNudge returns an open request if it is time for a nudge.
func (s *server) dueNudge() *request {
	n := &s.nudger
	n.mu.Lock()
	defer n.mu.Unlock()
	n.timer = nil
	if len(n.open) == 0 || time.Since(n.replied) < nudgeAfter {
		s.planNudge()
		return nil
	}
	n.replied = time.Time{}
	return n.open[0]
}

// emptyChunk is a part of a reply that QEMU accepts, and that changes no outcome. For a read it
// says that the first byte is zero, which the last part then overwrites, unless the read fails.
func emptyChunk(q *request) []byte {
	if q.write || len(q.data) == 0 {
		return appendChunk(nil, q, 0, chunkHole, 0)
	}
	return be.AppendUint32(be.AppendUint64(appendChunk(nil, q, 0, chunkHole, 12), uint64(q.offset)), 1)
}
