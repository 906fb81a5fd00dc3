package confirm

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/push"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// No probe can tell a dead host from one whose link will return without its agent. So the kernel of a host
// that is passed over is sent its routes for as long as it is silent. Other hosts carry them, through
// the tunnel: if tenants' packets can reach the host, so can its routes.

// KeepPushing does that until the term ends.
func (t *Tracker) KeepPushing(ctx context.Context) {
	for round, rest := 0, pushInterval; wait.For(ctx, rest); round++ {
		began := time.Now()
		silent := slices.DeleteFunc(t.fleet.HostsWhere(func(h *inventory.Host) bool { return h.Report.Silent() && !h.IsOff() }), func(h inventory.Host) bool {
			mayBePassedOver := t.fleet.Routes.IsBehind(h.Name) || time.Since(h.Report.Failing) > UnheardFor
			return !mayBePassedOver || t.keysOf(h) == nil || t.knowsVMsOf(h) && len(t.fleet.Routes.TenantsOn(h.Name)) == 0
		})
		if len(silent) > 0 {
			carriers := pickCarriers(t.fleet.Hosts(""), silent)
			first := round % max(len(carriers), 1) // they take turns, since a cut may stop some
			if err := errors.Join(t.pushToEach(ctx, silent, slices.Concat(carriers[first:], carriers[:first]), nil)...); err != nil {
				slog.Debug("cannot push routes to the silent hosts", "error", err)
			}
		}
		rest = max(pushInterval, restPerPush*time.Since(began))
	}
}

// pickCarriers leaves out the hosts whose kernels have no key, and so may be unable to carry routes.
func pickCarriers(hosts, silent []inventory.Host) []inventory.Host {
	return pickHosts(hosts, silent, func(h *inventory.Host) bool { return h.Report.TakesPushes })
}

// tryPushes says, for each silent host, why KeepPushing could not bring it up to date, if it could not.
func (t *Tracker) tryPushes(ctx context.Context, silent, carriers []inventory.Host, moved map[uint32][]location.Route) []error {
	isSilent := map[netip.Addr]bool{}
	for _, h := range t.fleet.HostsWhere(func(h *inventory.Host) bool { return h.Report.Silent() }) {
		isSilent[h.Addr] = true
	}
	return t.pushToEach(ctx, silent, carriers, func(vni uint32) []location.Route {
		return slices.DeleteFunc(slices.Clone(moved[vni]), func(r location.Route) bool { return isSilent[r.Host] })
	})
}

func (t *Tracker) pushToEach(ctx context.Context, silent, carriers []inventory.Host, required func(vni uint32) []location.Route) []error {
	errs := make([]error, len(silent))
	var pushes errgroup.Group
	pushes.SetLimit(pushesAtOnce)
	for i, h := range silent {
		pushes.Go(func() error {
			errs[i] = t.pushTo(ctx, h, carriers, required)
			return nil
		})
	}
	_ = pushes.Wait() // errs has the errors
	return errs
}

// pushTo sends a host its tenants' routes, by the first carrier that takes them. It fails if a route that is
// required of one of those tenants cannot be sent. required may be nil.
func (t *Tracker) pushTo(ctx context.Context, h inventory.Host, carriers []inventory.Host, required func(vni uint32) []location.Route) error {
	keys := t.keysOf(h)
	if keys == nil {
		return errors.New("its kernel is not known to take routes without its agent")
	}
	tenants := t.possibleTenantsOn(h)
	if required != nil && !t.knowsRoutes(tenants, required) {
		return errors.New("the ledger cannot yet say where some VMs run")
	}
	// A route that is out of date does no harm, since the kernel takes it only in place of an older one.
	routes := slices.DeleteFunc(t.fleet.Routes.LastRoutesOf(tenants), func(r location.Route) bool { return r.Sequence == 1 })
	var payloads [][]byte
	for _, key := range keys {
		payloads = append(payloads, push.Encode(key, routes)...)
	}
	err := errors.New("no host outside the place has an agent that can carry routes to it")
	for _, carrier := range carriers {
		if err = t.callPush(ctx, carrier.Name, h.Addr, payloads); err == nil {
			return nil
		}
		err = fmt.Errorf("%s cannot carry routes to it: %w", carrier.Name, err)
	}
	return err
}

func (t *Tracker) knowsRoutes(tenants []uint32, required func(vni uint32) []location.Route) bool {
	routes, _ := t.fleet.Routes.RoutesOf(tenants, time.Time{})
	known := map[location.Key]bool{}
	for _, r := range routes {
		known[r.Key] = true
	}
	return !slices.ContainsFunc(tenants, func(vni uint32) bool {
		return slices.ContainsFunc(required(vni), func(r location.Route) bool { return !known[r.Key] })
	})
}

// possibleTenantsOn returns every tenant that has a moved VM, if the ledger may lack some VMs of the host.
func (t *Tracker) possibleTenantsOn(h inventory.Host) (vnis []uint32) {
	if t.knowsVMsOf(h) {
		return t.fleet.Routes.TenantsOn(h.Name)
	}
	for _, r := range t.fleet.Routes.MovedRoutes() {
		vnis = append(vnis, r.VNI)
	}
	slices.Sort(vnis)
	return slices.Compact(vnis)
}

func (t *Tracker) callPush(ctx context.Context, carrier string, to netip.Addr, payloads [][]byte) error {
	agent, err := t.fleet.Agent(carrier)
	for some := range slices.Chunk(payloads, payloadsPerCall) {
		if err == nil {
			call, cancel := context.WithTimeout(ctx, roundTimeout)
			_, err = agent.Push(call, connect.NewRequest(&agentv1.PushRequest{Addr: to.String(), Payloads: some}))
			cancel()
		}
	}
	return err
}
