package libvirt

import (
	"errors"
	"fmt"
	"slices"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt/ovs"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file takes care of the TAPs that libvirt makes and does not plug: those of the type ethernet.
//
// The destination plugs a plain port itself. It cannot copy any other, since a manager such as
// Neutron numbers VLANs anew on each host, and the same tag could lead into another tenant's network.

// A Port says how something other than libvirt has connected a TAP.
type Port struct {
	MAC    fleet.MAC `json:"mac"` // the guest's
	Device string    `json:"device"`

	// Bridge is empty if the host routes to the TAP.
	Bridge string     `json:"bridge,omitzero"`
	OVS    bool       `json:"ovs,omitzero"`
	Switch Properties `json:"switch,omitzero"` // of the bridge

	// Labels are the external_ids of an interface of Open vSwitch, for a move hook.
	Labels map[string]string `json:"labels,omitempty"`

	// Plain means that the bridge's name says all about the port.
	Plain bool `json:"plain,omitzero"`
}

func (p Port) isSame(other Port) bool {
	return p.MAC == other.MAC && p.Bridge == other.Bridge && p.Plain == other.Plain
}

// portsOf finds them for a running domain.
func portsOf(live *Definition) (ports []Port, err error) {
	for _, card := range live.Interfaces() {
		if !card.IsUnplugged {
			continue
		}
		port, connected, err := findPort(card)
		if err == nil && port.Plain {
			port.Switch, err = linkProperties(port.Bridge, true)
		}
		if err != nil {
			return nil, fmt.Errorf("find out how the interface %s of %s is connected: %w", card.MAC, live.Name(), err)
		}
		if connected {
			ports = append(ports, port)
		}
	}
	return ports, nil
}

func findPort(card Interface) (port Port, connected bool, err error) {
	port = Port{MAC: card.MAC, Device: card.Device}
	link, linkErr := netlink.LinkByName(card.Device)
	switches, ovsErr := ovs.Read()
	if err := errors.Join(linkErr, ovsErr); err != nil {
		return port, false, err
	}
	if plugged, found := switches.Find(card.Device); found {
		// Open vSwitch keeps a port by its name, and libvirt may give a name of its own to another domain.
		port.Bridge, port.OVS, port.Plain = plugged.Bridge, true, plugged.Plain && !vet.IsNamedByLibvirt(card.Device)
		port.Labels = plugged.Labels
		return port, true, nil
	}
	if link.Attrs().MasterIndex == 0 {
		routes, err := listWhole(func() ([]netlink.Route, error) { return netlink.RouteList(link, netlink.FAMILY_ALL) })
		isAdded := func(r netlink.Route) bool { return r.Dst != nil && r.Dst.IP.IsGlobalUnicast() }
		return port, slices.ContainsFunc(routes, isAdded), err
	}
	master, err := netlink.LinkByIndex(link.Attrs().MasterIndex)
	if err != nil {
		return port, false, err
	}
	port.Bridge = master.Attrs().Name
	if bridge, is := master.(*netlink.Bridge); is {
		settings, err := listWhole(func() (netlink.Protinfo, error) { return netlink.LinkGetProtinfo(link) })
		port.Plain = !filtersVLANs(bridge) && !settings.Isolated
		return port, true, err
	}
	return port, true, nil
}

// WithoutPorts returns the origin less the ports that a move hook provides, by their TAPs' names or their MACs.
func (o Origin) WithoutPorts(provided []string) Origin {
	isProvided := func(device string, mac fleet.MAC) bool {
		return slices.Contains(provided, device) || slices.Contains(provided, mac.String())
	}
	o.Ports = slices.DeleteFunc(slices.Clone(o.Ports), func(p Port) bool { return isProvided(p.Device, p.MAC) })
	o.NamedTAPs = slices.DeleteFunc(slices.Clone(o.NamedTAPs), func(t NamedTAP) bool { return isProvided(t.Device, t.MAC) })
	return o
}

// eachPort calls do for those ports whose interfaces are still of the type ethernet, which a move hook
// may have changed. It returns all the errors.
func eachPort(definition *Definition, ports []Port, do func(port Port, device string) error) error {
	var failures []error
	for _, card := range definition.Interfaces() {
		if i := slices.IndexFunc(ports, func(p Port) bool { return p.MAC == card.MAC }); i >= 0 && card.IsUnplugged {
			failures = append(failures, do(ports[i], card.Device))
		}
	}
	return Obstacles(failures...)
}

// checkPorts fails if an interface of a vetted definition would have no network on this host.
func checkPorts(running string, ports []Port) error {
	if len(ports) == 0 {
		return nil
	}
	definition, err := Parse(running)
	if err != nil {
		return err
	}
	return eachPort(definition, ports, func(port Port, _ string) error {
		if port.Plain {
			return surveyor{}.check(dependency{kind: bridge, name: port.Bridge}, port.Switch)
		}
		how := fmt.Sprintf("plugged into %.20s with settings of its own", port.Bridge)
		if port.Bridge == "" {
			how = "given routes"
		}
		return fmt.Errorf("nothing would connect the interface %s, which a manager has %s; "+
			"have a move hook connect it, and write that MAC to its file `provides`, as /usr/share/ferry/examples/plug-openvswitch does", port.MAC, how)
	})
}

// PlugPorts connects the TAPs of an arriving domain as they were on its source. The ports have passed a Reception.
func (c *Conn) PlugPorts(domain virt.Domain, ports []Port) error {
	if len(ports) == 0 {
		return nil
	}
	live, err := c.Definition(domain)
	if err != nil {
		return err
	}
	return eachPort(live, ports, func(port Port, device string) error {
		if err := port.plug(device); err != nil {
			return fmt.Errorf("plug %s into %.20s: %w", device, port.Bridge, err)
		}
		return nil
	})
}

func (p Port) plug(device string) error {
	switches, err := ovs.Read()
	if err != nil {
		return err
	}
	if old, found := switches.Find(device); found {
		if !old.Plain && !vet.IsNamedByLibvirt(device) {
			return nil // a hook of libvirt's has plugged it, since CheckNoOldPorts has passed
		}
		// A port that has outlived an earlier device may be in another bridge, or never take up the new one.
		if err := ovs.Unplug(old); err != nil {
			return err
		}
	}
	link, linkErr := netlink.LinkByName(device)
	bridge, bridgeErr := netlink.LinkByName(p.Bridge)
	switch err := errors.Join(linkErr, bridgeErr); {
	case err != nil:
		return err
	case !p.OVS && link.Attrs().MasterIndex != 0:
		return nil // a hook of libvirt's has plugged it
	case !p.OVS && bridge.Type() != "bridge":
		return errors.New("that is no bridge")
	}
	// A bridge takes on the smallest MTU of its ports.
	if err := netlink.LinkSetMTU(link, max(link.Attrs().MTU, bridge.Attrs().MTU)); err != nil {
		return err
	}
	if p.OVS {
		return ovs.Plug(p.Bridge, device)
	}
	return netlink.LinkSetMaster(link, bridge)
}
