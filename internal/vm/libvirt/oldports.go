package libvirt

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt/ovs"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file keeps a guest out of a port of Open vSwitch that another domain has left.
//
// Such a port outlasts its TAP, and takes the next device of that name into its VLAN. It may belong to a
// domain that is only shut off, so Ferry does not delete it, and takes the guest to another host.

// A NamedTAP is one that libvirt makes under the definition's own name, and does not plug.
type NamedTAP struct {
	MAC    fleet.MAC `json:"mac"` // the guest's
	Device string    `json:"device"`

	// HasSettings means that its host has a port of that name which is not plain.
	HasSettings bool `json:"has_settings,omitzero"`
}

// namedTAPsOf describes a definition's on this host. If Open vSwitch does not answer, each may have settings.
func namedTAPsOf(text string) (taps []NamedTAP) {
	definition, err := Parse(text)
	if err != nil {
		return nil // vetting reports bad XML
	}
	for _, card := range definition.Interfaces() {
		if card.IsUnplugged && card.Device != "" && !vet.IsNamedByLibvirt(card.Device) {
			taps = append(taps, NamedTAP{MAC: card.MAC, Device: card.Device})
		}
	}
	if len(taps) == 0 {
		return nil
	}
	ports, err := ovs.Read()
	for i, tap := range taps {
		port, found := ports.Find(tap.Device)
		taps[i].HasSettings = err != nil || found && !port.Plain
	}
	return taps
}

// CheckNoOldPorts fails if a TAP of a vetted definition would fall into a port that is not the guest's.
func (o Origin) CheckNoOldPorts(text string) error {
	if len(o.NamedTAPs) == 0 {
		return nil
	}
	definition, err := Parse(text)
	if err != nil {
		return err
	}
	ports, err := ovs.Read()
	if err != nil {
		return err
	}
	var failures []error
	for _, card := range definition.Interfaces() { // a move hook may have changed them
		i := slices.IndexFunc(o.NamedTAPs, func(tap NamedTAP) bool { return tap.MAC == card.MAC })
		port, found := ports.Find(card.Device)
		if _, errDevice := net.InterfaceByName(card.Device); i < 0 || !card.IsUnplugged || !found || errDevice == nil {
			continue // a device of that name has a refusal of its own
		}
		if o.NamedTAPs[i].isStrangerTo(port) {
			failures = append(failures, fmt.Errorf("its Open vSwitch has a port named %s in %s, with a VLAN or other settings that the interface %s does not have; "+
				"if that port's domain is gone, run `ovs-vsctl del-port %[1]s` there, or else have a move hook provide the port", port.Name, port.Bridge, card.MAC))
		}
	}
	return Obstacles(failures...)
}

// isStrangerTo compares no VLANs, since a manager may number them anew on each host.
func (t NamedTAP) isStrangerTo(port ovs.Interface) bool {
	if mac, isLabelled := port.Labels["attached-mac"]; isLabelled && !strings.EqualFold(mac, t.MAC.String()) {
		return true
	}
	return !port.Plain && !t.HasSettings
}
