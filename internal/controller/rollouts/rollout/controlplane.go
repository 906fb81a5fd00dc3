package rollout

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// This file keeps two parts of the control plane from being out of service at once.

// noRack is how an operator says that no further rack holds a control machine.
const noRack = "none"

// placeControlPlane adds to a new order the racks that its control machines have named. It refuses to close
// several racks at once if nobody has said where one of those machines stands, and its address does not tell.
func placeControlPlane(order *ferryv1.RolloutOrder, v *View) error {
	var operatorHasSaid bool
	var unplaced, racks []string
	inRacks := 0
	for _, named := range order.ControlPlane {
		addr, err := netip.ParseAddr(named)
		switch rack := v.ControlRacks[addr]; {
		case err != nil && named != noRack && len(v.hostsOf(named)) == 0:
			return noSuchPlace(named)
		case err != nil:
			operatorHasSaid = true
		case order.Stripe > 0: // which powers off hosts, and no other machine of their racks
		case len(v.hostsOf(rack)) > 0 && rack != "" && v.host(v.placeOf(named)) == nil:
			racks = append(racks, rack)
			inRacks++
		case v.placeOf(named) != named:
			inRacks++
		case rack == "":
			unplaced = append(unplaced, named)
		}
	}
	if order.AtOnce > 1 && !operatorHasSaid && len(unplaced) > 0 && len(unplaced)+inRacks > 1 {
		return fmt.Errorf("the control machine %s has not named its rack, so two racks of the control plane could be closed at once\n"+
			"  try: set `rack` in the settings of its daemons; or name each such rack with --control-plane, or give --control-plane %s", unplaced[0], noRack)
	}
	slices.Sort(racks)
	order.ControlPlane = append(order.ControlPlane, slices.Compact(racks)...)
	return nil
}

// HoldsControlPlane reports whether a store member, a controller or a reflector is known to be in the rack.
func (s *State) HoldsControlPlane(name string, v *View) bool {
	s.view = v
	return s.holdsControlPlane(s.Rack(name))
}

func (s *State) holdsControlPlane(rack *ferryv1.RolloutRack) bool {
	return slices.ContainsFunc(s.Order.ControlPlane, func(named string) bool {
		place := s.view.placeOf(named)
		if place != named && s.view.host(place) == nil { // a machine of its own, which no single host's turn touches
			return place == rack.Name
		}
		return slices.ContainsFunc(s.view.hostsOf(rack.Name), func(h *Host) bool { return h.Named(place) })
	})
}

// findRiskToControlPlane blocks a rack that holds part of the control plane while another part is out of
// service, whoever has taken it out. It passes over the racks that except returns, unless that is nil.
func (s *State) findRiskToControlPlane(rack *ferryv1.RolloutRack, except func() []*ferryv1.RolloutRack) *ferryv1.Blocker {
	if !s.holdsControlPlane(rack) {
		return nil
	}
	ignored := []*ferryv1.RolloutRack{rack}
	if except != nil {
		ignored = append(ignored, except()...)
	}
	isIgnored := func(h *Host) bool {
		return slices.ContainsFunc(ignored, func(r *ferryv1.RolloutRack) bool { return h.Named(r.Name) })
	}
	for _, named := range s.Order.ControlPlane {
		place := s.view.placeOf(named)
		if hosts := s.view.hostsOf(place); len(hosts) > 0 && !slices.ContainsFunc(hosts, isIgnored) && s.view.mayBeOff(place) {
			return &ferryv1.Blocker{
				Kind: ferryv1.BlockedByHost, Subject: rack.Name, Cure: "bring " + place + " back into service",
				Reason: fmt.Sprintf("%s holds part of the control plane, and so does %s, which is closed or does not answer", rack.Name, place),
			}
		}
	}
	return nil
}

// placeOf turns an address into the name of its host or rack, and leaves anything else as it is.
func (v *View) placeOf(named string) string {
	addr, err := netip.ParseAddr(named)
	if err != nil {
		return named
	}
	if v.places == nil {
		v.places = map[netip.Addr]string{}
	}
	if _, known := v.places[addr]; !known {
		v.places[addr] = v.placeAt(addr)
	}
	return cmp.Or(v.places[addr], named)
}

// placeAt names the host that has an address, or else the only rack with hosts in its subnet, if there is one.
func (v *View) placeAt(addr netip.Addr) string {
	widest, _ := addr.Prefix(widestRackSubnet) // which any valid address has
	var near []*Host
	for i := range v.Hosts {
		if h := &v.Hosts[i]; h.Addr == addr {
			return h.Name
		} else if widest.Contains(h.Addr) {
			near = append(near, h)
		}
	}
	for bits := widestRackSubnet; bits <= narrowestRackSubnet; bits++ {
		near = slices.DeleteFunc(near, func(h *Host) bool { return !netip.PrefixFrom(addr, bits).Contains(h.Addr) })
		if len(near) > 0 && !slices.ContainsFunc(near, func(h *Host) bool { return h.Rack != near[0].Rack }) {
			return near[0].Rack
		}
	}
	return ""
}

// mayBeOff reports whether every host of a place is silent, or may lose power at any moment. A cordon of one
// host does not count, since that is how a control machine is kept free of VMs.
func (v *View) mayBeOff(place string) bool {
	return !slices.ContainsFunc(v.hostsOf(place), func(h *Host) bool {
		inMaintenance := slices.ContainsFunc(v.Maintenances, func(m *ferryv1.Maintenance) bool { return m.Held && h.Named(m.Place) })
		return !h.Silent && !inMaintenance && !(h.Cordoned && h.Rack == place)
	})
}
