package domain

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// An endlessStream counts how often it is read.
type endlessStream struct {
	net.Conn
	reads atomic.Int64
}

func (s *endlessStream) Read([]byte) (int, error) {
	s.reads.Add(1)
	return 1, nil
}

func TestTheStreamWaitsForStalledStorageUntilThePause(t *testing.T) {
	qemu, answers := new(endlessStream), make(chan error)
	copying, pause := context.WithCancel(t.Context())
	defer pause()
	defer close(answers)
	stream := &heldStream{Conn: qemu, copying: copying, tryStorage: func() error { return <-answers }, noteHeld: func(bool) {}, starved: new(atomic.Pointer[time.Time])}
	go func() {
		for t.Context().Err() == nil {
			stream.Read(nil)
			time.Sleep(time.Millisecond)
		}
	}()
	await := func(what string, flows bool) {
		for until := time.Now().Add(time.Minute); ; {
			before := qemu.reads.Load()
			if time.Sleep(100 * time.Millisecond); flows == (qemu.reads.Load() > before+1) {
				return
			}
			if time.Now().After(until) {
				t.Fatal("it is not so that", what)
			}
		}
	}
	if time.Sleep(100 * time.Millisecond); qemu.reads.Load() > 0 {
		t.Fatal("the stream was read before the storage had answered once")
	}
	answers <- errors.New("an error is an answer too")
	for qemu.reads.Load() == 0 {
		select {
		case answers <- nil:
		case <-time.After(time.Millisecond):
		}
	}
	await("the stream waits for storage that has stalled", false)
	pause()
	await("the stream flows once the guest is paused", true)
}

// The test plays both keepers.
func TestTheNextKeeperMayAskQEMUBeforeTheAgentCutsTheStream(t *testing.T) {
	dir := must.Get(os.MkdirTemp("", "keeper")) // the path of a socket must be short
	defer os.RemoveAll(dir)
	c := &Copy{ctx: t.Context(), files: files(filepath.Join(dir, "db"))}
	listener := must.Get(ipc.Listen(c.files.socket()))
	s := &Sending{ctx: t.Context(), copy: c, keeper: must.Get(c.dial()), endCopying: func() {}}
	defer s.Close()
	must.Get(ipc.Accept(listener)).Close()
	asked := make(chan op, 1)
	go func() {
		var q request
		if next, err := ipc.Accept(listener); err == nil {
			defer next.Close()
			next.Receive(&q)
			next.Send(reply{})
		}
		asked <- q.Op
	}()
	if _, err := s.Next(); !errors.Is(err, errKeeperDied) {
		t.Fatal(err)
	}
	select {
	case got := <-asked:
		if got != opAwaitAsked {
			t.Errorf("the agent asks for %q", got)
		}
	case <-time.After(time.Minute):
		t.Error("the agent has not waited for the next keeper")
	}
}
