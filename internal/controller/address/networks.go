package address

import (
	"maps"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Usage is how many VMs a tenant has, and the first of them by name.
type Usage struct {
	Count int
	First string
}

// Usage counts a tenant's VMs.
func (b *Book) Usage(tenant string) Usage {
	if n := b.tenants[tenant]; n != nil {
		return n.usage
	}
	return Usage{}
}

// Network returns a tenant's network, if it has one of its own.
func (b *Book) Network(tenant string) (network fleet.TenantNetwork, own bool) {
	n := b.tenants[tenant]
	if n == nil || n.settings == (fleet.Network{}) {
		return fleet.TenantNetwork{}, false
	}
	return fleet.TenantNetwork{Tenant: tenant, VNI: n.vni, Network: n.settings}, true
}

// Networks lists the networks that tenants have of their own, by tenant.
func (b *Book) Networks() (networks []fleet.TenantNetwork) {
	for _, tenant := range slices.Sorted(maps.Keys(b.tenants)) {
		if network, own := b.Network(tenant); own {
			networks = append(networks, network)
		}
	}
	return networks
}

// VNI returns the tenant's VNI, or else the one that it would be given.
func (b *Book) VNI(tenant string) uint32 {
	vni, _ := b.vni(tenant, 0) // only a VNI that is asked for can be refused
	return vni
}
