package reflector

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A plainSpeaker is what a third party has been told. Such a peer has no memory
// of sequences, and keeps every route until it is withdrawn, so the reflector
// remembers for it, at the cost of a table. It does no I/O and reads no clock.
type plainSpeaker struct {
	sender evpn.Sender
	told   location.Table
	beaten map[location.Key][]beatenRoute // and not yet withdrawn, the oldest first
	floods *floodRoutes
}

type beatenRoute struct {
	location.Route
	at time.Time
}

func newPlainSpeaker(peer netip.Addr, sender evpn.Sender) *plainSpeaker {
	return &plainSpeaker{sender: sender, beaten: make(map[location.Key][]beatenRoute), floods: newFloodRoutes(peer, sender)}
}

// translate turns the reflector's own updates into ordinary EVPN.
func (s *plainSpeaker) translate(updates []byte, now time.Time) []byte {
	var advertised, withdrawn []location.Route
	for key, old := range s.apply(updates) {
		latest, _ := s.told.Get(key)
		s.floods.noteChange(old, latest)
		held := s.beaten[key]
		if !old.Deleted() {
			held = append(held, beatenRoute{old, now})
		}
		if latest.Deleted() || latest.IP != old.IP || latest.IP6 != old.IP6 {
			withdrawn, held = appendRoutes(withdrawn, held), nil
		}
		if !latest.Deleted() {
			advertised = append(advertised, latest)
		}
		// To the peer, the latest route replaces any other to the same host.
		s.hold(key, slices.DeleteFunc(held, func(r beatenRoute) bool { return r.Host == latest.Host }))
	}
	return s.sender.AppendRoutes(evpn.AppendWithdrawal(nil, withdrawn...), advertised)
}

// repeat returns every route that holds, for a peer whose filters have changed (RFC 2918).
func (s *plainSpeaker) repeat() []byte {
	routes := slices.DeleteFunc(slices.Collect(s.told.All()), location.Route.Deleted)
	return s.sender.AppendFloodRoutes(s.sender.AppendRoutes(nil, routes), slices.SortedFunc(maps.Keys(s.floods.sent), evpn.FloodRoute.Compare))
}

// apply returns what the peer had for each key that the updates change.
func (s *plainSpeaker) apply(updates []byte) map[location.Key]location.Route {
	var routes []location.Route
	for m, size, _ := evpn.Next(updates); size > 0; m, size, _ = evpn.Next(updates) {
		if m.Type == evpn.Update {
			routes, _, _ = evpn.DecodeUpdate(routes, m.Body)
		}
		updates = updates[size:]
	}
	before := make(map[location.Key]location.Route)
	for _, r := range routes {
		old, _ := s.told.Get(r.Key)
		if _, changed := before[r.Key]; s.told.Apply(r) && !changed {
			before[r.Key] = old
		}
	}
	return before
}

// withdrawals ends the routes whose overlap has passed.
func (s *plainSpeaker) withdrawals(now time.Time) []byte {
	var withdrawn []location.Route
	for key, held := range s.beaten {
		for len(held) > 0 && now.Sub(held[0].at) >= routeOverlap {
			withdrawn, held = append(withdrawn, held[0].Route), held[1:]
		}
		s.hold(key, held)
	}
	return evpn.AppendWithdrawal(nil, withdrawn...)
}

func (s *plainSpeaker) hold(key location.Key, held []beatenRoute) {
	if len(held) == 0 {
		delete(s.beaten, key)
	} else {
		s.beaten[key] = held
	}
}

func appendRoutes(routes []location.Route, held []beatenRoute) []location.Route {
	for _, r := range held {
		routes = append(routes, r.Route)
	}
	return routes
}
