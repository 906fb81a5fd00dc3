package inventory

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/plan"
)

// Survey looks for VMs in a place that the ledger may not show there, and returns a
// blocker for each host that could have some. With none, the inventory has every
// VM of the place once it is in Sync, and for as long as the incarnation lasts.
//
// A wiped store knows only the hosts that have registered since, and a controller
// that starts afterwards cannot tell that others are missing. Hosts' kernels can:
// their routes still lead to every host that had a VM.
func (inv *Inventory) Survey(ctx context.Context, place string) []*ferryv1.Blocker {
	_, oneHost := inv.Host(place)
	mayBeInPlace := func(h Host) bool {
		return h.HasAgent() && !h.Down && (plan.In(h.Host, place) || h.Rack == "" && !oneHost)
	}
	var names []string
	for _, h := range inv.Hosts("") {
		// Polling goes on for a silent host outside the place; do not wait for it here.
		if mayBeInPlace(h) && (plan.In(h.Host, place) || !h.Report.Silent()) {
			names = append(names, h.Name)
		}
	}
	inv.Ask(ctx, names...)

	hops, blockers := inv.nextHops(ctx, hostsToSample(inv.Hosts(""), place))
	inv.askUnproven(ctx, hops)
	unregistered, claimants := maps.Clone(hops), map[string]string{}
	for _, h := range inv.Hosts("") {
		// A host of the place is a blocker in its own right until it answers.
		if addr := h.Addr.String(); inv.ownsItsAddress(h) || !h.Down && plan.In(h.Host, place) {
			delete(unregistered, addr)
		} else {
			claimants[addr] = h.Name
		}
		switch {
		case !mayBeInPlace(h):
		case !plan.In(h.Host, place):
			if h.holdsVMs() {
				blockers = append(blockers, withoutRack(h.Name, place))
			}
		case hops[h.Addr.String()] != "" && h.Report.Incarnation != inv.Incarnation():
			blockers = append(blockers, Unheard(h.Name))
		}
	}
	for _, addr := range slices.Sorted(maps.Keys(unregistered)) {
		blockers = append(blockers, forgottenHost(addr, unregistered[addr], claimants[addr], place))
	}
	return blockers
}

// ownsItsAddress reports whether a host's record explains the routes that lead to its
// address. An agent registers any address that it likes, and proves it only by answering
// there. One that this controller has never heard is believed if the ledger gives it VMs:
// otherwise every dead host would hold up the drains of all other racks.
func (inv *Inventory) ownsItsAddress(h Host) bool {
	switch {
	case !h.HasAgent(): // an operator has added it
		return true
	case h.Report.Addr.IsValid():
		return h.Report.Addr == h.Addr
	}
	return h.VMs > 0 || inv.isDestination(h.Name)
}

func (inv *Inventory) isDestination(host string) bool {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	for name := range inv.underWay {
		if inv.vms[name].Move.To == host {
			return true
		}
	}
	return false
}

// askUnproven gives the hosts at these addresses a chance to prove them.
func (inv *Inventory) askUnproven(ctx context.Context, hops map[string]string) {
	var names []string
	for _, h := range inv.Hosts("") {
		if hops[h.Addr.String()] != "" && !h.Report.Silent() && !inv.ownsItsAddress(h) {
			names = append(names, h.Name)
		}
	}
	inv.Ask(ctx, names...)
}

// forgottenHost is the blocker of an address to which the witness has routes. The claimant,
// if any, is a host that has registered the address and not proved it.
func forgottenHost(addr, witness, claimant, place string) *ferryv1.Blocker {
	reason := fmt.Sprintf("the store has forgotten the host at %s, which had VMs according to %s and may be in %s", addr, witness, place)
	removal := ""
	if claimant != "" {
		reason += fmt.Sprintf("; %s has registered that address, but has not answered there", claimant)
		removal = "ferry host remove " + claimant + ", "
	}
	return &ferryv1.Blocker{
		Kind: ferryv1.BlockedByStranger, Subject: addr, Reason: reason,
		Cure: fmt.Sprintf("start its agent; or if it is gone for good, %sferry host add NAME --addr %s, and ferry host down NAME", removal, addr),
	}
}

// holdsVMs reports whether the ledger or the agent puts a VM on the host. External
// VMs take no memory, and do not count.
func (h Host) holdsVMs() bool {
	return h.Used > 0 || slices.ContainsFunc(h.Report.Copies, func(c *agentv1.Copy) bool { return c.Memory > 0 })
}

func withoutRack(host, rack string) *ferryv1.Blocker {
	return &ferryv1.Blocker{
		Kind: ferryv1.BlockedByHost, Subject: host,
		Reason: fmt.Sprintf("%s holds VMs but names no rack, so it may be in %s", host, rack),
		Cure:   fmt.Sprintf("ferry cordon %s; then set rack and memory in /etc/ferry/agent.yaml there, and restart its agent", host),
	}
}

// hostsToSample picks the hosts whose routes are read: those of the place, and one in
// each of a few other racks. Any of them may have rebooted, even all of a rack, and
// then knows only what the store does.
func hostsToSample(hosts []Host, place string) (picked []Host) {
	racks := map[string]bool{}
	for _, h := range hosts {
		switch {
		case !h.HasAgent() || h.Down || h.Report.Silent():
		case plan.In(h.Host, place):
			picked = append(picked, h)
		case !racks[h.Rack] && len(racks) < otherRacksSampled:
			picked, racks[h.Rack] = append(picked, h), true
		}
	}
	return picked
}

// nextHops gathers the addresses that the hosts' routes lead to, each with a host that said so.
func (inv *Inventory) nextHops(ctx context.Context, hosts []Host) (hops map[string]string, unheard []*ferryv1.Blocker) {
	ctx, cancel := context.WithTimeout(ctx, nextHopsTimeout)
	defer cancel()
	answers := make([]*connect.Response[agentv1.NextHopsResponse], len(hosts))
	var asks sync.WaitGroup
	for i, h := range hosts {
		if agent, err := inv.Agent(h.Name); err == nil {
			asks.Go(func() { answers[i], _ = agent.NextHops(ctx, connect.NewRequest(&agentv1.NextHopsRequest{})) })
		}
	}
	asks.Wait()

	hops = map[string]string{}
	for i, answer := range answers {
		if answer == nil {
			unheard = append(unheard, Unheard(hosts[i].Name))
			continue
		}
		for _, text := range answer.Msg.Addrs {
			if addr, err := netip.ParseAddr(text); err == nil && addr.Is4() {
				hops[addr.String()] = hosts[i].Name
			}
		}
	}
	return hops, unheard
}

// Unheard is the blocker of a host that has not said what it runs.
func Unheard(host string) *ferryv1.Blocker {
	return &ferryv1.Blocker{
		Kind: ferryv1.BlockedByHost, Subject: host,
		Reason: fmt.Sprintf("the agent of %s does not answer, so Ferry does not know what runs there", host),
		Cure:   Revive(host),
	}
}

// Revive is the cure for a host that does not answer.
func Revive(host string) string {
	return fmt.Sprintf("start the agent of %s or repair its link; or if it is powered off, ferry host down %[1]s", host)
}
