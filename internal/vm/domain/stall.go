package domain

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file keeps QEMU from pausing a guest while its storage is stalled. QEMU flushes its disks and changes their
// locks in the pause, and hears nobody meanwhile. It cannot get that far while nobody reads its stream.

// A heldStream is QEMU's stream, which is not read while the storage keeps a question waiting.
type heldStream struct {
	net.Conn
	copying    context.Context // once that has ended, nothing is held
	tryStorage func() error
	noteHeld   func(bool)
	starved    *atomic.Pointer[time.Time] // see Sending.StarvedSince

	first sync.Once
	held  sync.Mutex
}

func (s *heldStream) Read(into []byte) (int, error) {
	s.first.Do(func() {
		s.await(s.ask())
		go s.watchStorage()
	})
	s.held.Lock()
	conn := s.Conn
	s.held.Unlock()
	s.starved.Store(new(time.Now()))
	n, err := conn.Read(into)
	if n > 0 {
		s.starved.Store(nil)
	}
	return n, err
}

// StarvedSince returns when the latest read of QEMU's stream began, or nil if that has brought something. QEMU
// falls silent only once it has stopped its guest, and waits for libvirt or for its storage.
func (s *Sending) StarvedSince() *time.Time { return s.starved.Load() }

func (s *heldStream) watchStorage() {
	for wait.For(s.copying, diskCheckInterval) {
		answer := s.ask()
		select {
		case <-answer:
		case <-time.After(stalledAfter):
			s.await(answer)
		}
	}
}

// ask returns a channel that is closed when the storage has answered.
func (s *heldStream) ask() <-chan struct{} {
	answer := make(chan struct{})
	go func() {
		defer close(answer)
		_ = s.tryStorage() // an error is an answer too
	}()
	return answer
}

func (s *heldStream) await(answer <-chan struct{}) {
	s.held.Lock()
	defer s.held.Unlock()
	s.noteHeld(true)
	defer s.noteHeld(false)
	select {
	case <-answer:
	case <-s.copying.Done():
	}
}
