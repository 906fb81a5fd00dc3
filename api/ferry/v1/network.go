package ferryv1

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"github.com/tallowmere/ferry/internal/fleet"
)

const (
	// The smallest subnets that have room for a few VMs, and the largest that anybody is given.
	longestSubnet, longestSubnet6   = 29, 124
	shortestSubnet, shortestSubnet6 = 8, 32

	maxNameServers = 6 // three of each family, which is all that a guest's resolver uses
)

// NetworkOf describes n, which has that many VMs.
func NetworkOf(n fleet.TenantNetwork, vms int) *Network {
	out := &Network{
		Tenant: n.Tenant, Vni: n.VNI, Subnet: n.Subnet.String(), Gateway: n.Gateway.String(),
		Dns: n.DNS.Strings(), Mtu: int32(n.MTU), Vms: int32(vms),
	}
	if n.Subnet6.IsValid() {
		out.Subnet6 = n.Subnet6.String()
		out.Gateway6 = n.Gateway6.String()
	}
	return out
}

// Fleet checks r and fills in its defaults. The VNI stays zero, for the controller to assign.
func (r *CreateNetworkRequest) Fleet() (fleet.TenantNetwork, error) {
	n := fleet.TenantNetwork{Tenant: r.Name}
	if err := checkName(r.Name); err != nil {
		return n, err
	}
	n.MTU = cmp.Or(int(r.Mtu), fleet.DefaultMTU)
	if n.MTU < fleet.MinMTU || n.MTU > fleet.MaxMTU {
		return n, fmt.Errorf("an MTU of %d is not supported; choose one from %d to %d", n.MTU, fleet.MinMTU, fleet.MaxMTU)
	}
	if len(r.Dns) > maxNameServers {
		return n, fmt.Errorf("%d DNS servers are too many; name at most %d", len(r.Dns), maxNameServers)
	}
	var err error
	n.DNS, err = fleet.ParseAddrs(r.Dns)
	if err != nil {
		return n, err
	}
	return n, cmp.Or(r.ipv4(&n.Network), r.ipv6(&n.Network))
}

func (r *CreateNetworkRequest) ipv4(n *fleet.Network) (err error) {
	n.Subnet, err = netip.ParsePrefix(r.Subnet)
	if err != nil || !n.Subnet.Addr().Is4() {
		return fmt.Errorf("%q is not an IPv4 subnet; write it like 10.1.0.0/24", r.Subnet)
	}
	if err := checkSubnet(n.Subnet, shortestSubnet, longestSubnet); err != nil {
		return err
	}
	n.Gateway, err = gatewayOf(*n, n.Subnet, r.Gateway)
	return err
}

func (r *CreateNetworkRequest) ipv6(n *fleet.Network) (err error) {
	if r.Subnet6 == "" && r.Gateway6 != "" {
		return errors.New("an IPv6 gateway needs an IPv6 subnet; add one, or leave the gateway out")
	}
	if r.Subnet6 == "" {
		return nil
	}
	n.Subnet6, err = netip.ParsePrefix(r.Subnet6)
	if err != nil || !n.Subnet6.Addr().Is6() || n.Subnet6.Addr().Is4In6() {
		return fmt.Errorf("%q is not an IPv6 subnet; write it like fd00:1::/64", r.Subnet6)
	}
	if err := checkSubnet(n.Subnet6, shortestSubnet6, longestSubnet6); err != nil {
		return err
	}
	n.Gateway6, err = gatewayOf(*n, n.Subnet6, r.Gateway6)
	return err
}

// unusable are the ranges that hold no ordinary unicast addresses.
var unusable = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("169.254.0.0/16"), netip.MustParsePrefix("224.0.0.0/3"),
	netip.MustParsePrefix("::/8"), netip.MustParsePrefix("fe80::/10"), netip.MustParsePrefix("ff00::/8"),
}

func checkSubnet(subnet netip.Prefix, shortest, longest int) error {
	if subnet.Bits() < shortest || subnet.Bits() > longest {
		return fmt.Errorf("the subnet %s is too large or too small; give it a length from /%d to /%d", subnet, shortest, longest)
	}
	if subnet != subnet.Masked() {
		return fmt.Errorf("%s is an address in a subnet; the subnet is %s", subnet, subnet.Masked())
	}
	for _, special := range unusable {
		if subnet.Overlaps(special) {
			return fmt.Errorf("the subnet %s overlaps %s, which guests cannot use; choose another", subnet, special)
		}
	}
	return nil
}

func gatewayOf(n fleet.Network, subnet netip.Prefix, text string) (netip.Addr, error) {
	if text == "" {
		return subnet.Addr().Next(), nil
	}
	gateway, err := netip.ParseAddr(text)
	if err != nil || !subnet.Contains(gateway) {
		return gateway, fmt.Errorf("the gateway %q is not an address in %s", text, subnet)
	}
	if err := n.CheckAddr(gateway); err != nil {
		return gateway, fmt.Errorf("the gateway: %w", err)
	}
	return gateway, nil
}
