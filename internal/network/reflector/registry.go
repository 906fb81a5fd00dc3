package reflector

import (
	"net/netip"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
)

// maxParked is how many routes one host may have waiting for the mirror: many
// times the VMs that a host runs. A route past it is not lost if it is true,
// only late, for the ledger will come to say the same.
const maxParked = 1024

// A registry is what a reflector knows of the ledger, and decides by it which
// routes are true. It does no I/O and reads no clock.
type registry struct {
	incarnation string
	dropped     uint32 // see ledger.Floor
	hosts       ledger.HostAddrs
	vms         map[location.Key]record
	moving      map[location.Key]bool // the VMs that have an open move

	// parked has the claims that the mirror may be too far behind to bear out,
	// by the host that made them. parkedBy counts them.
	parked   map[location.Key]map[netip.Addr]location.Route
	parkedBy map[netip.Addr]int
}

// A record is the part of a VM's ledger entry, or of its tombstone, that bears
// on its route.
type record struct {
	name     string
	nic      addresses
	host     string // empty in a tombstone
	sequence uint32
	next     string // the destination of an open move

	// firm means that host has the VM, or redirects to where it has just gone.
	// It is not if the record is from before the store lost writes.
	firm bool
}

// addresses are what a route carries of a NIC, in a third of its size.
type addresses struct {
	location.Key
	ip, ip6 netip.Addr
}

func addressesOf(nic fleet.NIC) addresses { return addresses{location.KeyOf(nic), nic.IP, nic.IP6} }

// at is a tombstone if host is zero.
func (a addresses) at(host netip.Addr, sequence uint32) location.Route {
	return location.Route{Key: a.Key, IP: a.ip, IP6: a.ip6, Host: host, Sequence: sequence}
}

type verdict string

const (
	accepted verdict = "accepted"
	parked   verdict = "parked"
	rejected verdict = "rejected"
)

func newRegistry() registry {
	return registry{
		hosts:    ledger.HostAddrs{},
		vms:      make(map[location.Key]record),
		moving:   make(map[location.Key]bool),
		parked:   make(map[location.Key]map[netip.Addr]location.Route),
		parkedBy: make(map[netip.Addr]int),
	}
}

// update returns the routes that u shows to be true, and the addresses that it
// shows a host to have left.
func (g *registry) update(u ledger.Update) (facts []location.Route, removed []netip.Addr) {
	removed = g.hosts.Apply(u, u.Incarnation == g.incarnation)
	if u.Reset {
		clear(g.vms)
		clear(g.moving)
		g.dropped = 0
	}
	if u.Floor != nil {
		g.dropped = u.Floor.Dropped
	}
	g.incarnation = u.Incarnation

	note := func(rec record) {
		key := rec.nic.Key
		if old, ok := g.vms[key]; !ok || rec.sequence >= old.sequence {
			g.store(key, rec)
		}
		if route, ok := g.fact(rec); ok {
			facts = append(facts, route)
		}
	}
	for _, t := range u.Tombstones {
		if t.VNI != 0 { // or it is of a domain that never had a route
			note(record{name: t.Name, nic: addressesOf(t.NIC), sequence: t.Sequence, firm: true})
		}
	}
	for _, vm := range u.VMs {
		if vm.Host == "" {
			continue
		}
		for seen := range vm.PerNIC() {
			note(recordOf(vm, seen.NIC, u.Incarnation))
		}
	}
	if len(removed) > 0 && !u.Reset {
		facts = append(facts, g.factsAt(u.Hosts)...)
	}
	for key := range g.parked {
		facts = append(facts, g.unpark(key, g.vms[key])...)
	}
	return facts, removed
}

// factsAt returns the routes to those hosts, one of which has a new address.
func (g *registry) factsAt(hosts []fleet.Host) (facts []location.Route) {
	changed := make(map[string]bool, len(hosts))
	for _, host := range hosts {
		changed[host.Name] = true
	}
	for _, rec := range g.vms {
		if route, ok := g.fact(rec); ok && changed[rec.host] {
			facts = append(facts, route)
		}
	}
	return facts
}

func (g *registry) store(key location.Key, rec record) {
	g.vms[key] = rec
	if rec.next == "" {
		delete(g.moving, key)
	} else {
		g.moving[key] = true
	}
}

// arrivals returns the destination of each open move, with the tenant of its VM.
func (g *registry) arrivals() map[evpn.FloodRoute]bool {
	arrivals := make(map[evpn.FloodRoute]bool)
	for key := range g.moving {
		arrivals[evpn.FloodRoute{VNI: key.VNI, Host: g.hosts[g.vms[key].next]}] = true
	}
	return arrivals
}

func recordOf(vm fleet.VM, nic fleet.NIC, incarnation string) record {
	rec := record{name: vm.Name, nic: addressesOf(nic), host: vm.Host, sequence: vm.Sequence}
	// What never moves cannot have moved in a write that was lost.
	rec.firm = vm.Incarnation == incarnation || vm.Hypervisor == fleet.External
	if vm.Move.State == fleet.Open {
		rec.next = vm.Move.To
	}
	return rec
}

// fact returns the route that rec states, if that needs no host to vouch for it.
func (g *registry) fact(rec record) (location.Route, bool) {
	if rec.host == "" {
		return rec.nic.at(netip.Addr{}, rec.sequence), rec.firm
	}
	host := g.hosts[rec.host]
	return rec.nic.at(host, rec.sequence), rec.firm && host.Is4()
}

// hear judges a route that the host at from has advertised.
func (g *registry) hear(from netip.Addr, claim location.Route) verdict {
	if claim.Host != from {
		return g.judgeSource(from, claim)
	}
	v := g.judge(claim, g.vms[claim.Key])
	if v != parked {
		return v
	}
	if _, again := g.parked[claim.Key][from]; !again {
		if g.parkedBy[from] == maxParked {
			return rejected
		}
		g.parkedBy[from]++
	}
	if g.parked[claim.Key] == nil {
		g.parked[claim.Key] = make(map[netip.Addr]location.Route)
	}
	g.parked[claim.Key][from] = claim
	return parked
}

// judgeSource takes a source's word that its VM runs on the destination of its open move. The
// destination says the same, but its way here may be slow. A lying source harms only a VM that it holds.
func (g *registry) judgeSource(from netip.Addr, claim location.Route) verdict {
	rec := g.vms[claim.Key]
	if rec.firm && from == g.hosts[rec.host] && !claim.Deleted() && g.endsOpenMove(claim, rec) {
		return accepted
	}
	return rejected
}

func (g *registry) endsOpenMove(claim location.Route, rec record) bool {
	return rec.next != "" && claim == rec.nic.at(g.hosts[rec.next], rec.sequence+1)
}

// judge takes a destination's word that the VM runs there. The move was
// opened a whole copy earlier, so the mirror has it, and the route need not
// wait for the store. The worst that a lying destination can do is to be one
// sequence ahead, for a VM that it was being given anyway; an audit repairs that.
func (g *registry) judge(claim location.Route, rec record) verdict {
	switch {
	case rec.host != "" && claim == rec.nic.at(g.hosts[rec.host], rec.sequence):
		return accepted
	case g.endsOpenMove(claim, rec):
		return accepted
	case claim.Sequence < rec.sequence:
		return rejected
	}
	return parked
}

// doubted names up to limit of the VMs that have parked claims.
func (g *registry) doubted(limit int) (names []string) {
	for key := range g.parked {
		if rec := g.vms[key]; rec.host != "" && len(names) < limit {
			names = append(names, rec.name)
		}
	}
	return names
}

// unpark judges one VM's parked claims again, and returns those that were true.
func (g *registry) unpark(key location.Key, rec record) (facts []location.Route) {
	for from, claim := range g.parked[key] {
		v := g.judge(claim, rec)
		if v == accepted {
			facts = append(facts, claim)
		}
		if v != parked {
			delete(g.parked[key], from)
			g.parkedBy[from]--
		}
	}
	if len(g.parked[key]) == 0 {
		delete(g.parked, key)
	}
	return facts
}
