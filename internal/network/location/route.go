// Package location decides which host a VM's packets go to.
//
// The route with the highest mobility sequence wins, in whatever order routes
// arrive (RFC 7432, section 15). Unlike plain EVPN, a table outlasts its sessions: a
// route stays until a newer one replaces it, and a deleted VM leaves a
// tombstone, which goes only once no older route is left anywhere. The package does no I/O and reads no clock. Whether a route is
// true is for the reflectors to check.
package location

import (
	"fmt"
	"net/netip"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Key names a VM's interface. One MAC may exist in many tenants.
type Key struct {
	VNI uint32    `json:"vni"` // 24 bits
	MAC fleet.MAC `json:"mac"`
}

// KeyOf is the key of the routes to nic.
func KeyOf(nic fleet.NIC) Key { return Key{nic.VNI, nic.MAC} }

func (k Key) String() string { return fmt.Sprintf("%d/%s", k.VNI, k.MAC) }

// A Route says where a VM is.
type Route struct {
	Key
	IP       netip.Addr `json:"ip,omitzero"`   // the VM's own, for ARP
	IP6      netip.Addr `json:"ip6,omitzero"`  // and for neighbour discovery, if it has one
	Host     netip.Addr `json:"host,omitzero"` // its IPv4 tunnel endpoint; zero in a tombstone
	Sequence uint32     `json:"sequence"`
}

// At is the route that puts nic on host.
func At(nic fleet.NIC, host netip.Addr, sequence uint32) Route {
	return Route{KeyOf(nic), nic.IP, nic.IP6, host, sequence}
}

// Tombstone is the route that ends all of nic's up to and including sequence.
func Tombstone(nic fleet.NIC, sequence uint32) Route { return At(nic, netip.Addr{}, sequence) }

// Deleted reports whether r is a tombstone.
func (r Route) Deleted() bool { return !r.Host.IsValid() }

// Beats reports whether r replaces old, a route of the same key.
//
// The ledger gives a sequence to one host only, so the one tie that should
// occur is with a tombstone. The others are broken as RFC 7432 has it, so that
// every table ends the same whatever it is told.
func (r Route) Beats(old Route) bool {
	switch {
	case r.Sequence != old.Sequence:
		return r.Sequence > old.Sequence
	case r.Host != old.Host:
		return r.Host.Less(old.Host) // the zero Host of a tombstone is lowest
	case r.IP != old.IP:
		return old.IP.Less(r.IP) // a route with an address beats one without
	}
	return old.IP6.Less(r.IP6)
}

func (r Route) String() string {
	if r.Deleted() {
		return fmt.Sprintf("%s deleted@%d", r.Key, r.Sequence)
	}
	return fmt.Sprintf("%s %s@%d", r.Key, r.Host, r.Sequence)
}
