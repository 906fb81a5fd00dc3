package forwarder

import (
	"net/netip"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAHostHoldsTheRoutesOfTwentyThousandHosts(t *testing.T) {
	a, b, _ := newHosts(t)
	const routes = 20_000 * 30
	for i := range routes {
		nic := fleet.NIC{VNI: uint32(1 + i/100), MAC: fleet.MAC{2, 0, 0, 0, 0, byte(i % 100)}, IP: netip.AddrFrom4([4]byte{100, 64, 0, byte(1 + i%100)})}
		if err := a.Install(location.At(nic, b.addr, 1)); err != nil {
			t.Fatalf("route %d of %d was not installed: %v", i+1, routes, err)
		}
	}
}

// shrinkTables leaves the host as an agent would whose tables of routes have two entries.
func (h *host) shrinkTables(t *testing.T) {
	inherited := must.Get(tablesOf(h.links, h.tunnel))
	defer inherited.close()
	spec := must.Get(loadKernel())
	for _, name := range []string{"routes", "addresses", "members"} {
		spec.Maps[name].MaxEntries = 2
		large := inherited[name]
		inherited[name] = must.Get(copyTable(large, spec.Maps[name]))
		large.Close()
	}
	h.kernel.Close()
	must.Do(t, h.loadAround(inherited, spec))
	must.Do(t, h.reattachPorts())
	must.Do(t, attach(h.links, h.tunnel, h.kernel.FromTunnel))
	h.Close()
}

func TestANewAgentEnlargesTheTablesEvenForPortsThatItDoesNotAdopt(t *testing.T) {
	a, b, _ := newHosts(t)
	server, sender := a.boot(vm, b), b.boot(client, a)
	a.shrinkTables(t)
	a.open()
	server.send(datagram(vm, client, 1))
	sender.expect(datagram(vm, client, 1))

	third := b.boot(nicOf(7, 3), a)
	server.send(whoHas(vm, third.nic.IP))
	server.expect(isAt(third.nic, vm))
	server.send(datagram(vm, third.nic, 2))
	third.expect(datagram(vm, third.nic, 2))
	if size := a.kernel.Routes.MaxEntries(); size < fleet.MaxInterfaces {
		t.Errorf("the kernel holds %d routes, and a fleet may have %d", size, fleet.MaxInterfaces)
	}
}

// Bug 538. The agent has yet to adopt any port.
func TestAnUpgradeDropsNoFrameWithAnOpenChecksum(t *testing.T) {
	a, _, _ := newHosts(t)
	server, sender := a.boot(vm), a.bootWithOffloads(client)
	a.shrinkTables(t)
	a.open()
	must.Get(sender.Write(append(leaveChecksum(udpHeader, udpChecksum), datagram(client, vm, 1)...)))
	if server.receive(frameTimeout) == nil {
		t.Error("the frame was dropped")
	}
}
