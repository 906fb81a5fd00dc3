package destination

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/system/must"
)

// loaderAfterOnePass also returns the first part of a pause, and what its QEMU has read. That is loaded after two parts.
func loaderAfterOnePass(t *testing.T) (l *loader, first stream.Message, read func() string) {
	c, first := afterOnePass(t, nil)
	ours, qemu := net.Pipe()
	l = &loader{qemu: ours}
	l.ended, l.end = context.WithCancelCause(t.Context())
	l.pages.Store(c.pages)
	state, whole := make(chan []byte), 2*int64(len(first.Devices))
	go func() {
		got, _ := io.ReadAll(io.LimitReader(qemu, whole)) // its error is the test's hang-up
		l.end(errLoaded)
		state <- got
	}()
	return l, first, func() string { ours.Close(); return string(<-state) }
}

func TestQEMULoadsOnlyTheWholeStateOfOnePauseOnTheRightMemory(t *testing.T) {
	for name, test := range map[string]struct {
		spoil  func(first, rest *stream.Message)
		passes bool
	}{
		"honest":          {func(_, _ *stream.Message) {}, true},
		"a part is lost":  {func(_, rest *stream.Message) { rest.DevicesAt++ }, false},
		"two pauses' own": {func(_, rest *stream.Message) { rest.Passes++ }, false},
	} {
		l, first, read := loaderAfterOnePass(t)
		rest := first
		rest.DevicesAt, rest.Devices = len(first.Devices), []byte("later")
		test.spoil(&first, &rest)
		l.takeDevices(first)
		err := l.check(t.Context(), rest)
		if got := read(); (err == nil) != test.passes || (got == "statelater") != test.passes {
			t.Errorf("%s: QEMU has read %q, and the check gave %v", name, got, err)
		}
	}

	l, first, read := loaderAfterOnePass(t)
	first.Digest++
	if err, got := l.check(t.Context(), first), read(); !errors.Is(err, pages.ErrNotIdentical) || got != "" {
		t.Errorf("on other memory QEMU has read %q, and the check gave %v", got, err)
	}
}

func TestAPauseCanBeUndoneOnlyBeforeQEMUHasAnyDevices(t *testing.T) {
	l, first, read := loaderAfterOnePass(t)
	early := first
	early.Streamed = 1 // which never comes
	l.takeDevices(early)
	must.Get(l.undo(t.Context()))

	first.Devices = []byte("both parts")
	must.Do(t, l.check(t.Context(), first))
	if _, err := l.undo(t.Context()); err == nil || read() != "both parts" {
		t.Error("the second pause was undone too, or QEMU has read some of the first")
	}
}
