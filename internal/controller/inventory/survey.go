package inventory

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/plan"
)

// nextHopsWithin is ample for a host to read 120,000 routes.
const nextHopsWithin = 2 * time.Second

// Survey looks for VMs in a place that the ledger may not show, and returns a
// blocker for each host that could have some. With none, the inventory has every
// VM of the place once it is in Sync, and for as long as the incarnation lasts.
//
// A wiped store knows only the hosts that have registered since, and a controller
// that starts afterwards cannot tell that others are missing. Hosts' kernels can:
// their routes still lead to every host that had a VM.
func (inv *Inventory) Survey(ctx context.Context, place string) []*ferryv1.Blocker {
	var names []string
	for _, h := range inv.Hosts(place) {
		if h.Memory > 0 && !h.Down {
			names = append(names, h.Name)
		}
	}
	inv.Ask(ctx, names...)

	hops, blockers := inv.nextHops(ctx, witnesses(inv.Hosts(""), place))

	for _, h := range inv.Hosts("") {
		vouched := h.Report.Incarnation == inv.Incarnation()
		if hops[h.Addr.String()] && plan.In(h.Host, place) && h.Memory > 0 && !h.Down && !vouched {
			blockers = append(blockers, Unheard(h.Name))
		}
		delete(hops, h.Addr.String())
	}
	for _, addr := range slices.Sorted(maps.Keys(hops)) {
		blockers = append(blockers, &ferryv1.Blocker{
			Kind: ferryv1.BlockedByStranger, Subject: addr,
			Reason: fmt.Sprintf("the store has forgotten the host at %s, which had VMs and may be in %s", addr, place),
			Cure:   fmt.Sprintf("start its agent; or if it is gone for good, ferry host add NAME --addr %s, and ferry host down NAME", addr),
		})
	}
	return blockers
}

// witnesses picks the hosts of a place, and one in each of a few racks besides. Any
// of them may have rebooted, even all of a rack, and know only what the store does.
func witnesses(hosts []Host, place string) (picked []Host) {
	const otherRacks = 3
	racks := map[string]bool{}
	for _, h := range hosts {
		switch {
		case h.Memory == 0 || h.Down || h.Report.Silent():
		case plan.In(h.Host, place):
			picked = append(picked, h)
		case !racks[h.Rack] && len(racks) < otherRacks:
			picked, racks[h.Rack] = append(picked, h), true
		}
	}
	return picked
}

// nextHops gathers the addresses that the hosts' routes lead to.
func (inv *Inventory) nextHops(ctx context.Context, hosts []Host) (hops map[string]bool, unheard []*ferryv1.Blocker) {
	ctx, cancel := context.WithTimeout(ctx, nextHopsWithin)
	defer cancel()
	answers := make([]*connect.Response[agentv1.NextHopsResponse], len(hosts))
	var asks sync.WaitGroup
	for i, h := range hosts {
		if agent, err := inv.Agent(h.Name); err == nil {
			asks.Go(func() { answers[i], _ = agent.NextHops(ctx, connect.NewRequest(&agentv1.NextHopsRequest{})) })
		}
	}
	asks.Wait()

	hops = map[string]bool{}
	for i, answer := range answers {
		if answer == nil {
			unheard = append(unheard, Unheard(hosts[i].Name))
			continue
		}
		for _, addr := range answer.Msg.Addrs {
			hops[addr] = true
		}
	}
	return hops, unheard
}

// Unheard is the blocker of a host that has not said what it runs.
func Unheard(host string) *ferryv1.Blocker {
	return &ferryv1.Blocker{
		Kind: ferryv1.BlockedByHost, Subject: host,
		Reason: fmt.Sprintf("the agent of %s does not answer, so nobody knows what runs there", host),
		Cure:   Revive(host),
	}
}

// Revive is the cure for a host that does not answer.
func Revive(host string) string {
	return fmt.Sprintf("start the agent of %s or mend its link; or if it is powered off, ferry host down %[1]s", host)
}
