package throughput

import (
	"fmt"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/network/forwarder"
	"github.com/tallowmere/ferry/internal/network/guesttap"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

type host struct {
	ns   *topology.Namespace
	addr netip.Addr
	*forwarder.Forwarder
}

// newHosts joins three hosts to a switch. The links have no limit, so only CPUs bound a flow.
func newHosts(t testing.TB) (hosts []*host) {
	underlay := newNamespace(t)
	configure(t, underlay, "ip link add switch up type bridge")
	for i := range byte(3) {
		h := &host{ns: newNamespace(t), addr: netip.AddrFrom4([4]byte{10, 0, 0, i + 1})}
		port := fmt.Sprint("port", i)
		configure(t, underlay, "ip link add %s up mtu 1600 master switch type veth peer eth0 mtu 1600 netns %s", port, h.ns.Path())
		configure(t, h.ns, "ip address add %v/24 dev eth0; ip link set eth0 up", h.addr)
		hosts = append(hosts, h)
	}
	return hosts
}

// joinByBridges puts two guests on hosts that each have a Linux bridge and a VXLAN device.
func joinByBridges(t testing.TB, guests ...*guest) {
	hosts := newHosts(t)
	for i, g := range guests {
		tap := newTAP(t, hosts[i].ns, "tap")
		configure(t, hosts[i].ns, `
			ip link add tenant up type bridge
			ip link add tunnel up master tenant type vxlan id 7 dstport 4789 local %v remote %v dev eth0
			ip link set tap master tenant up`, hosts[i].addr, hosts[1-i].addr)
		g.run(tap)
		t.Cleanup(g.stop)
	}
}

// A fabric is three of Ferry's hosts, which have two guests between them. It plays their agents.
type fabric struct {
	t        testing.TB
	hosts    []*host
	empty    *host
	copies   map[*guest]*guestCopy
	sequence uint32
}

// A guestCopy is what one host has for a guest.
type guestCopy struct {
	host *host
	port *forwarder.Port
	file *os.File
	tap  *guesttap.TAP
}

func joinByFerry(t testing.TB, guests ...*guest) *fabric {
	f := &fabric{t: t, hosts: newHosts(t), copies: map[*guest]*guestCopy{}, sequence: 1}
	for _, h := range f.hosts {
		must.Do(t, h.ns.Do(func() (err error) {
			h.Forwarder, err = forwarder.Open(h.addr)
			return err
		}))
		t.Cleanup(func() { h.Close() })
		for _, peer := range f.hosts {
			must.Do(t, h.Admit(peer.addr))
		}
	}
	f.empty = f.hosts[2]
	for i, g := range guests {
		f.start(g, f.stage(g, f.hosts[i]))
		f.announce(g, f.hosts...)
		t.Cleanup(func() {
			g.stop()
			f.copies[g].close()
		})
	}
	return f
}

func (f *fabric) stage(g *guest, h *host) *guestCopy {
	c := &guestCopy{host: h}
	must.Do(f.t, h.ns.Do(func() (err error) {
		c.port, c.file, err = h.NewTAP(g.nic)
		return err
	}))
	c.tap = must.Get(guesttap.New(c.file, guesttap.Options{Queues: 1, Offloads: true}))
	return c
}

func (f *fabric) start(g *guest, c *guestCopy) {
	must.Do(f.t, c.port.Deliver())
	g.run(c.tap.Queues()[0])
	c.tap.Release()
	f.copies[g] = c
}

func (f *fabric) announce(g *guest, to ...*host) {
	for _, h := range to {
		must.Do(f.t, h.Install(location.At(g.nic, f.copies[g].host.addr, f.sequence)))
	}
}

func (c *guestCopy) close() {
	c.tap.Close()
	c.port.Close()
	c.file.Close()
}

// How long a move's steps take.
const pause, routeDelay, lingering = 10 * time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond

// move takes a guest to the empty host, by the steps of a real handover.
func (f *fabric) move(g *guest) {
	from, to := f.copies[g], f.stage(g, f.empty)
	must.Do(f.t, to.port.Expect(from.host.addr))
	from.tap.Hold()
	for !from.tap.Drain(time.Millisecond) {
	}
	g.stop()
	time.Sleep(pause)

	f.sequence++
	f.start(g, to)
	f.announce(g, to.host, from.host)
	must.Do(f.t, from.port.Redirect())
	time.Sleep(routeDelay)
	f.announce(g, f.hosts...)
	time.Sleep(lingering)
	from.close()
	f.empty = from.host
}
