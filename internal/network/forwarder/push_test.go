package forwarder

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/push"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 275. Both b and c deliver for the VM, so a frame shows which route a goes by.
func TestOnlyANewerRouteUnderTheHostsKeyIsTakenWithoutTheAgent(t *testing.T) {
	a, b, c := newHosts(t)
	sender := nicOf(vm.VNI, 77)
	client, onB, onC := a.boot(sender, b, c), b.boot(vm, a), c.boot(vm)
	at := func(h *host, sequence uint32) location.Route { return location.At(vm, h.addr, sequence) }
	key, forged := push.Key{1, 15: 2}, uint64(0)
	must.Do(t, a.SetPushKey(key))
	give := func(key push.Key, route location.Route) { // a forgery ends the frame, and shows that it has been read
		unknown := location.At(nicOf(vm.VNI, 78), c.addr, 9)
		payload := append(push.Encode(key, []location.Route{unknown, route})[0], make([]byte, 32)...)
		must.Do(t, b.ns.Do(func() error { return b.Push(a.addr, [][]byte{payload}) }))
		forged++
		a.expectCount("dropped_forged_server", forged)
	}
	expectAt := func(copy *guest, when string) {
		t.Helper()
		client.send(datagram(sender, vm, 1))
		if copy.receive(10*time.Second) == nil {
			t.Fatal("the frame went the wrong way", when)
		}
	}
	give(push.Key{2}, at(c, 5))
	expectAt(onB, "after a push under another key")
	give(key, at(c, 5))
	expectAt(onC, "after a true push")
	give(key, at(b, 4))
	announce(at(b, 3), a)
	must.Do(t, a.forgetOvertakenPushes())
	expectAt(onC, "after older routes")
	announce(at(b, 6), a)
	expectAt(onB, "after the agent has overtaken the push")
}
