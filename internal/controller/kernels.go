package controller

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/liveness"
)

// ProbeKernels reports, for each address, whether a kernel answers this machine there. It uses the
// agents' port, which every firewall leaves open to a controller.
func ProbeKernels(ctx context.Context, addrs []netip.Addr) ([]bool, error) {
	return liveness.ProbePort(ctx, netip.IPv4Unspecified(), addrs, fleet.AgentPort, liveness.MostTries)
}

// findLiveKernel is proof.Prover.FindLiveKernel. The controller and some hosts probe at the same time,
// since either may be cut off from a host that the other reaches.
func (c *Controller) findLiveKernel(ctx context.Context, silent []inventory.Host) (alive inventory.Host, witness string, err error) {
	var answered []bool
	var own sync.WaitGroup
	if c.Probes != nil && len(silent) > 0 {
		var addrs []netip.Addr
		for _, h := range silent {
			addrs = append(addrs, h.Addr)
		}
		own.Go(func() { answered, err = c.Probes(ctx, addrs) })
	}
	alive, witness, errHosts := c.confirmed.FindLiveKernel(ctx, silent)
	own.Wait()
	if i := slices.Index(answered, true); i >= 0 {
		return silent[i], c.self.Name, nil
	}
	return alive, witness, cmp.Or(err, errHosts)
}
