package provision

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// checkIsNoControlMachine fails if libvirt has seen a domain use the address of a member of the store, or
// if the domain has one of this controller's own network cards. After a power cut it would wait for itself.
func checkIsNoControlMachine(domain *agentv1.Domain, members []netip.Addr, own []net.HardwareAddr) error {
	const why = ", and an adopted domain cannot autostart until the control plane is up; leave the domain to libvirt, and move it with virsh"
	for _, card := range domain.Interfaces {
		for _, member := range members {
			if slices.Contains(card.Ips, member.String()) {
				return fmt.Errorf("the domain has the address %s of a member of Ferry's store"+why, member)
			}
		}
		if slices.ContainsFunc(own, func(mac net.HardwareAddr) bool { return bytes.Equal(mac, card.Mac) }) {
			return errors.New("the domain runs Ferry's leading controller" + why)
		}
	}
	return nil
}

// ownCards leaves out those without an IPv4 address, such as a macvtap, which has the MAC of its guest.
func ownCards() (macs []net.HardwareAddr) {
	cards, _ := net.Interfaces() // a guard that cannot look must refuse nothing
	for _, card := range cards {
		addresses, _ := card.Addrs() // the interface may have gone
		hasIPv4 := slices.ContainsFunc(addresses, func(address net.Addr) bool {
			prefix, _ := netip.ParsePrefix(address.String())
			return prefix.Addr().Is4() && prefix.Addr().IsGlobalUnicast()
		})
		if hasIPv4 && len(card.HardwareAddr) > 0 {
			macs = append(macs, card.HardwareAddr)
		}
	}
	return macs
}
