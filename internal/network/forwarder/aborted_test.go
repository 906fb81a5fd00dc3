package forwarder

import (
	"testing"

	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 227. Host a sends frames to b by the route from before the VM came to a. They reach b only
// once that has staged the VM's next move, which is then aborted.
func TestAnAbortedCopyGivesItsFramesBack(t *testing.T) {
	a, b, _ := newHosts(t)
	sender, staged := a.boot(client, b), b.stage(vm)
	must.Do(t, staged.Expect(a.addr))
	announce(location.At(vm, b.addr, 0), a)
	var frames [][]byte
	for n := range 100 {
		frames = append(frames, datagram(client, vm, n))
		sender.send(frames[n])
	}
	b.expectCount("delivered", 100)

	running := a.boot(vm, b)
	must.Do(t, staged.Close())
	heard := map[string]int{}
	for range frames {
		frame := running.receive(frameTimeout)
		if frame == nil {
			t.Fatalf("the VM got %d of %d frames", len(heard), len(frames))
		}
		heard[string(frame)]++
	}
	for n, frame := range frames {
		if heard[string(frame)] != 1 {
			t.Errorf("the VM got frame %d %d times", n, heard[string(frame)])
		}
	}
	running.expect()
}
