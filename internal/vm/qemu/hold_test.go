package qemu

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/move/limits"
	"github.com/tallowmere/ferry/internal/network/guesttap"
	"github.com/tallowmere/ferry/internal/network/guesttap/guesttaptest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A slowGuest is a driver without a QEMU, whose last hold was let go. The test takes its frames.
type slowGuest struct {
	*driver
	wire int
}

func newSlowGuest(t *testing.T, firstFailure time.Time) slowGuest {
	port, wire := guesttaptest.NewPort(t)
	d := &driver{migration: "active", hold: hold{firstFailure: firstFailure, restEnds: time.Now()}}
	d.network.tap = must.Get(guesttap.New(port, guesttap.Options{Queues: 1}))
	d.network.tap.Release()
	t.Cleanup(func() {
		d.network.tap.Close()
		port.Close()
		unix.Close(wire)
	})
	return slowGuest{d, wire}
}

func (g slowGuest) send() { must.Get(unix.Write(g.wire, []byte{0: 2, 12: 8, 59: 0})) }

func (g slowGuest) take() {
	_, _ = unix.Read(g.network.tap.Queues()[0], make([]byte, 128)) // there may be none
}

// The guest takes just enough frames not to be deaf.
func TestAQEMUGuestCannotCatchUpForEver(t *testing.T) {
	g := newSlowGuest(t, time.Now().Add(time.Second/2-limits.Hold))
	for range 1000 {
		g.send()
	}
	for range 900 {
		g.take()
		if _, err := g.PreparePause(20 * time.Millisecond); err != nil {
			if !strings.Contains(err.Error(), "raise max_silence") {
				t.Error(err)
			}
			return
		}
	}
	t.Error("the move is still waiting for the guest")
}

// The guest's queue has run empty, and it is slow to take its marker.
func TestAQEMUGuestsMarkerDoesNotWindBackItsHold(t *testing.T) {
	g := newSlowGuest(t, time.Now())
	must.Get(g.PreparePause(time.Hour))
	for g.hold.began.IsZero() || !g.FramesWait() {
		must.Get(g.PreparePause(time.Hour))
	}
	began := g.hold.began
	must.Get(g.PreparePause(time.Hour))
	if g.hold.began != began {
		t.Errorf("the hold's clock went back by %v", g.hold.began.Sub(began))
	}
}
