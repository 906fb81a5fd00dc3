package reflector

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
)

// floodRoutes is the type-3 routes that one third party has been sent: those of the
// tenants that have a VM on it, or on a VTEP for which it may speak.
// They follow from the type-2 routes and the open moves, so no
// host advertises one, and none can lie about one. It does no I/O and reads no clock.
type floodRoutes struct {
	peer    netip.Addr
	sender  evpn.Sender
	keyless []netip.Addr // see Reflector.keyless

	tenants  map[uint32]bool          // that the peer serves; nil if they must be found again
	vms      map[evpn.FloodRoute]int  // how many each host has, of those tenants
	arrivals map[evpn.FloodRoute]bool // the destinations of open moves

	changed  map[evpn.FloodRoute]bool // since the last updates
	sent     map[evpn.FloodRoute]bool
	unwanted map[evpn.FloodRoute]time.Time // of those sent, and since when
}

func newFloodRoutes(peer netip.Addr, sender evpn.Sender) *floodRoutes {
	return &floodRoutes{
		peer: peer, sender: sender,
		changed: map[evpn.FloodRoute]bool{}, sent: map[evpn.FloodRoute]bool{}, unwanted: map[evpn.FloodRoute]time.Time{},
	}
}

// noteChange is told of each type-2 route that changes.
func (f *floodRoutes) noteChange(old, latest location.Route) {
	if f.serves(old) || f.serves(latest) {
		f.tenants = nil
	}
	f.countVM(old, -1)
	f.countVM(latest, 1)
}

func (f *floodRoutes) serves(r location.Route) bool {
	return r.Host == f.peer || slices.Contains(f.keyless, r.Host)
}

func (f *floodRoutes) noteKeyless(keyless []netip.Addr) {
	if !slices.Equal(keyless, f.keyless) {
		f.keyless, f.tenants = keyless, nil
	}
}

func (f *floodRoutes) countVM(r location.Route, change int) {
	if !f.tenants[r.VNI] || r.Deleted() {
		return
	}
	route := evpn.FloodRoute{VNI: r.VNI, Host: r.Host}
	f.vms[route] += change
	if f.vms[route] == 0 {
		delete(f.vms, route)
	}
	f.changed[route] = true
}

// recount reads the whole table, which takes tens of milliseconds. A move never calls for it.
func (f *floodRoutes) recount(told *location.Table) {
	f.tenants = map[uint32]bool{}
	f.vms = map[evpn.FloodRoute]int{}
	for r := range told.All() {
		if f.serves(r) {
			f.tenants[r.VNI] = true
		}
	}
	for r := range told.All() {
		f.countVM(r, 1)
	}
	maps.Copy(f.changed, f.sent)
	maps.Copy(f.changed, f.arrivals)
}

// noteArrivals is told where VMs are being moved to. The peer floods to those hosts ahead of
// time, because it would learn of a VM's new place only some 50ms after the VM runs there.
func (f *floodRoutes) noteArrivals(arrivals map[evpn.FloodRoute]bool) {
	maps.Copy(f.changed, f.arrivals)
	maps.Copy(f.changed, arrivals)
	f.arrivals = arrivals
}

func (f *floodRoutes) wants(route evpn.FloodRoute) bool {
	hasVM := f.vms[route] > 0 || f.arrivals[route]
	return hasVM && f.tenants[route.VNI] && route.Host.Is4() && route.Host != f.peer
}

// updates returns what the peer must be sent, given the type-2 routes that it has. A route
// is withdrawn only when it has been unwanted for routeOverlap, because a move may be settled
// in the ledger before the peer is sent its route.
func (f *floodRoutes) updates(told *location.Table, now time.Time) []byte {
	if f.tenants == nil {
		f.recount(told)
	}
	added := f.sender.AppendFloodRoutes(nil, f.takeChanges(now))
	return evpn.AppendFloodWithdrawals(added, f.takeExpired(now))
}

// takeChanges returns the routes that are new to the peer, and notes those that are newly unwanted.
func (f *floodRoutes) takeChanges(now time.Time) (added []evpn.FloodRoute) {
	for route := range f.changed {
		switch wanted := f.wants(route); {
		case wanted && f.sent[route]:
			delete(f.unwanted, route)
		case wanted:
			f.sent[route] = true
			added = append(added, route)
		case f.sent[route] && f.unwanted[route].IsZero():
			f.unwanted[route] = now
		}
	}
	f.changed = map[evpn.FloodRoute]bool{}
	slices.SortFunc(added, evpn.FloodRoute.Compare)
	return added
}

func (f *floodRoutes) takeExpired(now time.Time) (expired []evpn.FloodRoute) {
	for route, since := range f.unwanted {
		if now.Sub(since) >= routeOverlap {
			expired = append(expired, route)
			delete(f.unwanted, route)
			delete(f.sent, route)
		}
	}
	slices.SortFunc(expired, evpn.FloodRoute.Compare)
	return expired
}
