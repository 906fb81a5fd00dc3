package confirm

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/network/liveness"
)

// A Testimony is what other hosts say of a silent one. Unlike FindLiveKernel's answer, it shows
// whether their probes get through to anybody.
type Testimony struct {
	ReachedBy     string        // a host that its kernel has answered
	OutOfReachFor time.Duration // by Watch's probes

	// Neighbour means that a host of its rack has missed it, even beneath TCP, and has reached another rack.
	// Outsider means that a host of another rack has missed it, and has reached that neighbour.
	Neighbour, Outsider bool
}

// Examine has a few hosts probe a silent one now, and each other.
func (t *Tracker) Examine(ctx context.Context, h inventory.Host) (heard Testimony) {
	silent := []inventory.Host{h}
	inRack := func(prober inventory.Host) bool { return prober.Rack == h.Rack }
	outsiders := pickProbers(t.fleet.Hosts(""), silent)
	var neighbours []inventory.Host
	if i := slices.IndexFunc(outsiders, inRack); i >= 0 {
		neighbours = []inventory.Host{outsiders[i]}
		outsiders = slices.Delete(outsiders, i, i+1)
	}
	var inside []finding
	var probes sync.WaitGroup
	probes.Go(func() { inside = t.probeFromEach(ctx, neighbours, silent, outsiders, liveness.MostTries) })
	var beneath []finding
	probes.Go(func() { beneath = t.probeBeneathTCP(ctx, neighbours, h) })
	outside := t.probeFromEach(ctx, outsiders, silent, neighbours, liveness.MostTries)
	probes.Wait()

	all := slices.Concat(inside, outside, beneath)
	if i := slices.IndexFunc(all, func(f finding) bool { return f.reached[h.Name] }); i >= 0 {
		heard.ReachedBy = all[i].prober
	}
	works := func(f finding) bool { return f.works }
	heard.Neighbour, heard.Outsider = slices.ContainsFunc(inside, works) && slices.ContainsFunc(beneath, works), slices.ContainsFunc(outside, works)
	t.mu.Lock()
	defer t.mu.Unlock()
	if sign, watched := t.lastSign[h.Name]; watched {
		heard.OutOfReachFor = time.Since(sign)
	}
	return heard
}

// probeBeneathTCP has neighbours look for a host by ping and ARP too, since its firewall may drop every probe and let its VMs' packets through.
func (t *Tracker) probeBeneathTCP(ctx context.Context, neighbours []inventory.Host, h inventory.Host) (findings []finding) {
	for _, neighbour := range neighbours {
		answer, err := t.callProbe(ctx, neighbour.Name, &agentv1.ProbeRequest{Addrs: []string{h.Addr.String()}, BeneathTcp: true})
		findings = append(findings, finding{prober: neighbour.Name, works: answer.GetBeneathTcp(), reached: map[string]bool{h.Name: err == nil && answer.Answered[0]}})
	}
	return findings
}
