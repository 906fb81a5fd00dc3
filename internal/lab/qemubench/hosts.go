package qemubench

import (
	"errors"
	"net/netip"
	"os"
	"os/exec"

	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/topology"
)

var destinationAddr = netip.MustParseAddr("10.2.0.1")

// hosts is the lab's topology with no Ferry on it. The tenant's network is the
// usual one for plain QEMU: Linux bridges and VXLAN that flood and learn.
type hosts struct {
	network                     *topology.Network
	source, destination, client *host
	tenant                      *topology.Namespace // at client
}

type host struct {
	topology.Node
	ns     *topology.Namespace
	bridge *netlink.Bridge
}

func nic(i int) fleet.NIC {
	return fleet.NIC{MAC: fleet.MAC{2, 0, 0, 0, 0, byte(i)}, IP: netip.AddrFrom4([4]byte{100, 64, 0, byte(i)})}
}

func buildHosts(link fleet.Rate) (h *hosts, err error) {
	h = &hosts{
		source:      &host{Node: topology.Node{Name: "r0h0", Rack: "r0", Addr: netip.MustParseAddr("10.1.0.1"), Link: link}},
		destination: &host{Node: topology.Node{Name: "r1h0", Rack: "r1", Addr: destinationAddr, Link: link}},
		client:      &host{Node: topology.Node{Name: "probe", Addr: netip.MustParseAddr("10.0.4.1")}},
	}
	plan := topology.Plan{
		Racks:  []topology.Rack{{Name: "r0", Uplink: link}, {Name: "r1", Uplink: link}},
		Nodes:  []topology.Node{h.source.Node, h.destination.Node, h.client.Node},
		Switch: func(name string) *exec.Cmd { return sandbox.Self(topology.SwitchVerb, name) },
	}
	if h.network, err = topology.Build(plan); err != nil {
		return nil, err
	}
	for _, host := range []*host{h.source, h.destination, h.client} {
		if host.ns, err = h.network.Namespace(host.Name); err != nil {
			return nil, err
		}
		if err := host.ns.Do(func() error { return host.join(plan.Nodes) }); err != nil {
			return nil, err
		}
	}
	if h.tenant, err = topology.Plug(h.client.ns, "port", nic(200)); err != nil {
		return nil, err
	}
	return h, h.client.ns.Do(func() error { return h.client.attach(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "port"}}) })
}

func (h *host) join(peers []topology.Node) error {
	h.bridge = &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: libvirtd.Bridge}}
	var addrs []netip.Addr
	for _, peer := range peers {
		addrs = append(addrs, peer.Addr)
	}
	return errors.Join(netlink.LinkAdd(h.bridge), netlink.LinkSetUp(h.bridge), libvirtd.Flood(h.bridge, h.Addr, addrs))
}

func (h *host) attach(link netlink.Link) error {
	return errors.Join(netlink.LinkSetMaster(link, h.bridge), netlink.LinkSetUp(link))
}

func (h *host) newTAP(name string) (*os.File, error) {
	tap := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: name}, Mode: netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI, NonPersist: true, Queues: 1}
	if err := h.ns.Do(func() error { return errors.Join(netlink.LinkAdd(tap), h.attach(tap)) }); err != nil {
		return nil, err
	}
	return tap.Fds[0], nil
}
