package libvirt

import (
	"net/netip"
	"regexp"
	"slices"

	virt "github.com/digitalocean/go-libvirt"
)

// This file finds the addresses whose traffic a host filters by the state of its connections. See package connections.

// tracksState matches the rules that libvirt gives to iptables.
var tracksState = regexp.MustCompile(`<(tcp|udp|udplite|sctp|icmp|icmpv6|igmp|esp|ah|all)(-ipv6)?[\s/>]`)

// StatefulAddresses returns, for each interface of a running domain that has such a filter, the addresses
// that the filter has been given or has learned.
func (c *Conn) StatefulAddresses(domain virt.Domain) (interfaces [][]netip.Addr, _ error) {
	live, err := c.Definition(domain)
	if err != nil {
		return nil, err
	}
	var learners []Learner
	for i, card := range live.Interfaces() {
		filter := live.xml.Devices.Interfaces[i].FilterRef
		if filter == nil {
			continue
		}
		texts, err := c.filterTree(filter.Filter)
		if err != nil {
			return nil, err
		}
		if !tracksState.MatchString(texts) {
			continue
		}
		if learners == nil {
			if learners, err = c.LearnersOf(live); err != nil {
				return nil, err
			}
		}
		var known []netip.Addr
		for _, parameter := range filter.Parameters {
			if address, err := netip.ParseAddr(parameter.Value); err == nil && (parameter.Name == "IP" || parameter.Name == "IPV6") {
				known = append(known, address)
			}
		}
		for _, learner := range learners {
			for _, lease := range learner.Leases {
				if learner.MAC == card.MAC {
					known = append(known, lease.IP)
				}
			}
		}
		interfaces = append(interfaces, known)
	}
	return interfaces, nil
}

// Guarded returns the addresses that this host protects, but for one domain's: its own, those in libvirt's
// networks, and those behind the stateful filters of running domains. A filter that does not know its
// guest's address may protect any.
func (c *Conn) Guarded(but virt.Domain) ([]netip.Prefix, error) {
	guarded, err := c.ownPrefixes()
	if err != nil {
		return nil, err
	}
	others, _, err := c.ConnectListAllDomains(1, virt.ConnectListDomainsRunning)
	if err != nil {
		return nil, err
	}
	for _, other := range slices.DeleteFunc(others, func(other virt.Domain) bool { return other.UUID == but.UUID }) {
		interfaces, err := c.StatefulAddresses(other)
		if err != nil && !virt.IsNotFound(err) {
			return nil, cannotTell(other.Name, err)
		}
		for _, known := range interfaces {
			for _, address := range known {
				guarded = append(guarded, netip.PrefixFrom(address, address.BitLen()))
			}
			if !slices.ContainsFunc(known, netip.Addr.Is4) {
				guarded = append(guarded, netip.PrefixFrom(netip.IPv4Unspecified(), 0))
			}
			if !slices.ContainsFunc(known, netip.Addr.Is6) {
				guarded = append(guarded, netip.PrefixFrom(netip.IPv6Unspecified(), 0))
			}
		}
	}
	return guarded, nil
}

func (c *Conn) ownPrefixes() (prefixes []netip.Prefix, _ error) {
	networks, _, err := c.ConnectListAllNetworks(1, virt.ConnectListNetworksActive)
	if err != nil && !hasCode(err, virt.ErrNoSupport) { // a daemon may have no driver for networks
		return nil, err
	}
	var bridges []string
	for _, network := range networks {
		bridge, _ := c.NetworkGetBridgeName(network) // it may have none
		bridges = append(bridges, bridge)
	}
	own, err := hostAddresses(netip.Addr{})
	for _, address := range own {
		prefix := address.Prefix
		if !slices.Contains(bridges, address.Interface) {
			prefix = netip.PrefixFrom(prefix.Addr(), prefix.Addr().BitLen())
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, err
}
