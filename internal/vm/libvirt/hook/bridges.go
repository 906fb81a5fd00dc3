package hook

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/guesttap"
)

// leaveBridges takes the TAPs that are on a tenant's network out of the bridges into which libvirt
// has just put them. QEMU has yet to start.
func (d Domain) leaveBridges() error {
	if !d.Markers.IsJoined(d.UUID) {
		return nil
	}
	joined, found := d.Markers.ReadJoined(d.UUID)
	if !found {
		return fmt.Errorf("cannot read which interfaces of %s are on a tenant's network; restart Ferry's agent", d.Name)
	}
	var domain libvirtxml.Domain
	if err := domain.Unmarshal(string(d.Definition)); err != nil || domain.Devices == nil {
		return err
	}
	for _, nic := range domain.Devices.Interfaces {
		isNIC := func(mac fleet.MAC) bool { return strings.EqualFold(mac.String(), nic.MAC.Address) }
		if nic.MAC == nil || nic.Target == nil || !slices.ContainsFunc(joined.MACs, isNIC) {
			continue
		}
		if err := leaveBridge(nic.Target.Dev); err != nil {
			return fmt.Errorf("take %s of %s out of its bridge: %w", nic.Target.Dev, d.Name, err)
		}
	}
	return nil
}

// leaveBridge also drops the frames that the TAP has been sent. The agent's firewall keeps the
// host's processes from sending into its new group, and a macvlan keeps it from being put back.
func leaveBridge(name string) error {
	tap, err := netlink.LinkByName(name)
	if err != nil || tap.Attrs().MasterIndex == 0 {
		return err
	}
	if master, err := netlink.LinkByIndex(tap.Attrs().MasterIndex); err != nil || master.Type() != "bridge" {
		return err
	}
	err = cmp.Or(netlink.LinkSetGroup(tap, guesttap.Group), netlink.LinkSetNoMaster(tap), netlink.LinkSetTxQLen(tap, 0), netlink.LinkSetTxQLen(tap, tap.Attrs().TxQLen))
	if err != nil {
		return err
	}
	pin := netlink.NewLinkAttrs()
	pin.Name, pin.ParentIndex = fmt.Sprint("fpin", tap.Attrs().Index), tap.Attrs().Index
	_ = netlink.LinkAdd(&netlink.Macvlan{LinkAttrs: pin}) // the agent adds it otherwise
	return nil
}
