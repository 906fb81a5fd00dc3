package qemu

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// The driver is tested against the real QEMU in package keeper.

func newTestRelay(t *testing.T) (r *relay, wire int) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	must.Do(t, err)
	r, err = newRelay(ends[0], nil)
	must.Do(t, err)
	go r.run()
	return r, ends[1]
}

func TestFramesThatTheGuestHadNotTakenFollowIt(t *testing.T) {
	source, wire := newTestRelay(t)
	must.Do(t, source.start(func() error { return nil }))
	sent := 0
	for full := false; !full; sent++ { // until QEMU's socket is full
		_, err := unix.Write(wire, fmt.Appendf(nil, "%01000d", sent))
		must.Do(t, err)
		for taken := false; !taken; time.Sleep(10 * time.Microsecond) {
			source.mu.Lock()
			taken, full = !ipc.Await(source.tap, time.Now()), len(source.held) > 0
			source.mu.Unlock()
		}
	}
	nothing := func() error { return nil }
	must.Do(t, source.stop(nothing, nothing))
	if ipc.Await(source.theirs, time.Now()) {
		t.Error("a frame is left for the stopped QEMU to take")
	}

	destination, wire := newTestRelay(t)
	state := bytes.NewBuffer(append(appendFrames(nil, source.held), "QEVM"...))
	var err error
	destination.held, err = readFrames(state)
	if err != nil || state.String() != "QEVM" {
		t.Fatalf("left %q for QEMU, %v", state, err)
	}
	unix.Write(wire, fmt.Appendf(nil, "%01000d", sent))
	must.Do(t, destination.start(func() error { return nil }))
	frame := make([]byte, 1000)
	for i := 0; i <= sent; i++ {
		ipc.Await(destination.theirs, time.Now().Add(20*time.Second))
		unix.Read(destination.theirs, frame)
		if string(frame) != fmt.Sprintf("%01000d", i) {
			t.Fatalf("frame %d of %d came as %s", i, sent, bytes.TrimLeft(frame, "0"))
		}
	}
}

// This QEMU has given its guest a frame. It then looks at its socket only after it
// has answered a command, and once stopped it takes one frame and no more.
func TestASlowQEMUIsNotGivenItsLastFrameAgain(t *testing.T) {
	r, _ := newTestRelay(t)
	take := func() error {
		unix.Read(r.theirs, make([]byte, maxFrame))
		return nil
	}
	r.mu.Lock()
	r.send([]byte("received"))
	r.mu.Unlock()
	take()

	stopped := false
	halt := func() error { stopped = true; return take() }
	settle := func() error {
		if stopped {
			return nil
		}
		return take()
	}
	if err := r.stop(halt, settle); err != nil || len(r.held) > 0 {
		t.Errorf("%q would go with the guest, %v", r.held, err)
	}
}

func FuzzReadFrames(f *testing.F) {
	f.Add(appendFrames(nil, [][]byte{{1}, {2, 3}}))
	f.Add([]byte{0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, state []byte) {
		if frames, err := readFrames(bytes.NewReader(state)); err == nil && !bytes.HasPrefix(state, appendFrames(nil, frames)) {
			t.Errorf("read %x from %x", frames, state)
		}
	})
}

// converse runs two commands against a QEMU that says what it is told to, and then ends.
func converse(t *testing.T, says string) (events []string, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	must.Do(t, err)
	defer unix.Close(ends[1])
	socket := os.NewFile(uintptr(ends[0]), "monitor")
	defer socket.Close()
	unix.Sendmsg(ends[1], []byte(`{"QMP": {}}`+"\n"+`{"return": {}, "id": 1}`+"\n"+says), nil, nil, unix.MSG_DONTWAIT)
	unix.Shutdown(ends[1], unix.SHUT_WR)
	m, err := NewMonitor(socket, func(e Event) { events = append(events, e.Name) })
	must.Do(t, err)
	err = m.Run(Command{Name: "getfd"}, Command{Name: "migrate"})
	return events, err
}

func TestMonitor(t *testing.T) {
	const refusal = `"error": {"desc": "no"}`
	tests := []struct {
		name   string
		says   []string
		events []string
		want   error
	}{
		{"events come between answers", []string{`"id": 2`, `"event": "STOP"`, `"id": 3`}, []string{"STOP"}, nil},
		{"a late answer is not taken for ours", []string{`"id": 1, ` + refusal, `"id": 2`, `"id": 3`}, nil, nil},
		{"any refusal is the error", []string{`"id": 2, ` + refusal, `"id": 3`}, nil, Refusal{"getfd", "no"}},
		{"QEMU ends before it answers", []string{`"id": 2`}, nil, errEnded},
	}
	for _, test := range tests {
		events, err := converse(t, "{"+strings.Join(test.says, "}\r\n{")+"}\r\n")
		if !errors.Is(err, test.want) || !slices.Equal(events, test.events) {
			t.Errorf("%s: heard %v, %v; want %v, %v", test.name, events, err, test.events, test.want)
		}
	}
}

func FuzzMonitor(f *testing.F) {
	f.Add(`{"id": -1}` + "\n" + `{"id": 4}` + "\n{")
	f.Fuzz(func(t *testing.T, says string) { converse(t, says) })
}

func TestAnOldQEMUIsRefused(t *testing.T) {
	dir := t.TempDir()
	must.Do(t, os.WriteFile(filepath.Join(dir, Program), []byte("#!/bin/sh\necho QEMU 6.2.0 monitor"), 0o755))
	t.Setenv("PATH", dir)
	if err := Admit(fleet.Spec{Guest: fleet.DefaultGuest}, nil); err == nil || !strings.Contains(err.Error(), "upgrade it to 7.2") {
		t.Errorf("got %v", err)
	}
}
