package fleet

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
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

// A TenantNetwork is the ledger's record of a network.
type TenantNetwork struct {
	Tenant string `json:"tenant"`
	VNI    uint32 `json:"vni"`
	Network
}

// TenantPrefix is the subnet of every tenant that has no network of its own.
var TenantPrefix = netip.MustParsePrefix("100.64.0.0/10")

// MaxBroadcastVMs is the most VMs that a tenant may have and still count on broadcast and multicast.
// Making that many copies of one frame keeps a CPU for about 10ms.
const MaxBroadcastVMs = 4096

// MaxInterfaces is the most that all of a fleet's VMs may have. Every host's kernel holds a route for each.
const MaxInterfaces = 1_000_000

// The MTUs that a network may have. IPv6 needs the least.
const (
	MinMTU     = 1280
	DefaultMTU = 1500
	MaxMTU     = 9000
)

// TunnelOverhead is how many bytes the network between hosts must carry beyond a tenant's MTU, for VXLAN.
const TunnelOverhead = 50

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

// CheckAddr says why no VM on the network can have addr, or returns nil.
func (n Network) CheckAddr(addr netip.Addr) error {
	subnet := n.OrDefault().Subnet
	if addr.Is6() {
		subnet = n.Subnet6
	}
	switch {
	case !subnet.IsValid():
		return fmt.Errorf("the tenant's network has no IPv6 subnet, so no VM can have %s", addr)
	case !subnet.Contains(addr):
		return fmt.Errorf("%s is outside the tenant's subnet; choose an address in %s", addr, subnet)
	case addr == subnet.Addr(), addr == n.DHCPServer().Next():
		return fmt.Errorf("%s stands for the whole subnet; choose another address in %s", addr, subnet)
	case addr == n.DHCPServer():
		return fmt.Errorf("%s is the address of the DHCP server; choose another in %s", addr, subnet)
	}
	return nil
}

// maxVirtual is how many virtual IPs one VM may have. It is a guess, for a load balancer.
const maxVirtual = 64

// CheckVirtual says why no VM on the network can have those virtual IPs, or returns nil.
func (n Network) CheckVirtual(virtual Addrs) error {
	addrs := virtual.All()
	if AddrsOf(addrs...) != virtual {
		return errors.New("the virtual IPs are not a list of addresses")
	}
	if len(addrs) > maxVirtual {
		return fmt.Errorf("%d virtual IPs are too many; one VM may have %d", len(addrs), maxVirtual)
	}
	for _, addr := range addrs {
		if err := n.CheckAddr(addr); err != nil {
			return fmt.Errorf("a virtual IP: %w", err)
		}
	}
	return nil
}
