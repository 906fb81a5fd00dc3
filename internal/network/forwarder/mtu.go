package forwarder

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/fleet"
)

// CheckMTUs fails if the host would refuse any of a VM's ports for its MTU.
func (f *Forwarder) CheckMTUs(nics []fleet.NIC) error {
	for _, nic := range nics {
		if err := f.checkMTU(nic); err != nil {
			return err
		}
	}
	return nil
}

// checkMTU refuses a new port whose network's packets this host's link could not receive. A port
// of the default MTU is never refused: every host must carry that, as `ferry doctor` checks.
func (f *Forwarder) checkMTU(nic fleet.NIC) error {
	mtu := nic.Network.OrDefault().MTU
	if mtu <= fleet.DefaultMTU {
		return nil
	}
	link, err := f.linkWith(f.self)
	if err != nil {
		return fmt.Errorf("find the interface that has the host's address %s: %w", f.self, err)
	}
	if needed := mtu + fleet.TunnelOverhead; link.MTU < needed {
		return fmt.Errorf("the tenant's network has an MTU of %d, which needs %d between hosts, but %s of the host %s has %d; raise it there and on the switches, or use another host",
			mtu, needed, link.Name, f.self, link.MTU)
	}
	return nil
}

// LinkMTU is the MTU of the host's link when Tend last looked, or zero. It never waits for the kernel.
func (f *Forwarder) LinkMTU() uint32 { return f.linkMTU.Load() }

func (f *Forwarder) noteLinkMTU() {
	if link, err := f.linkWith(f.self); err == nil { // checkMTU reports the error to whoever needs the MTU
		f.linkMTU.Store(uint32(link.MTU))
	}
}

func (f *Forwarder) linkWith(wanted netip.Addr) (*netlink.LinkAttrs, error) {
	for {
		addrs, err := f.links.AddrList(nil, netlink.FAMILY_V4)
		for _, addr := range addrs {
			if !addr.IP.Equal(wanted.AsSlice()) {
				continue
			}
			link, err := f.links.LinkByIndex(addr.LinkIndex)
			if err != nil {
				return nil, err
			}
			return link.Attrs(), nil
		}
		if err == nil {
			return nil, errors.New("no interface has that address")
		}
		if !errors.Is(err, netlink.ErrDumpInterrupted) { // by another interface's coming or going
			return nil, err
		}
	}
}
