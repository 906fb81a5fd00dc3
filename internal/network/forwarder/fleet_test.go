package forwarder

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The tests play both the agents and the VMs, on real hosts' kernels.

type host struct {
	*Forwarder
	t    testing.TB
	ns   *topology.Namespace
	addr netip.Addr
}

// A guest is one copy of a VM. It runs only as far as the test reads its TAP.
type guest struct {
	*Port
	t   testing.TB
	tap *os.File
}

// newHosts starts three hosts, each in a rack of its own.
func newHosts(t testing.TB) (a, b, c *host) {
	plan := topology.Plan{Switch: func(string) *exec.Cmd { return exec.Command("cat") }}
	for i := range byte(3) {
		rack := fmt.Sprint("r", i)
		plan.Racks = append(plan.Racks, topology.Rack{Name: rack, Uplink: 10 * fleet.Gbit})
		plan.Nodes = append(plan.Nodes, topology.Node{Name: rack + "h0", Rack: rack, Addr: netip.AddrFrom4([4]byte{10, i, 0, 1}), Link: 10 * fleet.Gbit})
	}
	network, err := topology.Build(plan)
	must.Do(t, err)
	t.Cleanup(func() { network.Close() })
	var hosts []*host
	for _, node := range plan.Nodes {
		h := &host{t: t, addr: node.Addr}
		h.ns, err = network.Namespace(node.Name)
		must.Do(t, err)
		h.open()
		t.Cleanup(func() { h.Close() })
		hosts = append(hosts, h)
	}
	for _, h := range hosts {
		for _, peer := range hosts {
			must.Do(t, h.Admit(peer.addr))
		}
	}
	return hosts[0], hosts[1], hosts[2]
}

func (h *host) open() {
	must.Do(h.t, h.ns.Do(func() (err error) {
		h.Forwarder, err = Open(h.addr)
		return err
	}))
}

// nicOf is the nth VM of a tenant. Tenants use the same addresses.
func nicOf(vni uint32, n byte) fleet.NIC {
	return fleet.NIC{VNI: vni, MAC: fleet.MAC{2, 0, 0, 0, 0, n}, IP: netip.AddrFrom4([4]byte{100, 64, 0, n})}
}

// stage makes a copy of a VM that is given no frames yet.
func (h *host) stage(nic fleet.NIC) *guest {
	g := &guest{t: h.t}
	must.Do(h.t, h.ns.Do(func() (err error) {
		g.Port, g.tap, err = h.NewTAP(nic)
		return err
	}))
	h.t.Cleanup(func() { g.Close(); g.tap.Close() })
	return g
}

// boot starts a VM, and tells h and the others where it is.
func (h *host) boot(nic fleet.NIC, others ...*host) *guest {
	g := h.stage(nic)
	must.Do(h.t, g.Deliver())
	announce(location.At(nic, h.addr, 1), append(others, h)...)
	return g
}

// vanish removes g's TAP, and leaves the kernel's tables as they are.
func (g *guest) vanish() {
	unix.Close(g.Port.tap)
	g.Port.tap = noTAP
	g.tap.Close()
}

func announce(route location.Route, hosts ...*host) {
	for _, h := range hosts {
		must.Do(h.t, h.Install(route))
	}
}

func (h *host) expectCount(name string, want uint64) {
	h.t.Helper()
	expectCount(name, want, h)
}

// expectCount waits for the hosts' counters to come to want between them.
func expectCount(name string, want uint64, hosts ...*host) {
	t := hosts[0].t
	t.Helper()
	var got uint64
	for deadline := time.Now().Add(frameTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		got = 0
		for _, h := range hosts {
			got += h.count(name)
		}
		if got >= want {
			break
		}
	}
	if got != want {
		counters, _ := hosts[0].Counters()
		t.Errorf("%s is %d, want %d; %s has %v", name, got, want, hosts[0].addr, counters)
	}
}

// count adds up the counters whose names begin with prefix.
func (h *host) count(prefix string) (sum uint64) {
	counters, err := h.Counters()
	must.Do(h.t, err)
	for name, n := range counters {
		if strings.HasPrefix(name, prefix) {
			sum += n
		}
	}
	return sum
}

const frameTimeout = 10 * time.Second

func (g *guest) send(frame []byte) {
	if _, err := g.tap.Write(frame); err != nil {
		g.t.Error(err)
	}
}

// receive returns the next frame, or nil if none comes in that time.
func (g *guest) receive(wait time.Duration) []byte {
	fd, frame := int(g.tap.Fd()), make([]byte, 16<<10)
	for deadline := time.Now().Add(wait); ; {
		if n, err := unix.Preadv2(fd, [][]byte{frame}, -1, unix.RWF_NOWAIT); err == nil {
			return frame[:n]
		}
		if time.Now().After(deadline) {
			return nil
		}
		unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 1)
	}
}

// expect checks that g is sent those frames, in that order, and no others.
func (g *guest) expect(frames ...[]byte) {
	g.t.Helper()
	for i, want := range frames {
		if got := g.receive(frameTimeout); !slices.Equal(got, want) {
			g.t.Fatalf("frame %d to %s is\n%x, want\n%x", i, g.nic.IP, got, want)
		}
	}
	if extra := g.receive(5 * time.Millisecond); extra != nil {
		g.t.Errorf("%s was also sent %x", g.nic.IP, extra)
	}
}

var broadcast = fleet.MAC{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

func ethernet(from, to fleet.MAC, etherType uint16, payload ...[]byte) []byte {
	return append(binary.BigEndian.AppendUint16(slices.Concat(to[:], from[:]), etherType), slices.Concat(payload...)...)
}

// datagram is the nth UDP frame of a flow. It has no checksums: no stack sees it.
func datagram(from, to fleet.NIC, n int) []byte {
	ip := []byte{0x45, 0, 0, 32, 0, 0, 0, 0, 64, unix.IPPROTO_UDP, 0, 0}
	udp := binary.BigEndian.AppendUint32([]byte{0, 7, 0, 7, 0, 12, 0, 0}, uint32(n))
	return ethernet(from.MAC, to.MAC, unix.ETH_P_IP, ip, from.IP.AsSlice(), to.IP.AsSlice(), udp)
}

const arpRequest, arpReply = 1, 2

func arp(op byte, sender, target fleet.NIC) []byte {
	return slices.Concat([]byte{0, 1, 8, 0, 6, 4, 0, op}, sender.MAC[:], sender.IP.AsSlice(), target.MAC[:], target.IP.AsSlice())
}

func whoHas(asker fleet.NIC, ip netip.Addr) []byte {
	return ethernet(asker.MAC, broadcast, unix.ETH_P_ARP, arp(arpRequest, asker, fleet.NIC{IP: ip}))
}

func isAt(owner, asker fleet.NIC) []byte {
	return ethernet(owner.MAC, asker.MAC, unix.ETH_P_ARP, arp(arpReply, owner, asker))
}
