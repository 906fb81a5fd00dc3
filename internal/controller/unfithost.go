package controller

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file finds another host for a VM whose chosen host cannot run it. Only a host knows its
// CPU's flags, its QEMU and its files, so the first choice is made without those.

// startOnAFitHost is start. If the VM's host cannot run it, the VM goes to another host of the
// place that can, by the three steps of power.go. If none can, the error is the first host's refusal.
func (c *Controller) startOnAFitHost(ctx context.Context, t *term, vm fleet.VM, options startOptions) (fleet.VM, error) {
	vm, refusal := c.start(ctx, vm)
	if !connect.IsWireError(refusal) || !bootWasRefused(refusal) || !vm.Hypervisor.Abilities().Boots || options.at == vm.Host {
		return vm, refusal
	}
	if obstacle, _ := c.obstacleToBoot(ctx, vm.Host, vm.Name); obstacle == "" {
		return vm, refusal // which had another cause
	}
	options.among = c.findFitHosts(ctx, t, vm, options.at)
	if len(options.among) == 0 {
		return vm, refusal
	}
	next, err := c.markStopped(ctx, vm)
	if err == nil {
		next, err = c.assign(ctx, t, next, options)
	}
	if err != nil {
		slog.Warn("cannot give a VM to a host that could run it", "vm", vm.Name, "error", err)
		return vm, refusal
	}
	return c.start(ctx, next)
}

// findFitHosts names other hosts of a place that have room for the VM, and say that they could boot it.
func (c *Controller) findFitHosts(ctx context.Context, t *term, vm fleet.VM, at string) []string {
	var hosts []string
	_ = t.jobs.WithRoom(func(room plan.Fleet) error { // if this fails, no host is asked
		site := newSite(room)
		site.vacate(vm)
		avoided := site.placesToAvoid(vm.Spec)
		for _, h := range site.hosts {
			open := !h.Cordoned && !h.Down && !h.Silent && !avoided[h.Name] && !avoided[h.Rack]
			if open && h.Name != vm.Host && plan.In(h.Host, at) && fits(vm.Spec, &h) {
				hosts = append(hosts, h.Name)
			}
		}
		return nil
	})
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	hosts = hosts[:min(len(hosts), maxHostsAskedToBoot)]

	ctx, cancel := context.WithTimeout(ctx, fitHostsTimeout)
	defer cancel()
	var asks sync.WaitGroup
	for i, host := range hosts {
		asks.Go(func() {
			if obstacle, err := c.obstacleToBoot(ctx, host, vm.Name); obstacle != "" || err != nil {
				hosts[i] = ""
			}
		})
	}
	asks.Wait()
	return slices.DeleteFunc(hosts, func(host string) bool { return host == "" })
}

// obstacleToBoot has a host look at the VM's disk, kernel and machine, as it does for a boot.
// It returns "" if the host could boot the VM.
func (c *Controller) obstacleToBoot(ctx context.Context, host, vm string) (string, error) {
	agent, err := c.fleet.Agent(host)
	if err != nil {
		return "", err
	}
	answer, err := agent.Admit(ctx, connect.NewRequest(&agentv1.AdmitRequest{Vms: []string{vm}, ToBoot: true}))
	if err != nil {
		return "", fromAgent("check that "+vm+" could boot", host, err)
	}
	return answer.Msg.Obstacles[vm], nil
}

// only closes every host of the site but the named ones. If none is named, it closes none.
func (s *site) only(hosts []string) *site {
	for i, h := range s.hosts {
		s.hosts[i].Cordoned = h.Cordoned || len(hosts) > 0 && !slices.Contains(hosts, h.Name)
	}
	return s
}
