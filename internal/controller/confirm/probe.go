package confirm

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A finding is what one host has found by probing.
type finding struct {
	prober  string
	inPlace bool
	err     error

	reached    map[string]bool // by name: the silent hosts that answered it
	works      bool            // a prober outside the place answered it, so its probes get through
	redirected bool            // it passed on some packet for a VM that has left it
}

// probe looks for the silent hosts' kernels, and passes over each host of which it finds no sign.
// Every host of the place probes. A few hosts elsewhere probe too, because a partition may block
// only the place's own probes.
func (c *check) probe(ctx context.Context, silent []inventory.Host) {
	if len(silent) == 0 {
		return
	}
	checks := int(c.probing.Add(1))
	defer c.probing.Add(-1)
	outside := c.fleet.HostsWhere(func(h *inventory.Host) bool { return !h.Named(c.place) })
	if len(outside) > 0 { // checks that run side by side use other probers
		first := (checks - 1) * proberStride % len(outside)
		outside = slices.Concat(outside[first:], outside[:first])
	}
	outsiders := pickProbers(outside, silent)
	probers := append(slices.DeleteFunc(slices.Clone(c.hosts), func(h inventory.Host) bool { return h.IsOff() || !h.HasAgent() || c.IsDeadAndEmpty(h) }), outsiders...)
	findings := c.probeFromEach(ctx, probers, silent, outsiders, max(triesPerCheck/max(checks*len(probers)*len(silent), 1), fewestTries))
	for i, prober := range probers {
		findings[i].inPlace = prober.Named(c.place)
	}
	pushes := c.tryPushes(ctx, silent, pickCarriers(outside, silent), c.round.moved())
	for i, h := range silent {
		if doubt, cure := findDoubt(h.Name, c.place, findings); doubt != "" {
			c.block(h, doubt, cure)
		} else if !c.hasBeenOutOfReach(h.Name) {
			c.block(h, fmt.Sprintf("%s has not yet been out of reach for %v, so its link may only be flapping", h.Name, UnheardFor), inventory.Revive(h.Name))
		} else if err := pushes[i]; err != nil {
			c.block(h, fmt.Sprintf("%s would forward by its old routes if only its link returned, since %v", h.Name, err), inventory.Revive(h.Name))
		} else {
			c.passOver(h, fmt.Sprintf("silent for over %v, and out of reach of %s and of other racks; its kernel is sent the new routes until it answers", UnheardFor, c.place))
		}
	}
}

// pickProbers picks one answering host in each silent host's rack, and in a few other racks.
func pickProbers(hosts, silent []inventory.Host) []inventory.Host {
	return pickHosts(hosts, silent, func(*inventory.Host) bool { return true })
}

func pickHosts(hosts, silent []inventory.Host, suits func(*inventory.Host) bool) []inventory.Host {
	return pickByRack(hosts, silent, func(h *inventory.Host) bool { return h.Report.Answered() && suits(h) })
}

func pickByRack(hosts, silent []inventory.Host, suits func(*inventory.Host) bool) (picked []inventory.Host) {
	wanted, served, others := map[string]bool{}, map[string]bool{}, 0
	for _, h := range silent {
		wanted[h.Rack] = true
	}
	for i := range hosts {
		h := &hosts[i]
		if !suits(h) || served[h.Rack] || !wanted[h.Rack] && others == otherRacksProbing {
			continue
		}
		if !wanted[h.Rack] {
			others++
		}
		served[h.Rack] = true
		picked = append(picked, *h)
	}
	return picked
}

func (t *Tracker) probeFromEach(ctx context.Context, probers, silent, outsiders []inventory.Host, tries int) []finding {
	findings := make([]finding, len(probers))
	var calls sync.WaitGroup
	for i, prober := range probers {
		calls.Go(func() { findings[i] = t.probeFrom(ctx, prober, silent, outsiders, tries) })
	}
	calls.Wait()
	if ctx.Err() == nil { // a caller that gives up says nothing about the hosts
		t.noteSigns(silent, findings)
	}
	return findings
}

func (t *Tracker) probeFrom(ctx context.Context, prober inventory.Host, silent, outsiders []inventory.Host, tries int) finding {
	found := finding{prober: prober.Name, reached: map[string]bool{}}
	request := &agentv1.ProbeRequest{Tries: uint32(tries)}
	for _, h := range slices.Concat(silent, outsiders) {
		request.Addrs = append(request.Addrs, h.Addr.String())
	}
	answer, err := t.callProbe(ctx, prober.Name, request)
	if found.err = err; err != nil {
		return found
	}
	for i, h := range silent {
		found.reached[h.Name] = answer.Answered[i]
	}
	found.works = slices.Contains(answer.Answered[len(silent):], true)
	found.redirected = answer.Redirected > 0
	return found
}

func (t *Tracker) callProbe(ctx context.Context, host string, request *agentv1.ProbeRequest) (*agentv1.ProbeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	agent, err := t.fleet.Agent(host)
	if err != nil {
		return nil, err
	}
	answer, err := agent.Probe(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	if len(answer.Msg.Answered) != len(request.Addrs) {
		return nil, fmt.Errorf("%s answered for %d of %d addresses", host, len(answer.Msg.Answered), len(request.Addrs))
	}
	return answer.Msg, nil
}

// findDoubt says why a silent host may still be sending to the place, and what to do about that. It
// returns nothing if the findings leave no doubt.
func findDoubt(host, place string, findings []finding) (doubt, cure string) {
	for _, f := range findings {
		if f.reached[host] {
			return fmt.Sprintf("the agent of %s is silent, but its kernel answers %s, and forwards by its old routes", host, f.prober),
				fmt.Sprintf("start the agent of %s, or repair its link", host)
		}
	}
	cure = inventory.Revive(host)
	for _, f := range findings {
		switch {
		case !f.inPlace:
		case f.err != nil:
			return fmt.Sprintf("%s could not probe for %s: %v", f.prober, host, f.err), cure
		case !f.works:
			return fmt.Sprintf("no host answers the probes of %s on TCP port %d, so the silence of %s proves nothing", f.prober, fleet.TrialPort, host), cure
		case f.redirected:
			return fmt.Sprintf("%s still gets packets for VMs that have left it, perhaps from %s", f.prober, host), cure
		}
	}
	if !slices.ContainsFunc(findings, func(f finding) bool { return !f.inPlace && f.err == nil }) {
		return fmt.Sprintf("no host outside %s could probe for %s", place, host), cure
	}
	return "", ""
}
