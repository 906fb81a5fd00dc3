package faults

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// randomFor draws one fault's targets. Each fault has its own source, so that a
// seed gives the same draws in whatever order the faults fire.
func (in *Injector) randomFor(index int) *rand.Rand {
	return rand.New(rand.NewPCG(in.bed.Scenario.Seed, uint64(index)))
}

// resolve names the nodes, or the rack, that a target stands for just now. It
// asks nobody, because a move may be held in its pause meanwhile.
func (in *Injector) resolve(target scenario.Target, move fleet.Move, random *rand.Rand) []string {
	bed := in.bed
	switch target {
	case "":
		return nil
	case scenario.Source:
		return []string{move.From}
	case scenario.Destination:
		return []string{move.To}
	case scenario.AnyHost:
		hosts := bed.Scenario.Fleet.AllHosts()
		return []string{hosts[random.IntN(len(hosts))]}
	case scenario.Reflector:
		return in.drawOne(bed.Reflectors, random)
	case scenario.Reflectors:
		return layout.Names(bed.Reflectors)
	case scenario.Controller:
		return nodeAt(bed.Controllers, *in.leader.Load())
	case scenario.Controllers:
		return layout.Names(bed.Controllers)
	case scenario.StoreLeader:
		return nodeAt(bed.Stores, bed.Ledger.StoreLeader())
	case scenario.StoreMember:
		return in.drawOne(bed.Stores, random)
	case scenario.Store:
		return layout.Names(bed.Stores)
	}
	return []string{string(target)}
}

// drawOne picks one of the nodes: one with no fault in force, if there is any.
func (in *Injector) drawOne(nodes []layout.Node, random *rand.Rand) []string {
	order := layout.Names(nodes)
	random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	in.mu.Lock()
	defer in.mu.Unlock()
	i := slices.IndexFunc(order, func(name string) bool { return in.struck[name] == 0 })
	return []string{order[max(i, 0)]}
}

// nodesOf replaces a rack by its hosts.
func (in *Injector) nodesOf(places []string) []string {
	if hosts := in.bed.Scenario.Fleet.Hosts(places...); len(hosts) > 0 {
		return hosts
	}
	return places
}

func nodeAt(nodes []layout.Node, addr netip.Addr) []string {
	return []string{nodes[slices.Index(layout.Addrs(nodes), addr)].Name}
}

// trackLeader returns once a controller leads, and from then on keeps up with which.
func (in *Injector) trackLeader(ctx context.Context) error {
	ask := func() error {
		addr, err := in.bed.API.Leader(ctx)
		if err == nil {
			in.leader.Store(&addr)
		}
		return err
	}
	go func() {
		for wait.For(ctx, leaderPollInterval) {
			_ = ask() // while nobody leads, the last leader is still the target
		}
	}()
	return ask()
}
