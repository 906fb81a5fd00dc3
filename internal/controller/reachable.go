package controller

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/controller/confirm"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs"
	"github.com/tallowmere/ferry/internal/controller/poweroff"
	"github.com/tallowmere/ferry/internal/controller/reach"
	"github.com/tallowmere/ferry/internal/fleet"
)

// reachableFleet is what a controller can reach, as a reach.Fleet.
type reachableFleet struct {
	inventory *inventory.Inventory
	routes    *confirm.Tracker
	connects  func(context.Context, fleet.Host) bool
}

func (f reachableFleet) Hosts() []string {
	return append(f.agentsWhere(func(inventory.Report) bool { return true }), reach.Reflectors)
}

func (f reachableFleet) Silent() []string {
	silent := f.agentsWhere(func(r inventory.Report) bool { return r.Silent() && time.Since(r.Failing) > yieldAfterSilence })
	if f.routes.NoneConfirmed() {
		silent = append(silent, reach.Reflectors)
	}
	return silent
}

func (f reachableFleet) agentsWhere(matches func(inventory.Report) bool) []string {
	return inventory.Names(f.inventory.HostsWhere(func(h *inventory.Host) bool { return h.HasAgent() && !h.Down && matches(h.Report) }))
}

func (f reachableFleet) Probe(ctx context.Context, hosts []string) (silent []string) {
	for some := range slices.Chunk(hosts, maxParallelProbes) {
		f.inventory.Poller.Ask(ctx, some...)
	}
	for _, name := range hosts {
		if !f.answers(ctx, name) {
			silent = append(silent, name)
		}
	}
	return silent
}

func (f reachableFleet) AnyPacketPasses(ctx context.Context, hosts []string) bool {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var passed atomic.Bool
	var tries sync.WaitGroup
	for i := 0; i < connectTries && len(hosts) > 0; i++ {
		if h, known := f.inventory.Host(hosts[i%len(hosts)]); known {
			tries.Go(func() {
				if f.connects(ctx, h.Host) {
					passed.Store(true)
					cancel()
				}
			})
		}
	}
	tries.Wait()
	return passed.Load()
}

// AgentConnects reports whether a new TCP connection reaches the host's agent. That takes one packet each way.
func AgentConnects(ctx context.Context, h fleet.Host) bool {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", netip.AddrPortFrom(h.Addr, fleet.AgentPort).String())
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// answers goes by a host's latest report, and asks the reflectors afresh.
func (f reachableFleet) answers(ctx context.Context, name string) bool {
	if name == reach.Reflectors {
		asked, lagging := f.routes.Lagging(ctx)
		return len(lagging) < asked
	}
	h, known := f.inventory.Host(name)
	return known && !h.Report.Silent()
}

// openJobs is a term's jobs as a reach.Jobs. It goes by their orders, since a job has
// no tasks until it is admitted, and it is admission that waits for a silent host.
type openJobs struct {
	runner    *jobs.Runner
	inventory *inventory.Inventory
	checks    *poweroff.Checker
}

func (o openJobs) Busy() bool { return o.checks.IsAwaited() || len(o.runner.OpenOrders()) > 0 }

// Needed has the hosts of the VMs that are to move, and any host that an order names
// as their destination. Other destinations can be replaced.
func (o openJobs) Needed() map[string]bool {
	needed := map[string]bool{}
	moving := map[string]bool{}
	for _, order := range o.runner.OpenOrders() {
		needed[order.To] = true // a rack's name matches no host
		for _, name := range order.Move {
			moving[name] = true
		}
		for _, place := range order.Places() {
			for _, h := range o.inventory.Hosts(place) {
				needed[h.Name] = needed[h.Name] || h.Used > 0 || order.ReturnTo != ""
			}
		}
	}
	if len(moving) > 0 {
		for _, vm := range o.inventory.VMs(func(vm fleet.VM) bool { return moving[vm.Name] || moving[vm.Group] }) {
			needed[vm.Host] = true
		}
	}
	return needed
}
