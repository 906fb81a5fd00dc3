package forwarder

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

var vm, client = nicOf(7, 1), nicOf(7, 2)

func TestEveryCounterHasAName(t *testing.T) {
	if i := slices.Index(counterNames[:], ""); i >= 0 {
		t.Errorf("counter %d of forward.c has no name", i)
	}
}

func TestARPFollowsTheRoutes(t *testing.T) {
	a, b, _ := newHosts(t)
	asker := a.boot(client)
	heir := nicOf(7, 9)
	heir.IP = vm.IP
	renumbered := heir
	renumbered.IP = nicOf(7, 10).IP

	story := []struct {
		event string
		route location.Route
		owner *fleet.NIC // of vm's address afterwards
	}{
		{"another tenant has the address", location.At(nicOf(8, 1), b.addr, 1), nil},
		{"the VM is created", location.At(vm, b.addr, 1), &vm},
		{"its successor's route overtakes its end", location.At(heir, b.addr, 1), &heir},
		{"its end arrives", location.Tombstone(vm, 1), &heir},
		{"the successor takes another address", location.At(renumbered, b.addr, 2), nil},
		{"the VM is created again", location.At(vm, b.addr, 2), &vm},
		{"and deleted", location.Tombstone(vm, 2), nil},
	}
	for _, step := range story {
		t.Log(step.event)
		must.Do(t, a.Install(step.route))
		asker.send(whoHas(client, vm.IP))
		if step.owner == nil {
			asker.expect()
		} else {
			asker.expect(isAt(*step.owner, client))
		}
	}
	a.expectCount("flooded", 3) // only the requests that no route answers
}

func TestForwardingOutlivesTheAgent(t *testing.T) {
	a, b, _ := newHosts(t)
	server, sender, doomed := a.boot(vm, b), b.boot(client, a), a.boot(nicOf(7, 3))
	before, err := a.Routes()
	must.Do(t, err)

	// While the agent is dead, one of its VMs dies too, and is started on b.
	must.Do(t, a.Close())
	doomed.vanish()
	sender.send(datagram(client, vm, 1))
	server.expect(datagram(client, vm, 1))
	server.send(datagram(vm, client, 2))
	sender.expect(datagram(vm, client, 2))

	a.open()
	if after, err := a.Routes(); !slices.Equal(after, before) || len(after) != 3 {
		t.Errorf("the new agent found routes %v, %v; want %v", after, err, before)
	}
	server.Port, err = a.Adopt(vm, server.tap)
	must.Do(t, err)
	sender.send(datagram(client, vm, 3))
	server.expect(datagram(client, vm, 3))

	reborn := b.boot(doomed.nic, a)
	server.send(datagram(vm, reborn.nic, 4))
	reborn.expect(datagram(vm, reborn.nic, 4))
	a.expectCount("delivered", 2)
	a.expectCount(Dropped, 0)
}

func TestATableReadsAllItsRoutes(t *testing.T) {
	a, b, _ := newHosts(t)
	const routes = 10000
	for vni := range uint32(routes) {
		must.Do(t, a.Install(location.At(nicOf(vni, 1), b.addr, vni)))
	}
	var table *Table
	must.Do(t, a.ns.Do(func() (err error) {
		table, err = OpenTable()
		return err
	}))
	defer table.Close()
	if all, err := table.Routes(); len(all) != routes {
		t.Errorf("read %d routes, %v; want %d", len(all), err, routes)
	}
	if got, ok, err := table.Lookup(location.KeyOf(vm)); got != location.At(vm, b.addr, vm.VNI) {
		t.Errorf("Lookup = %v, %v, %v", got, ok, err)
	}
}

func TestAttachSparesWhatIsInUse(t *testing.T) {
	a, _, _ := newHosts(t)
	a.boot(vm)
	for _, ifname := range []string{"eth0", "lo", tunnelName, "vm0", "missing"} {
		if _, err := a.Attach(ifname, client); err == nil {
			t.Errorf("attached %s", ifname)
		}
	}
}

// plug puts a Linux network stack on the tenant's network at h.
func (h *host) plug(nic fleet.NIC, others ...*host) *topology.Namespace {
	ns, err := topology.Plug(h.ns, "client", nic)
	must.Do(h.t, err)
	h.t.Cleanup(func() { ns.Close() })
	port, err := h.Attach("client", nic)
	must.Do(h.t, err)
	must.Do(h.t, port.Deliver())
	announce(location.At(nic, h.addr, 1), append(others, h)...)
	return ns
}

// expectTCP streams 4 MiB from one stack to another, which has nic.
func expectTCP(t *testing.T, from, to *topology.Namespace, nic fleet.NIC) {
	var listener net.Listener
	must.Do(t, to.Do(func() (err error) {
		listener, err = net.Listen("tcp4", netip.AddrPortFrom(nic.IP, 0).String())
		return err
	}))
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), frameTimeout)
	defer cancel()
	sender, err := from.DialContext(ctx, "tcp4", listener.Addr().String())
	must.Do(t, err)
	sent := make([]byte, 4*fleet.MiB)
	rand.Read(sent)
	go func() {
		sender.Write(sent)
		sender.Close()
	}()
	receiver, err := listener.Accept()
	must.Do(t, err)
	defer receiver.Close()
	if got, err := io.ReadAll(receiver); !bytes.Equal(got, sent) {
		t.Errorf("received %d bytes that are not the %d sent: %v", len(got), len(sent), err)
	}
}

func TestLinuxStacksTalkTCP(t *testing.T) {
	a, b, _ := newHosts(t)
	expectTCP(t, a.plug(client, b), b.plug(vm, a), vm)
	a.expectCount(Dropped, 0)
	b.expectCount(Dropped, 0)
}

// The peer is the kernel's ordinary VXLAN device, as FRR drives it. It floods
// its ARP requests to the VM's host.
func TestAnOrdinaryVXLANPeerReachesAVM(t *testing.T) {
	a, _, peer := newHosts(t)
	server := a.plug(vm)
	must.Do(t, a.Install(location.At(client, peer.addr, 1)))
	must.Do(t, peer.links.LinkDel(peer.tunnel))
	peer.removeFirewall()
	attrs := netlink.LinkAttrs{Name: "vxlan7", HardwareAddr: client.MAC[:], MTU: fleet.DefaultMTU, Flags: net.FlagUp}
	vxlan := &netlink.Vxlan{LinkAttrs: attrs, VxlanId: int(client.VNI), Port: vxlanPort, Group: a.addr.AsSlice(), SrcAddr: peer.addr.AsSlice()}
	must.Do(t, peer.links.LinkAdd(vxlan))
	must.Do(t, peer.links.AddrAdd(vxlan, &netlink.Addr{IPNet: &net.IPNet{IP: client.IP.AsSlice(), Mask: net.CIDRMask(10, 32)}}))

	expectTCP(t, peer.ns, server, vm)
	expectTCP(t, server, peer.ns, client)
}
