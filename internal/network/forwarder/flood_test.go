package forwarder

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

var group = fleet.NIC{MAC: fleet.MAC{1, 0, 0x5e, 0, 0, 18}, IP: netip.MustParseAddr("224.0.0.18")}

// copyFor is a flooded frame as one VM gets it.
func copyFor(nic fleet.NIC, frame []byte) []byte { return slices.Concat(nic.MAC[:], frame[6:]) }

// fillerOf is the nth of a tenant's many VMs.
func fillerOf(vni uint32, n int) fleet.NIC {
	return fleet.NIC{VNI: vni, MAC: fleet.MAC{2, 1, 0, byte(n >> 16), byte(n >> 8), byte(n)}, IP: netip.AddrFrom4([4]byte{100, byte(65 + n>>16), byte(n >> 8), byte(n)})}
}

func TestAFloodReachesItsTenantAndNobodyElse(t *testing.T) {
	a, b, c := newHosts(t)
	early := b.boot(nicOf(7, 3), a, c) // whose route a has before it has a port
	sender := a.boot(client, b, c)
	members := []*guest{early, a.boot(nicOf(7, 4), b, c), b.boot(nicOf(7, 5), a, c)}
	strangers := []*guest{a.boot(nicOf(8, 4), b, c), b.boot(nicOf(8, 3), a, c), c.boot(nicOf(8, 5), a, b)}

	for _, to := range []fleet.NIC{group, {MAC: broadcast, IP: netip.MustParseAddr("100.127.255.255")}} {
		frame := datagram(client, to, 0)
		sender.send(frame)
		for _, member := range members {
			member.expect(copyFor(member.nic, frame))
		}
	}
	for _, g := range append(strangers, sender) {
		g.expect()
	}
	c.expectCount(BytesIn, 0)
	expectCount(Dropped, 0, a, b, c)
}

func TestTheListOfMembersFollowsTheRoutesAndOutlivesTheAgent(t *testing.T) {
	a, b, _ := newHosts(t)
	sender := a.boot(client, b)
	running := map[byte]*guest{}
	var deleted []*guest
	boot := func(n byte) { running[n] = b.boot(nicOf(7, n), a) }
	remove := func(n byte) {
		announce(location.Tombstone(nicOf(7, n), 1), a) // b would still deliver
		deleted = append(deleted, running[n])
		delete(running, n)
	}
	restart := func() {
		must.Do(t, a.Close())
		a.open()
		sender.Port = must.Get(a.Adopt(client, sender.tap))
	}
	for n, step := range []func(){
		func() { boot(10); boot(11); boot(12) },
		func() { remove(10) },
		func() { boot(13) },
		func() { remove(11); restart() },
		func() { boot(14); boot(15) },
	} {
		step()
		frame := datagram(client, group, n)
		sender.send(frame)
		for _, g := range running {
			g.expect(copyFor(g.nic, frame))
		}
		for _, g := range deleted {
			g.expect()
		}
	}

	must.Do(t, sender.Close())
	must.Do(t, each(a.kernel.Members, func(member kernelMember, _ kernelMac) {
		t.Errorf("the host still lists member %d of a tenant that has no port there", member.Number)
	}))
}

func TestAStoppedVMsCopiesAreNoFault(t *testing.T) {
	a, b, _ := newHosts(t)
	announce(location.At(vm, b.addr, 1), a, b)
	a.boot(client).send(datagram(client, group, 0))
	b.expectCount("dropped_broadcast", 1)
	b.expectCount("dropped_not_here", 0)
}

func TestATenantThatIsTooLargeFloodsToNobody(t *testing.T) {
	a, b, _ := newHosts(t)
	sender, neighbour := a.boot(client), a.boot(vm)
	for n := range maxMembers - 1 {
		announce(location.At(fillerOf(7, n), b.addr, 1), a)
	}
	frame := datagram(client, group, 0)
	sender.send(frame)
	a.expectCount("dropped_tenant_too_large", 1)
	neighbour.expect()

	for n := range maxMembers - 1 {
		announce(location.Tombstone(fillerOf(7, n), 1), a)
	}
	sender.send(frame)
	neighbour.expect(copyFor(vm, frame))
}

// The controller refuses a tenant's 4,097th VM, but a new VM's route can overtake a deleted one's tombstone.
func TestOneMoreVMDoesNotEndItsTenantsBroadcasts(t *testing.T) {
	a, b, _ := newHosts(t)
	sender, neighbour := a.boot(client), a.boot(vm)
	for n := range fleet.MaxBroadcastVMs - 1 {
		announce(location.At(fillerOf(7, n), b.addr, 1), a)
	}
	sender.send(datagram(client, group, 0))
	if neighbour.receive(time.Second) == nil {
		t.Errorf("with %d VMs in its tenant, a VM no longer hears its neighbour's multicast", fleet.MaxBroadcastVMs+1)
	}
}

func TestAPortThatFloodsTooMuchHarmsOnlyItself(t *testing.T) {
	const (
		others   = 200
		attempts = 5000
		cost     = others * 10 * time.Microsecond // less than flood.h charges for a frame
		burst    = 250 * time.Millisecond
	)
	a, b, _ := newHosts(t)
	flooder, neighbour := a.boot(nicOf(7, 66)), a.boot(client)
	for n := range others {
		announce(location.At(fillerOf(7, n), b.addr, 1), a)
	}
	flooder.send(datagram(flooder.nic, group, 0))
	time.Sleep(4 * burst) // a quiet port saves up no more than one burst
	began := time.Now()
	for n := range attempts {
		flooder.send(datagram(flooder.nic, group, n))
	}
	allowed := uint64((time.Since(began)+burst)/cost) + 1
	flooded := a.count("flooded") - 1
	if flooded == 0 || flooded > allowed {
		t.Errorf("%d of %d frames were flooded; at most %d should be", flooded, attempts, allowed)
	}
	a.expectCount("dropped_flood_rate", attempts-flooded)

	frame := datagram(client, group, 0)
	neighbour.send(frame)
	flooder.expect(copyFor(flooder.nic, frame))
}

// Three clients, one on each host that the VM goes between and one elsewhere, send numbered
// multicasts while it moves there and back. The hosts hear of each move at different times,
// and every third move is aborted after its pause.
func TestMovesNeitherLoseNorDoubleAMulticast(t *testing.T) {
	const moves = 60
	a, b, c := newHosts(t)
	running := a.boot(vm, b, c)
	clients := []*guest{a.boot(nicOf(7, 10), b, c), b.boot(nicOf(7, 11), a, c), c.boot(nicOf(7, 12), a, b)}

	done := make(chan struct{})
	var sent atomic.Int64
	heard := tally{seen: map[[2]int]int{}, latest: map[int]int{}}
	var senders sync.WaitGroup
	for _, sender := range clients {
		senders.Go(func() { sent.Add(sender.multicast(&heard.unread, done)) })
	}
	from, to := a, b
	route := location.At(vm, from.addr, 1)
	for move := range moves {
		staged := to.stage(vm)
		heard.run(running, 5*time.Millisecond)
		announce(route, c) // c hears of each move late
		heard.run(running, 5*time.Millisecond)

		time.Sleep(3 * time.Millisecond) // the pause
		if move%3 == 2 {
			must.Do(t, staged.Close())
			must.Do(t, running.Deliver())
			continue
		}
		must.Do(t, staged.Expect(from.addr)) // the commit
		route = location.At(vm, to.addr, route.Sequence+1)
		steps := []func(){
			func() { announce(route, from); must.Do(t, running.Redirect()) },
			func() { must.Do(t, staged.Deliver()); announce(route, to) },
		}
		steps[move%2]()
		time.Sleep(time.Millisecond)
		steps[1-move%2]()
		running = staged
		from, to = to, from
	}
	close(done)
	senders.Wait()

	total := int(sent.Load())
	for deadline := time.Now().Add(frameTimeout); len(heard.seen) < total && time.Now().Before(deadline); {
		heard.run(running, 10*time.Millisecond)
	}
	heard.run(running, 10*time.Millisecond)
	if len(heard.seen) != total || heard.duplicates != 0 {
		t.Errorf("of %d multicasts, %d were lost and %d doubled", total, total-len(heard.seen), heard.duplicates)
	}
	expectCount("dropped_flood_rate", 0, a, b, c)
	handed := a.count("handed_over") + b.count("handed_over")
	if handed == 0 {
		t.Error("no multicast was waiting in any pause, so the moves were under no load")
	}
	t.Logf("%d multicasts, of which %d were handed over and %d redirected", total, handed, a.count(Redirected)+b.count(Redirected))
}

// multicast sends numbered frames until done, well within a port's rate, and says how many.
func (g *guest) multicast(unread *atomic.Int64, done <-chan struct{}) (n int64) {
	for {
		select {
		case <-done:
			return n
		case <-time.After(time.Millisecond):
		}
		for range 4 {
			if unread.Load() < tapFrames/2 {
				unread.Add(1)
				g.send(datagram(g.nic, group, int(n)))
				n++
			}
		}
	}
}

// BenchmarkFlood times one frame to a tenant of 1,000 VMs on another host.
func BenchmarkFlood(b *testing.B) {
	h, other, _ := newHosts(b)
	sender := h.boot(client)
	for n := range 1000 {
		announce(location.At(fillerOf(7, n), other.addr, 1), h)
	}
	for b.Loop() {
		sender.send(datagram(client, group, 0))
		must.Do(b, remove(h.kernel.SpentUntil, kernelSender{Ifindex: sender.ifindex, Vni: client.VNI}))
	}
}

// BenchmarkListMembers times the first port of a tenant with 1,200 of a fleet's 120,000 VMs.
func BenchmarkListMembers(b *testing.B) {
	h, other, _ := newHosts(b)
	for n := range 120_000 {
		announce(location.At(fillerOf(uint32(1+n%100), n), other.addr, 1), h)
	}
	for b.Loop() {
		must.Do(b, h.joinTenant(7, 1))
		must.Do(b, h.leaveTenant(7, 1))
	}
}

// Bug 562. The frames fit into one burst, so no clock can matter.
func TestDeletedVMsDoNotCountTowardsTheLimitOnFloods(t *testing.T) {
	const deleted, frames = 500, 1000
	a, b, _ := newHosts(t)
	sender := a.boot(client)
	for n := range deleted + 1 {
		announce(location.At(fillerOf(7, n), b.addr, 1), a)
	}
	for n := range deleted {
		announce(location.Tombstone(fillerOf(7, n), 1), a)
	}
	for n := range frames {
		sender.send(datagram(client, group, n))
	}
	a.expectCount("flooded", frames)
}
