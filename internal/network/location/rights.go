package location

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Right says that a VM may claim an address that its route does not have. With the zero Key, it
// says that the host with that address is a third party, whose frames are taken on trust.
// With only the MAC zero, it keeps the address for its other holders and for third parties.
type Right struct {
	Key
	Addr netip.Addr
}

// defaultRouter is the address by which guests know their network's IPv6 gateway.
var defaultRouter = netip.MustParseAddr("fe80::1")

// RightsOf returns what the VM's own host lets it claim, besides the addresses in its routes.
func RightsOf(vm fleet.Spec) (rights []Right) {
	for seen := range vm.PerNIC() {
		addrs := seen.Virtual.All()
		if gateway := seen.Network.Gateway6; gateway.IsValid() && (gateway == seen.IP6 || slices.Contains(addrs, gateway)) {
			addrs = append(addrs, defaultRouter)
		}
		for _, addr := range addrs {
			rights = append(rights, Right{Key: KeyOf(seen.NIC), Addr: addr})
		}
	}
	return rights
}

// ReserveGateways returns the rights that keep a network's gateways from any VM that does not hold them.
func ReserveGateways(vni uint32, network fleet.Network) (rights []Right) {
	nobody := Key{VNI: vni}
	if network.Gateway.IsValid() {
		rights = append(rights, Right{nobody, network.Gateway})
	}
	if network.Gateway6.IsValid() {
		rights = append(rights, Right{nobody, network.Gateway6}, Right{nobody, defaultRouter})
	}
	return rights
}

// IsThirdParty reports whether the right is a host's.
func (r Right) IsThirdParty() bool { return r.Key == Key{} }

// Compare orders rights.
func (r Right) Compare(other Right) int {
	return cmp.Or(cmp.Compare(r.VNI, other.VNI), bytes.Compare(r.MAC[:], other.MAC[:]), r.Addr.Compare(other.Addr))
}

// A RightList is all the rights at one revision of the ledger. It is never changed, so it can be shared.
type RightList struct {
	Incarnation string // the store's; revisions are comparable only within one
	Revision    int64
	Rights      []Right // in order, each once
}

// A RightChanges turns one RightList into another.
type RightChanges struct {
	Incarnation    string
	Revision       int64
	Added, Removed []Right // in order
}

// ChangesTo returns what turns l into next.
func (l RightList) ChangesTo(next RightList) RightChanges {
	return RightChanges{next.Incarnation, next.Revision, without(next.Rights, l.Rights), without(l.Rights, next.Rights)}
}

// Apply returns the list after the changes.
func (l RightList) Apply(c RightChanges) RightList {
	return RightList{c.Incarnation, c.Revision, SortRights(append(without(l.Rights, c.Removed), c.Added...))}
}

// SortRights puts rights in order, each once, in place.
func SortRights(rights []Right) []Right {
	slices.SortFunc(rights, Right.Compare)
	return slices.Compact(rights)
}

// without takes two lists that are in order.
func without(rights, unwanted []Right) (rest []Right) {
	for _, r := range rights {
		for len(unwanted) > 0 && unwanted[0].Compare(r) < 0 {
			unwanted = unwanted[1:]
		}
		if len(unwanted) == 0 || unwanted[0] != r {
			rest = append(rest, r)
		}
	}
	return rest
}
