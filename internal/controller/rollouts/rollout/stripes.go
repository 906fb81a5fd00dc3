package rollout

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file is for an order with a stripe, whose racks are cut into parts of so many hosts. A part is
// a place like any other, and takes a rack's stages. journal/stripes.md has the reasons.

func (s *State) isStriped() bool { return s.Order.Stripe > 0 }

// cutIntoParts returns the parts of the places, rack by rack. Empty hosts come first, since they give
// room for no move. No part has two hosts of the control plane.
func (s *State) cutIntoParts(places []string) (parts []string) {
	var racks []string
	hostsIn := map[string][]*Host{}
	for _, place := range places {
		for _, h := range s.view.hostsOf(place) {
			if hostsIn[h.Rack] == nil {
				racks = append(racks, h.Rack)
			}
			hostsIn[h.Rack] = append(hostsIn[h.Rack], h)
		}
	}
	for _, rack := range racks {
		hosts := hostsIn[rack]
		slices.SortFunc(hosts, func(a, b *Host) int {
			return cmp.Or(cmp.Compare(min(a.Used, 1), min(b.Used, 1)), byNumber(a.Name, b.Name))
		})
		for len(hosts) > 0 {
			var names []string
			var hasControl bool
			hosts = slices.DeleteFunc(hosts, func(h *Host) bool {
				if len(names) == int(s.Order.Stripe) || hasControl && s.isControlMachine(h) {
					return false
				}
				names, hasControl = append(names, h.Name), hasControl || s.isControlMachine(h)
				return true
			})
			parts = append(parts, fleet.PlaceOf(names...))
		}
	}
	return parts
}

func (s *State) isControlMachine(h *Host) bool {
	return slices.ContainsFunc(s.Order.ControlPlane, func(named string) bool { return fleet.Lists(s.view.placeOf(named), h.Name) })
}

func countRacks(parts []*ferryv1.RolloutRack) int {
	racks := map[string]bool{}
	for _, part := range parts {
		racks[part.PartOf] = true
	}
	return len(racks)
}

// splitParts keeps one host from holding up the others of a waiting part. New parts go last, so that
// no other part's number changes.
func (s *State) splitParts() {
	for i, part := range s.Racks {
		if !s.isStriped() || part.Stage != ferryv1.RackWaiting || !fleet.IsJoined(part.Name) {
			continue
		}
		pieces := s.piecesOf(part)
		if len(pieces) == 0 || pieces[0] == part.Name || int(s.AddedParts)+len(pieces)-1 > MostAddedParts {
			continue
		}
		if held, _ := s.holdOn(part); held || part.Doubted || s.view.isLive(part.Job) {
			continue
		}
		for k, name := range pieces {
			piece := s.newRack(name)
			piece.PartOf, piece.Wave, piece.Estimate, piece.Orders, piece.Setbacks = part.PartOf, part.Wave, part.Estimate, part.Orders, part.Setbacks
			if s.notes[name] = (&notes{lastProgress: s.now}); k == 0 {
				piece.Vms, piece.Moves, s.Racks[i] = part.Vms, part.Moves, piece
			} else {
				piece.Vms = min(piece.Vms, s.Racks[i].Vms)
				s.Racks[i].Vms -= piece.Vms
				s.Racks, s.AddedParts = append(s.Racks, piece), s.AddedParts+1
			}
		}
	}
}

// piecesOf names the places that a part should become. Those leave out the hosts that have left the
// fleet. Before its last try, each host goes by itself.
func (s *State) piecesOf(part *ferryv1.RolloutRack) (pieces []string) {
	var free, heldUp []string
	for _, h := range s.view.hostsOf(part.Name) {
		if s.isHeldUpForLong(part) && s.findObstacle(&ferryv1.RolloutRack{Name: h.Name}) != nil {
			heldUp = append(heldUp, h.Name)
		} else {
			free = append(free, h.Name)
		}
	}
	if part.Setbacks >= maxSetbacks-1 {
		return slices.Concat(free, heldUp)
	}
	return slices.DeleteFunc([]string{fleet.PlaceOf(free...), fleet.PlaceOf(heldUp...)}, func(name string) bool { return name == "" })
}

// newRack returns the entry of a place whose turn has not come.
func (s *State) newRack(place string) *ferryv1.RolloutRack {
	rack := &ferryv1.RolloutRack{Name: place, Stage: ferryv1.RackWaiting, Since: timestamppb.New(s.now)}
	for _, h := range s.view.hostsOf(place) {
		rack.Hosts = append(rack.Hosts, &ferryv1.RolloutHost{Name: h.Name, Boot: h.Boot, Software: h.Software})
		if rack.Vms += int32(h.VMs); s.isStriped() {
			rack.PartOf = h.Rack
		}
	}
	return rack
}

// partsToPrefer returns the parts that are done in a part's own rack. It adds the emptiest elsewhere if
// that rack is short of room, or if no other drain is going to show that such hosts can run VMs.
func (s *State) partsToPrefer(part *ferryv1.RolloutRack) (preferred []*ferryv1.RolloutRack) {
	var others []*ferryv1.RolloutRack
	for _, done := range s.RacksIn(ferryv1.RackDone) {
		if done.PartOf == part.PartOf {
			preferred = append(preferred, done)
		} else {
			others = append(others, done)
		}
	}
	leaving, closing := s.view.memoryOf(part)
	if _, free := s.view.memoryOf(&ferryv1.RolloutRack{Name: part.PartOf}); free-closing >= leaving && (s.Proven || s.isCanaryOnTrial()) {
		return preferred
	}
	freeIn := func(other *ferryv1.RolloutRack) fleet.Bytes {
		_, free := s.view.memoryOf(other)
		return free
	}
	slices.SortStableFunc(others, func(a, b *ferryv1.RolloutRack) int { return cmp.Compare(freeIn(b), freeIn(a)) })
	return append(preferred, others[:min(len(others), mostPartsPreferred)]...)
}

// movesPerSecond is how fast the parts that still have VMs would be emptied if nothing but their links held them back.
func (s *State) movesPerSecond() (rate float64) {
	for _, part := range s.RacksIn(ferryv1.RackDraining) {
		if !part.JobAccepted || s.view.isLive(part.Job) {
			rate += float64(part.Vms) / max(part.Estimate.AsDuration(), time.Second).Seconds()
		}
	}
	return rate
}

// followsDonePart reports whether a part's rack has one that is done, to which its VMs go.
func (s *State) followsDonePart(part *ferryv1.RolloutRack) bool {
	return slices.ContainsFunc(s.Racks, func(other *ferryv1.RolloutRack) bool {
		return other.PartOf == part.PartOf && other.Stage == ferryv1.RackDone
	})
}

// isCanaryOnTrial reports whether the first VMs are on their way to a part that is done.
func (s *State) isCanaryOnTrial() bool {
	return s.isStriped() && !s.Proven && slices.ContainsFunc(s.RacksIn(ferryv1.RackDraining), func(part *ferryv1.RolloutRack) bool {
		return part.Vms > 0 && s.followsDonePart(part)
	})
}

// CompareOrders forecasts a dry run's work in stripes, or by racks if it is in stripes, with about as many
// hosts closed at once. The order is the one that New was given.
func (s *State) CompareOrders(order *ferryv1.RolloutOrder, v *View, now time.Time, try Trial) {
	hosts, racks := 0.0, map[string]bool{}
	for _, rack := range s.Racks {
		for _, h := range v.hostsOf(rack.Name) {
			hosts, racks[h.Rack] = hosts+1, true
		}
	}
	perRack, atOnce := hosts/float64(len(racks)), float64(min(int(s.Order.AtOnce), len(racks)))
	rounded := func(n float64) int32 { return int32(max(math.Round(n), 1)) }
	order = proto.CloneOf(order)
	if s.isStriped() {
		order.Stripe, order.AtOnce = 0, rounded(atOnce*float64(s.Order.Stripe)/perRack)
	} else {
		order.Stripe = min(rounded(atOnce*perRack/float64(len(racks))), fleet.MostJoined)
		order.AtOnce = min(rounded(atOnce*perRack/float64(order.Stripe)), int32(len(racks)))
	}
	order.DryRun = false // so that it tries only one drain
	other, err := New(order, s.User, v, now)
	if err != nil || len(racks) < 2 || len(other.Racks) == len(s.Racks) {
		return
	}
	if other.Plan(v, now, try); !other.Over() {
		s.OtherOrder = &ferryv1.RolloutForecast{Stripe: order.Stripe, AtOnce: order.AtOnce, Waves: other.Waves(), Estimate: other.Estimate}
	}
}
