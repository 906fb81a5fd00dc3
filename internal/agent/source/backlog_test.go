package source

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The VM answers 60,000 requests a second, and half as many while it is copied at full speed.
func TestAVMThatItsCopySlowsLosesNoFrameAndIsStillCopied(t *testing.T) {
	const arriving, unhindered, hindered = 45, 60, 30 // frames for each look
	var b backlog
	waiting, longest, copied := 0, 0, 0
	for range 10_000 {
		answered := unhindered
		if !b.look(backlogLookInterval, waiting > 0) {
			answered = hindered
			copied++
		}
		waiting = max(waiting+arriving-answered, 0)
		longest = max(longest, waiting)
	}
	if wait := time.Duration(longest/hindered) * backlogLookInterval; wait > 30*time.Millisecond || copied < 4_000 {
		t.Errorf("a request waited %v, and the copy had %d of 10,000 turns", wait, copied)
	}
}

func TestACopyDoesNotWaitForEverForADeafVM(t *testing.T) {
	var b backlog
	gaveWay := 0
	for range 10_000 {
		if b.look(backlogLookInterval, true) {
			gaveWay++
		}
	}
	if got := time.Duration(gaveWay) * backlogLookInterval; got != longestGivingWay {
		t.Errorf("the copy gave way for %v", got)
	}
}

// The first VM is overloaded whatever the copy does, and catches up now and then. The second is
// stalled for nine tenths of its time, and takes all its frames in between.
func TestACopyGoesOnUnlessGivingWayHelps(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for name, framesWait := range map[string]func(look int) bool{
		"overloaded": func(look int) bool { return look%1500 > 0 },
		"throttled":  func(int) bool { return dice.IntN(10) > 0 },
	} {
		var b backlog
		gaveWay := 0
		for look := range 100_000 {
			if b.look(backlogLookInterval, framesWait(look)) {
				gaveWay++
			}
		}
		if gaveWay > 15_000 || name == "throttled" && gaveWay > 2_000 {
			t.Errorf("the copy of the %s VM lost %d of 100,000 turns", name, gaveWay)
		}
	}
}

// The VM catches up just often enough, whatever that takes. The agent's looks may come late.
func TestAVMCannotMakeItsCopyCrawl(t *testing.T) {
	const window = time.Second // of the controller, which allows a quarter of the share
	for _, every := range []time.Duration{backlogLookInterval, 5 * backlogLookInterval} {
		for period := 60; period < 2000; period += 10 {
			var b backlog
			var copied, spell time.Duration
			const looks = 30_000
			for look := range looks {
				if spell += every; !b.look(every, look%period > 0) {
					copied, spell = copied+every, 0
				}
				if spell > window/2+every {
					t.Fatalf("a VM that catches up every %d looks has stopped its copy for %v", period, spell)
				}
			}
			if copied < looks*every*3/10 {
				t.Fatalf("a VM that catches up every %d looks leaves its copy %v of %v", period, copied, looks*every)
			}
		}
	}
}

func TestACopyDoesNotGiveWayToTheFramesThatAreHeldForItsPause(t *testing.T) {
	port, wire, err := os.Pipe()
	must.Do(t, err)
	defer port.Close()
	defer wire.Close()
	must.Get(wire.Write([]byte{1}))
	c := &copier{ctx: t.Context(), vm: new(busyVM)}
	before := c.vmIsBehind(port)
	must.Do(t, c.preparePause(time.Hour))
	if during := c.vmIsBehind(port); !before || during {
		t.Errorf("the VM is behind: %v before its hold, and %v during it", before, during)
	}
}

// A limitedSender passes on each rate that it is held to.
type limitedSender struct {
	pacedSender
	rates chan fleet.Rate
}

func (s limitedSender) Limit(rate fleet.Rate) { s.rates <- rate }

func TestACopyGivesWayUntilThePortIsEmpty(t *testing.T) {
	port, wire, err := os.Pipe()
	must.Do(t, err)
	defer port.Close()
	defer wire.Close()
	const path = 1000 * fleet.MBps
	sender := limitedSender{rates: make(chan fleet.Rate, 4)}
	s := &supervisor{ctx: t.Context(), sender: sender, log: slog.New(slog.DiscardHandler), progress: &progress{now: Progress{Grant: control.Grant{Mode: control.Finish, Rate: path, Path: path}}}}
	go s.watchBacklog(func() bool { return framesWaitIn(port) })
	want := func(rate fleet.Rate) {
		t.Helper()
		select {
		case got := <-sender.rates:
			if got != rate {
				t.Fatalf("the copy is held to %v, want %v", got, rate)
			}
		case <-time.After(time.Minute):
			t.Fatalf("the copy was never held to %v", rate)
		}
	}
	must.Get(wire.Write([]byte{1}))
	want(path * leastShareOfPath)
	must.Get(port.Read(make([]byte, 1)))
	want(path)
}
