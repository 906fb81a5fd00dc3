package controller

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector"
)

// AuditRoutes first checks the ledger itself, and then has the reflectors compare
// every table with it. They repair tables that are behind it. One that is ahead
// can only be outbid.
func (c *Controller) AuditRoutes(ctx context.Context, _ *ferryv1.AuditRoutesRequest) (*ferryv1.AuditRoutesResponse, error) {
	ctx, _, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	misplaced, err := c.auditCopies(ctx)
	if err != nil {
		return nil, err
	}
	contradictory, err := c.auditRecords(ctx)
	if err != nil {
		return nil, err
	}
	misplaced = append(misplaced, c.auditDomains()...)
	var hosts []fleet.Host
	names := make(map[netip.Addr]string)
	for _, h := range c.fleet.Hosts("") {
		hosts = append(hosts, h.Host)
		names[h.Addr] = h.Name
	}
	found, err := c.routes.Audit(ctx, hosts)
	if err != nil {
		return nil, connect.NewError(connect.CodeAborted, err)
	}
	response := &ferryv1.AuditRoutesResponse{Endpoints: int32(found.Audited), Unanswered: c.withSilentAgents(found.Unanswered), WrongRecords: append(misplaced, contradictory...)}
	for _, d := range found.Differences {
		wrong := &ferryv1.WrongRoute{
			Subject: cmp.Or(d.VM, cmp.Or(d.Has, d.Want).Key.String()), Endpoints: d.Hosts,
			Ledger: describeRoute(d.Want, names), Found: describeRoute(d.Has, names),
		}
		wrong.Harmless = d.Want == nil && c.runsOnlyRecordedVMs(names[d.Has.Host])
		if wrong.Harmless {
			wrong.Remedy = "no VM runs behind this route, and nothing needs to be done"
		} else {
			wrong.Remedy, wrong.Repaired = c.repair(ctx, d)
		}
		response.Wrong = append(response.Wrong, wrong)
	}
	return response, nil
}

// auditDomains finds the adopted domains that libvirt has started or moved elsewhere.
func (c *Controller) auditDomains() (wrong []*ferryv1.WrongRecord) {
	for _, h := range c.fleet.Hosts("") {
		for _, vm := range c.fleet.Strayed(h.Name) {
			wrong = append(wrong, &ferryv1.WrongRecord{
				Vm: vm.Name, Problem: fmt.Sprintf("libvirt has the domain %s on %s, but the ledger has it on %s", vm.Name, h.Name, vm.Host),
				Remedy: fmt.Sprintf("if it is meant to run there: ferry vm adopt %s --at %s; if not, end that copy with virsh", vm.Name, h.Name),
			})
		}
	}
	return wrong
}

// withSilentAgents adds the hosts whose copies could not be checked. An agent whose answer is
// refused may still answer the reflectors, and must not pass for clean.
func (c *Controller) withSilentAgents(unanswered []string) []string {
	for _, h := range c.fleet.Hosts("") {
		if h.HasAgent() && !h.Down && h.Report.Silent() {
			unanswered = append(unanswered, h.Name)
		}
	}
	slices.Sort(unanswered)
	return slices.Compact(unanswered)
}

// runsOnlyRecordedVMs reports whether the host's agent has claimed all its VMs since the store
// was last restored, or the host is powered off by the operator's word.
func (c *Controller) runsOnlyRecordedVMs(name string) bool {
	h, known := c.fleet.Host(name)
	if !h.HasAgent() || h.Report.Silent() {
		return known && h.Down
	}
	return h.Vouched
}

func (c *Controller) repair(ctx context.Context, d reflector.Difference) (remedy string, repaired bool) {
	switch {
	case d.Want == nil:
		// Erasing it would cut off a VM that a restored store has only forgotten.
		return "if its VM runs, start its host's agent, which will claim it; if that host is powered off, declare it with `ferry host down`", false
	case !d.Ahead():
		return "sent again", true
	case d.Want.Deleted():
		return "if the VM runs after all, start its host's agent; if not, give no other VM this MAC", false
	}
	vm, _ := c.fleet.VM(d.VM)
	if !audit.Credible(vm, d.Has.Sequence, len(d.Hosts)) {
		return fmt.Sprintf("no other endpoint has that route, so %s may be lying; if it may have been broken into, follow the runbook and do not drain it; if not, drain and reboot it, which empties its table", d.Hosts[0]), false
	}
	return outcomeOf(c.raise(ctx, d.VM, d.Has.Sequence))
}

func describeRoute(r *location.Route, names map[netip.Addr]string) string {
	switch {
	case r == nil:
		return "nothing"
	case r.Deleted():
		return fmt.Sprint("deleted@", r.Sequence)
	}
	return fmt.Sprint(cmp.Or(names[r.Host], r.Host.String()), "@", r.Sequence)
}
