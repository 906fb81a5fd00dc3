package rollout

import (
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// This file decides how much of the fleet may be closed at one time.

// A budget says what may be closed beside what it has been told of.
type budget struct {
	racks, stripe int
	isCanary      bool           // which goes alone
	closed        map[string]int // hosts, by rack
}

func newBudget(order *ferryv1.RolloutOrder, isCanary bool) *budget {
	return &budget{racks: int(order.AtOnce), stripe: int(order.Stripe), isCanary: isCanary, closed: map[string]int{}}
}

// budgetBeside returns what is left of the rollout's budget while those racks are closed.
func (s *State) budgetBeside(closed []*ferryv1.RolloutRack) *budget {
	b := newBudget(s.Order, len(s.RacksIn(ferryv1.RackDone)) == 0)
	for _, rack := range closed {
		b.spend(rack)
	}
	return b
}

func (b *budget) spend(rack *ferryv1.RolloutRack) {
	if b.stripe > 0 {
		b.closed[rack.PartOf] += len(rack.Hosts)
	} else {
		b.closed[rack.Name] = len(rack.Hosts)
	}
}

// unused is how many more racks may have closed hosts.
func (b *budget) unused() int {
	if b.isCanary {
		return max(1-len(b.closed), 0)
	}
	return max(b.racks-len(b.closed), 0)
}

func (b *budget) allows(rack *ferryv1.RolloutRack) bool {
	if closed, isBegun := b.closed[rack.PartOf]; b.stripe > 0 && isBegun {
		return !b.isCanary && closed+len(rack.Hosts) <= b.stripe
	}
	return b.unused() > 0
}

// shareOfCap is a drain's share of the rollout's bandwidth. The racks that may be closed at once get equal
// shares. In stripes, so do the hosts of each that may, since several small parts of a rack can drain together.
func (s *State) shareOfCap(rack *ferryv1.RolloutRack) float64 {
	if !s.isStriped() {
		return 1 / float64(min(int(s.Order.AtOnce), len(s.Racks)))
	}
	hostsOfRack := 0
	for _, part := range s.Racks {
		if part.PartOf == rack.PartOf {
			hostsOfRack += len(part.Hosts)
		}
	}
	hosts := max(len(rack.Hosts), 1)
	return float64(hosts) / float64(max(min(int(s.Order.Stripe), hostsOfRack), hosts)*min(int(s.Order.AtOnce), countRacks(s.Racks)))
}

// closedRacks returns the racks that count against the budget.
func (s *State) closedRacks() []*ferryv1.RolloutRack {
	notYetReopened := slices.DeleteFunc(s.RacksIn(ferryv1.RackWaiting, ferryv1.RackLeftOut), func(rack *ferryv1.RolloutRack) bool { return !s.mustReopen(rack) })
	return slices.Concat(s.inProgress(), s.RacksIn(ferryv1.RackFailed), notYetReopened)
}
