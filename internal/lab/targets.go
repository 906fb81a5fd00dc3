package lab

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// resolve names the nodes, or the rack, that a target stands for just now. It
// asks nobody, because a move may be held in its pause meanwhile.
func (f *faults) resolve(target scenario.Target, move fleet.Move, dice *rand.Rand) []string {
	switch target {
	case "":
		return nil
	case scenario.Source:
		return []string{move.From}
	case scenario.Destination:
		return []string{move.To}
	case scenario.AnyHost:
		hosts := f.Scenario.Fleet.AllHosts()
		return []string{hosts[dice.IntN(len(hosts))]}
	case scenario.Reflector:
		return f.draw(f.reflectors, dice)
	case scenario.Reflectors:
		return names(f.reflectors)
	case scenario.Controller:
		return named(f.controllers, *f.leader.Load())
	case scenario.Controllers:
		return names(f.controllers)
	case scenario.StoreLeader:
		return named(f.stores, f.ledger.StoreLeader())
	case scenario.StoreMember:
		return f.draw(f.stores, dice)
	case scenario.Store:
		return names(f.stores)
	}
	return []string{string(target)}
}

// draw picks one of the nodes: one that no fault has hold of, if there is any.
func (f *faults) draw(nodes []node, dice *rand.Rand) []string {
	order := names(nodes)
	dice.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(order, func(name string) bool { return f.struck[name] == 0 })
	return []string{order[max(i, 0)]}
}

// nodesOf replaces a rack by its hosts.
func (f *faults) nodesOf(places []string) []string {
	if hosts := f.Scenario.Fleet.Hosts(places...); len(hosts) > 0 {
		return hosts
	}
	return places
}

func named(nodes []node, addr netip.Addr) []string {
	return []string{nodes[slices.Index(addrs(nodes), addr)].Name}
}

// followLeader returns once a controller leads, and keeps up with which.
func (f *faults) followLeader(ctx context.Context) error {
	look := func() error {
		addr, err := f.api.Leader(ctx)
		if err == nil {
			f.leader.Store(&addr)
		}
		return err
	}
	go func() {
		for wait.For(ctx, 50*time.Millisecond) {
			look()
		}
	}()
	return look()
}
