package fleet

import (
	"cmp"
	"encoding/binary"
	"net/netip"
)

// A Network is what a tenant's guests are told of the network that they are on. Tenants
// are isolated from each other, so their subnets may overlap.
type Network struct {
	Subnet  netip.Prefix `json:"subnet"`
	Gateway netip.Addr   `json:"gateway,omitzero"`

	Subnet6  netip.Prefix `json:"subnet6,omitzero"`
	Gateway6 netip.Addr   `json:"gateway6,omitzero"`

	DNS Addrs `json:"dns,omitzero"`
	MTU int   `json:"mtu"`
}

// TenantPrefix is the subnet of every tenant that has no network of its own.
var TenantPrefix = netip.MustParsePrefix("100.64.0.0/10")

// The MTUs that a network may have. IPv6 needs the least.
const (
	MinMTU     = 1280
	DefaultMTU = 1500
	MaxMTU     = 9000
)

// OrDefault returns n, or if that is zero, the network of a tenant that has none of its own.
func (n Network) OrDefault() Network {
	return cmp.Or(n, Network{Subnet: TenantPrefix, MTU: DefaultMTU})
}

// DHCPServerMAC is the MAC of every network's DHCPServer.
var DHCPServerMAC = MAC{0x06, 0xfe, 0, 0, 0, 0x67}

// DHCPServer is the address from which each host answers its own guests' DHCP. It is
// the last before the subnet's broadcast address.
func (n Network) DHCPServer() netip.Addr {
	subnet := n.OrDefault().Subnet
	addr := subnet.Addr().As4()
	broadcast := binary.BigEndian.Uint32(addr[:]) | ^uint32(0)>>subnet.Bits()
	binary.BigEndian.PutUint32(addr[:], broadcast-1)
	return netip.AddrFrom4(addr)
}
