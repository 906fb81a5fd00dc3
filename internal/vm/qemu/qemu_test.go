package qemu

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The driver is tested against the real QEMU in package keeper.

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
