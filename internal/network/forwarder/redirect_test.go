package forwarder

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestWaitingFramesFollowTheVMInOrder(t *testing.T) {
	a, b, c := newHosts(t)
	source, sender := a.boot(vm, b, c), c.boot(client)
	destination := b.stage(vm)
	must.Do(t, destination.Expect(a.addr))
	var frames [][]byte
	send := func(n int) {
		for range n {
			frames = append(frames, datagram(client, vm, len(frames)))
			sender.send(frames[len(frames)-1])
		}
	}

	send(500)
	a.expectCount("delivered", 500)
	must.Do(t, a.Install(location.At(vm, b.addr, 2)))
	must.Do(t, source.Redirect())
	send(500) // c has not heard of the move
	destination.expect(frames...)
	source.expect()
	a.expectCount("handed_over", 500)
	a.expectCount(Redirected, 1000)
}

func TestAStagedCopyTakesNothingFromTheRunningOne(t *testing.T) {
	a, b, c := newHosts(t)
	running, staged := a.boot(vm, b), b.stage(vm)
	must.Do(t, staged.Expect(a.addr))
	neighbour, stale := b.boot(client), c.boot(nicOf(7, 3))
	must.Do(t, c.Install(location.At(vm, b.addr, 0))) // from when the VM was last on b

	for _, sender := range []*guest{neighbour, stale} {
		sender.send(datagram(sender.nic, vm, 0))
		running.expect(datagram(sender.nic, vm, 0))
	}
	staged.expect()
}

func TestASourceCanTakeItsVMBack(t *testing.T) {
	a, b, c := newHosts(t)
	source, sender := a.boot(vm, c), c.boot(client)
	must.Do(t, a.Install(location.At(vm, b.addr, 2)))
	must.Do(t, source.Redirect())
	must.Do(t, source.Deliver())
	sender.send(datagram(client, vm, 0))
	time.Sleep(10 * time.Millisecond) // for a sweeper that should have stopped
	source.expect(datagram(client, vm, 0))
}

func TestClosingAnOldCopySparesTheNewOne(t *testing.T) {
	a, _, c := newHosts(t)
	old, sender := a.boot(vm, c), c.boot(client)
	returned := a.boot(vm)
	must.Do(t, old.Close())
	sender.send(datagram(client, vm, 0))
	returned.expect(datagram(client, vm, 0))
}

func TestEveryLostFrameIsCounted(t *testing.T) {
	t.Run("two hosts each say the other", func(t *testing.T) {
		a, b, _ := newHosts(t)
		announce(location.At(vm, b.addr, 1), a)
		announce(location.At(vm, a.addr, 1), b)
		a.boot(client).send(datagram(client, vm, 0))
		expectCount("dropped_hop_limit", 1, a, b)
	})
	t.Run("the route names a host without the VM", func(t *testing.T) {
		a, b, _ := newHosts(t)
		announce(location.At(vm, b.addr, 1), a, b)
		a.boot(client).send(datagram(client, vm, 0))
		b.expectCount("dropped_not_here", 1)
	})
	t.Run("the VM has died", func(t *testing.T) {
		a, _, _ := newHosts(t)
		a.boot(vm).vanish()
		a.boot(client).send(datagram(client, vm, 0))
		a.expectCount("dropped_port_gone", 1)
	})
	t.Run("the VM has stopped reading", func(t *testing.T) {
		a, _, _ := newHosts(t)
		a.boot(vm)
		sender := a.boot(client)
		for n := range tapFrames + 10 {
			sender.send(datagram(client, vm, n))
		}
		a.expectCount("delivered", tapFrames)
		a.expectCount("dropped_port_full", 10)
	})
}

// Three clients, one on each host that the VM goes between and one elsewhere,
// send it up to 20,000 frames a second each while it moves there and back.
func TestMovesUnderLoadLoseNothing(t *testing.T) {
	const moves, rate = 20, 20000
	a, b, c := newHosts(t)
	running := a.boot(vm, b, c)
	clients := []*guest{a.boot(nicOf(7, 10)), b.boot(nicOf(7, 11)), c.boot(nicOf(7, 12))}

	done := make(chan struct{})
	sent := make([]int, len(clients))
	heard := tally{seen: map[[2]int]int{}, latest: map[int]int{}}
	var senders sync.WaitGroup
	for i, sender := range clients {
		senders.Go(func() { sent[i] = sender.stream(rate, &heard.unread, done) })
	}
	var slowest time.Duration
	for move, from, to := 1, a, b; move <= moves; move, from, to = move+1, to, from {
		staged := to.stage(vm)
		must.Do(t, staged.Expect(from.addr))
		heard.run(running, 20*time.Millisecond)
		announce(location.At(vm, from.addr, uint32(move)), c) // c hears of each move late

		time.Sleep(5 * time.Millisecond) // the pause
		route := location.At(vm, to.addr, uint32(move+1))
		start := time.Now()
		announce(route, from)
		must.Do(t, running.Redirect())
		slowest = max(slowest, time.Since(start))
		must.Do(t, staged.Deliver())
		announce(route, to)
		running = staged
	}
	close(done)
	senders.Wait()

	total := sent[0] + sent[1] + sent[2]
	for deadline := time.Now().Add(frameTimeout); len(heard.seen) < total && time.Now().Before(deadline); {
		heard.run(running, 10*time.Millisecond)
	}
	if len(heard.seen) != total || heard.duplicates != 0 {
		t.Errorf("of %d frames, %d were lost and %d duplicated", total, total-len(heard.seen), heard.duplicates)
	}
	for _, h := range []*host{a, b, c} {
		h.expectCount(Dropped, 0)
	}
	handed := a.count("handed_over") + b.count("handed_over")
	if handed == 0 {
		t.Error("no frame was waiting in any pause, so the moves were under no load")
	}
	t.Logf("%d frames, %d handed over; reordered by client: %v; slowest Redirect %s", total, handed, heard.reordered, slowest)
}

// stream sends vm numbered frames at rate until done, and says how many. If the
// machine starves the VM, it waits: a TAP that overflows is another test's story.
func (g *guest) stream(rate float64, unread *atomic.Int64, done <-chan struct{}) (n int) {
	for start := time.Now(); ; {
		select {
		case <-done:
			return n
		case <-time.After(100 * time.Microsecond):
		}
		for due := int(time.Since(start).Seconds() * rate); n < due && unread.Load() < tapFrames/2; n++ {
			unread.Add(1)
			g.send(datagram(g.nic, vm, n))
		}
	}
}

// A tally is what a VM has heard, through all its copies.
type tally struct {
	seen       map[[2]int]int // by client and number
	latest     map[int]int
	reordered  [3]int
	duplicates int
	unread     atomic.Int64 // sent to it, and not yet heard
}

// run lets a copy run: for that long, whether or not it catches up.
func (h *tally) run(g *guest, long time.Duration) {
	for end := time.Now().Add(long); time.Now().Before(end); {
		frame := g.receive(time.Until(end))
		if frame == nil {
			return
		}
		h.unread.Add(-1)
		client, n := int(frame[11]-10), int(binary.BigEndian.Uint32(frame[42:]))
		if h.seen[[2]int{client, n}]++; h.seen[[2]int{client, n}] > 1 {
			h.duplicates++
		}
		if n < h.latest[client] {
			h.reordered[client]++
		}
		h.latest[client] = max(h.latest[client], n)
	}
}

// BenchmarkTAP times what a move spends on its destination's port.
func BenchmarkTAP(b *testing.B) {
	h, source, _ := newHosts(b)
	for b.Loop() {
		g := h.stage(vm)
		must.Do(b, g.Expect(source.addr))
		must.Do(b, g.Deliver())
		must.Do(b, g.tap.Close())
		must.Do(b, g.Close())
	}
}

func TestAPortCountsOnlyItsOwnFrames(t *testing.T) {
	a, _, c := newHosts(t)
	neighbor := nicOf(vm.VNI, 77)
	busy, quiet, sender := a.boot(vm, c), a.boot(neighbor, c), c.boot(client)
	for n := range 500 {
		sender.send(datagram(client, vm, n))
	}
	busy.send(datagram(vm, neighbor, 0))
	for deadline := time.Now().Add(time.Minute); busy.Delivered() != 500 || quiet.Delivered() != 1; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the ports count %d and %d frames", busy.Delivered(), quiet.Delivered())
		}
	}
}
