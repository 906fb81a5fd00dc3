package liveness

import (
	"net/netip"
	"os"
	"testing"

	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/namespace"
)

func TestAKernelThatAnswersOnlyPingsOrOnlyARPIsFound(t *testing.T) {
	fresh := func() (ns *os.File) {
		must.Do(t, namespace.Fresh(func() (err error) {
			ns, err = os.Open("/proc/thread-self/ns/net")
			return err
		}))
		t.Cleanup(func() { ns.Close() })
		return ns
	}
	here, there := fresh(), fresh()
	in := func(ns *os.File, do func(eth0 netlink.Link) error) {
		t.Helper()
		must.Do(t, namespace.Inside(ns, func() error {
			eth0, _ := netlink.LinkByName("eth0") // which the first call makes
			return do(eth0)
		}))
	}
	in(here, func(netlink.Link) error {
		return netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "eth0"}, PeerName: "eth0", PeerNamespace: netlink.NsFd(there.Fd())})
	})
	for ns, addr := range map[*os.File]string{here: "192.0.2.1/24", there: "192.0.2.2/24"} {
		in(ns, netlink.LinkSetUp)
		in(ns, func(eth0 netlink.Link) error { return netlink.AddrAdd(eth0, must.Get(netlink.ParseAddr(addr))) })
	}
	probe := func() (found bool) {
		in(here, func(netlink.Link) (err error) {
			found, err = ProbeBeneathTCP(t.Context(), netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"))
			return err
		})
		return found
	}
	if !probe() {
		t.Error("a kernel that answers pings was missed")
	}
	in(there, func(netlink.Link) error {
		return os.WriteFile("/proc/sys/net/ipv4/icmp_echo_ignore_all", []byte("1"), 0)
	})
	if !probe() {
		t.Error("a kernel that answers only ARP was missed")
	}
	in(there, func(eth0 netlink.Link) error {
		return netlink.AddrDel(eth0, must.Get(netlink.ParseAddr("192.0.2.2/24")))
	})
	if probe() {
		t.Error("a host that has only just fallen silent was found")
	}
}
