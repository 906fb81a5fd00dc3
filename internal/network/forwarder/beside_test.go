package forwarder

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

// startOwnVXLAN gives two hosts a network of the operator's, on the tunnel's port.
func startOwnVXLAN(a, b *host) {
	for i, ends := range [][2]*host{{a, b}, {b, a}} {
		ends[0].sh(fmt.Sprintf("ip link add own up type vxlan id 100 dstport 4789 local %v remote %v; ip address add 192.0.2.%d/24 dev own", ends[0].addr, ends[1].addr, i+1))
	}
}

func expectOwnVXLANWorks(t *testing.T, a, b *host) {
	t.Helper()
	var listener *net.UDPConn
	must.Do(t, b.ns.Do(func() (err error) {
		listener, err = net.ListenUDP("udp4", &net.UDPAddr{Port: 7})
		return err
	}))
	defer listener.Close()
	conn := must.Get(a.ns.DialContext(t.Context(), "udp4", "192.0.2.2:7"))
	defer conn.Close()
	must.Get(conn.Write([]byte("hello")))
	must.Do(t, listener.SetReadDeadline(time.Now().Add(frameTimeout)))
	if _, err := listener.Read(make([]byte, 100)); err != nil {
		t.Errorf("the operator's own VXLAN does not work: %v", err)
	}
}

// Bug 1233. A manager may make its tunnels long after the agent has started.
func TestAHostForwardsBesideTheOperatorsOwnVXLAN(t *testing.T) {
	a, b, c := newHosts(t)
	must.Do(t, a.mend())
	startOwnVXLAN(a, b)
	expectOwnVXLANWorks(t, a, b)

	// The fleet gets its first tenant, and an agent restarts.
	victim := c.boot(vm, a, b)
	must.Do(t, c.Install(location.At(client, a.addr, 1)))
	must.Do(t, a.Close())
	a.open()
	for _, h := range []*host{a, b} {
		must.Do(t, h.mend())
		must.Do(t, h.CheckTunnel())
		must.Do(t, h.CheckPorts(nil))
		if err := h.CheckPorts([]fleet.NIC{client}); err == nil || !strings.Contains(err.Error(), "the device own has UDP port 4789") {
			t.Errorf("a tenant's VM is refused with %v", err)
		}
	}
	expectOwnVXLANWorks(t, a, b)
	a.inject(0, c.addr, vm.VNI, datagram(client, vm, 0))
	if got := victim.receive(200 * time.Millisecond); got != nil {
		t.Errorf("a process of a host without a tunnel has sent %x", got)
	}

	a.sh("ip link delete own")
	a.boot(client, c).send(datagram(client, vm, 1))
	victim.expect(datagram(client, vm, 1))
}

// The kernel does not even make two such devices with one port.
func TestAnAgentStartsBesideAnExternalVXLANDevice(t *testing.T) {
	a, b, _ := newHosts(t)
	a.sh("ip link delete ferry0; ip link add own up type vxlan external dstport 4789")
	must.Do(t, a.Close())
	a.open()
	server := b.boot(vm, a)
	a.sh("ip link delete own")
	a.boot(client, b).send(datagram(client, vm, 0))
	server.expect(datagram(client, vm, 0))
}
