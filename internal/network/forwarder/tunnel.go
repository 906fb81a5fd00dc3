package forwarder

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file keeps the one VXLAN device. A device that is up has its UDP port to itself, and the operator's
// own VXLAN may need that port, now or when a manager first makes a tunnel. So Ferry's stays down until the
// host has a route or a port, and for as long as the host has another. Its filter holds the tables even so.

// openTunnel finds or makes the device. It has no tenant or peer of its own: the programs give those
// frame by frame. With an index of zero, the kernel picks one.
func openTunnel(links *netlink.Handle, index int) (netlink.Link, error) {
	attrs := netlink.NewLinkAttrs()
	attrs.Name, attrs.Index = tunnelName, index
	attrs.MTU = fleet.MaxMTU // each port has its own network's
	err := links.LinkAdd(&netlink.Vxlan{LinkAttrs: attrs, FlowBased: true, Port: vxlanPort})
	if errors.Is(err, unix.EEXIST) { // it has the name, or its like has the port
		err = links.LinkAdd(&netlink.Vxlan{LinkAttrs: attrs, FlowBased: true, Port: parkedPort})
	}
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return nil, fmt.Errorf("make the tunnel %s: %w", tunnelName, err)
	}
	tunnel, err := links.LinkByName(tunnelName)
	if err != nil {
		return nil, err
	}
	return tunnel, links.LinkSetMTU(tunnel, attrs.MTU) // an earlier version made it smaller
}

// parkedPort is that of a device which could not even be made with its own. Such a device is never up.
const parkedPort = 9

// keepTunnel mends the tunnel, and has the firewall suit it. The caller holds mending, or is Open.
func (f *Forwarder) keepTunnel() error {
	needed := f.needsTunnel.Load()
	err := f.mendTunnel(needed)
	switch {
	case !needed:
		f.firewall.want(allowAll)
	case err != nil:
		f.firewall.want(allowDevices)
	default:
		f.firewall.want(allowOwnTunnel)
	}
	if needed && err == nil {
		err = f.firewall.keep() // no tenant's VM may run without its rules
	}
	if err != nil {
		return fmt.Errorf("the tunnel %s of the host %s is out of order: %w; only a domain on your own networks can run there", tunnelName, f.self, err)
	}
	return nil
}

// mendTunnel makes the tunnel again with its old index, which every loaded program knows.
func (f *Forwarder) mendTunnel(needed bool) error {
	index := f.tunnel.Attrs().Index
	link, err := f.links.LinkByIndex(index)
	var taken error
	if err != nil || !isUp(link) {
		taken = checkPortIsFree(f.links)
	}
	if tunnel, is := link.(*netlink.Vxlan); is && tunnel.Port == parkedPort && taken == nil {
		if err := f.links.LinkDel(link); err != nil {
			return err
		}
		link, err = f.links.LinkByIndex(index)
	}
	if errors.As(err, new(netlink.LinkNotFoundError)) || err == nil && link.Attrs().MTU != fleet.MaxMTU {
		link, err = openTunnel(f.links, index)
	}
	if err != nil {
		return err
	}
	if link.Attrs().Index != index {
		return errors.New("another device has taken its name")
	}
	attached, err := f.hasProgram(link)
	if err == nil && !attached {
		err = setProgram(f.links, link, f.kernel.FromTunnel)
	}
	if err := cmp.Or(err, taken); err != nil || !needed || isUp(link) {
		return err
	}
	return bringUp(f.links, link)
}

// CheckPortIsFree fails if another VXLAN device of this host has the tunnel's UDP port, or would if it were up.
func CheckPortIsFree() error { return checkPortIsFree(new(netlink.Handle)) }

func checkPortIsFree(links *netlink.Handle) error {
	all, err := wholeDump(links.LinkList)
	for _, link := range all {
		if other, is := link.(*netlink.Vxlan); is && other.Port == vxlanPort && other.Name != tunnelName {
			return fmt.Errorf("the device %s has UDP port %d", other.Name, vxlanPort)
		}
	}
	return err
}

// UsesTunnel reports whether the tunnel should be up.
func (f *Forwarder) UsesTunnel() bool { return f.needsTunnel.Load() && checkPortIsFree(f.links) == nil }

// TryTunnel brings the tunnel up, and installs all the firewall's rules, as a host's first route would.
func (f *Forwarder) TryTunnel() error {
	f.needsTunnel.Store(true)
	f.mending.Lock()
	defer f.mending.Unlock()
	return f.keepTunnel()
}
