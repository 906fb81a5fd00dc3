// Package poweroff says whether a host or a rack can lose power without tenants noticing.
//
// It asks the hosts themselves, since the ledger may be out of date. Which endpoints may still send
// to the place is left to package confirm.
package poweroff

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/controller/hosts"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/confirm"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/repair"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Checker checks places during one term. It is safe for concurrent use.
type Checker struct {
	*leader.Term

	// FindReopener returns a blocker if a rollout may reopen the place, unless that claim's command runs there.
	// It must be set before the first check.
	FindReopener func(ctx context.Context, place, claim string) (*ferryv1.Blocker, error)

	confirmed *confirm.Tracker
	hosts     *hosts.Registry
	checks    atomic.Int32
	asked     sync.Map // by place: has an entry while a caller checks it
}

// New returns the Checker of a term.
func New(t *leader.Term, confirmed *confirm.Tracker, registry *hosts.Registry) *Checker {
	return &Checker{Term: t, confirmed: confirmed, hosts: registry}
}

// IsAwaited reports whether a call is waiting for a place to be safe to power off.
func (c *Checker) IsAwaited() bool { return c.checks.Load() > 0 }

// KernelAnswers reports whether the last probes of a silent host have found its kernel alive.
func (c *Checker) KernelAnswers(host string) bool { return c.confirmed.KernelAnswers(host) }

// CheckPowerOff says whether a rack or host can be powered off without tenants noticing, and will
// stay so until an operator reopens it.
func (c *Checker) CheckPowerOff(ctx context.Context, req *ferryv1.CheckPowerOffRequest) (*ferryv1.CheckPowerOffResponse, error) {
	if req.Target == "" {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "name the host or rack to check")
	}
	c.checks.Add(1)
	defer c.checks.Add(-1)
	c.asked.Store(req.Target, true)
	defer c.asked.Delete(req.Target)
	for until := time.Now().Add(req.Wait.AsDuration()); ; time.Sleep(powerOffRecheckInterval) {
		answer, err := c.CheckNow(ctx, req.Target)
		if answer.GetSafe() {
			reopener, err := c.FindReopener(ctx, req.Target, req.Claim)
			if reopener != nil || err != nil {
				return &ferryv1.CheckPowerOffResponse{Blockers: []*ferryv1.Blocker{reopener}}, err
			}
		}
		if err != nil || answer.Safe || time.Now().After(until) {
			return answer, err
		}
	}
}

// CheckNow lists what keeps a place from losing power now, and tells its maintenance. Only a rollout may
// act on that alone, since it is the one that would reopen the place.
//
// Each question makes the next one complete: can no more moves be opened to the hosts, have the
// open ones ended, are all the hosts known, have their copies gone, and does every endpoint that
// could send to those VMs know where to?
func (c *Checker) CheckNow(ctx context.Context, place string) (*ferryv1.CheckPowerOffResponse, error) {
	began := time.Now()
	hosts, err := c.Fleet.Lookup.HostsOf(place)
	if err != nil {
		return nil, err
	}
	open := c.Jobs.OpenHosts(inventory.Names(hosts))
	inbound := c.movesTowards(inventory.Names(hosts))
	unaccounted := c.Fleet.Vouching.Survey(ctx, place)
	blockers, err := c.copiesAt(ctx, place)
	if err != nil {
		return nil, err
	}
	if len(blockers) == 0 {
		blockers = append(inbound, unaccounted...)
	}
	senders, err := c.confirmed.Check(ctx, place)
	if err != nil {
		return nil, err
	}
	blockers = append(blockers, senders.Blockers...)

	// The hosts must have been there, and held, from the first question to the last.
	if err := c.Fleet.Sync(ctx); err != nil {
		return nil, err
	}
	hostsNow, err := c.Fleet.Lookup.HostsOf(place)
	if err != nil || ctx.Err() != nil {
		return nil, cmp.Or(err, ctx.Err())
	}
	open = append(open, c.Jobs.OpenHosts(inventory.Names(hostsNow))...)
	if len(open) > 0 {
		blockers = append(blockers, c.openBlocker(place, open[0]))
	}
	blockers = append(blockers, closureBlockers(place, slices.Concat(hosts, hostsNow))...)
	if !slices.Equal(inventory.Names(hosts), inventory.Names(hostsNow)) {
		blockers = append(blockers, &ferryv1.Blocker{Kind: ferryv1.BlockedByHost, Reason: "the hosts of " + place + " changed during the check", Cure: "check again"})
	}
	if len(blockers) == 0 {
		blockers = unregisteredBlockers(hostsNow)
	}

	if len(blockers) == 0 || !c.blamesReturn(blockers[0]) {
		c.Jobs.NoteCheck(place, blockers, c.mayReopen(place), began)
	}
	return &ferryv1.CheckPowerOffResponse{Safe: len(blockers) == 0, Blockers: blockers, Warnings: c.vmsOnDownHosts(place), PassedOver: c.withDeadHosts(senders.PassedOver, hostsNow)}, nil
}

// withDeadHosts adds those of a place's hosts that are dead and empty to the hosts that are passed over.
func (c *Checker) withDeadHosts(passedOver []*ferryv1.Laggard, hosts []inventory.Host) []*ferryv1.Laggard {
	for _, h := range hosts {
		if !h.Down && c.confirmed.IsDeadAndEmpty(h) {
			passedOver = slices.DeleteFunc(passedOver, func(l *ferryv1.Laggard) bool { return l.Name == h.Name })
			passedOver = append(passedOver, &ferryv1.Laggard{Name: h.Name, Reason: confirm.DeadAndEmpty})
		}
	}
	return passedOver
}

// unregisteredBlockers names the hosts that answer, and whose records the store has lost. Such a host
// may register as open at any moment, and its holds can be written back only after that.
func unregisteredBlockers(hosts []inventory.Host) (blockers []*ferryv1.Blocker) {
	for _, h := range hosts {
		if h.Forgotten && !h.Report.Silent() {
			blockers = append(blockers, &ferryv1.Blocker{
				Kind: ferryv1.BlockedByHost, Subject: h.Name,
				Reason: h.Name + " has not registered since the store was wiped or restored, so the store does not know that it is closed",
				Cure:   "wait a few seconds, and check again; if its agent cannot reach the store, ferry cordon " + h.Name,
			})
		}
	}
	return blockers
}

// closureBlockers names the first host that only a fence keeps closed.
func closureBlockers(place string, all []inventory.Host) []*ferryv1.Blocker {
	for _, h := range all {
		if hosts.ReopensByItself(h.Host) {
			return []*ferryv1.Blocker{{Kind: ferryv1.BlockedByHost, Subject: h.Name, Reason: h.Name + " is closed only for a fence, and may soon get a VM", Cure: "ferry drain " + place}}
		}
	}
	return nil
}

// blamesReturn reports whether the blocker is of a host whose record awaits a return. A maintenance
// needs a check only once its return has been called off, and the record is then about to change.
func (c *Checker) blamesReturn(b *ferryv1.Blocker) bool {
	h, _ := c.Fleet.Host(b.GetSubject())
	return b.GetKind() == ferryv1.BlockedByOpen && h.Cordoned
}

// openBlocker is the blocker of a host that may get a VM at any moment.
func (c *Checker) openBlocker(place, host string) *ferryv1.Blocker {
	b := &ferryv1.Blocker{
		Kind: ferryv1.BlockedByOpen, Subject: host,
		Reason: fmt.Sprintf("%s is open, and may get a VM at any moment", host), Cure: "ferry drain " + place,
	}
	if h, _ := c.Fleet.Host(host); h.Cordoned {
		b.Reason = fmt.Sprintf("a return to %s has been ordered, so VMs may be copied there at any moment", host)
		b.Cure = "cancel the return, which `ferry status` lists"
	}
	return b
}

// movesTowards returns a blocker for each move to one of the hosts that the ledger has open,
// unless one of its ends is powered off. Its copy may not have been set up yet.
func (c *Checker) movesTowards(hosts []string) (blockers []*ferryv1.Blocker) {
	off := func(name string) bool {
		h, _ := c.Fleet.Host(name)
		return h.Down && h.Report.Silent()
	}
	for _, vm := range c.Fleet.VMsOn(hosts...) {
		if vm.Move.UnderWay() && slices.Contains(hosts, vm.Move.To) && !off(vm.Move.From) && !off(vm.Move.To) {
			blockers = append(blockers, &ferryv1.Blocker{
				Kind: ferryv1.BlockedByHost, Subject: vm.Name,
				Reason: fmt.Sprintf("the move of %s from %s to %s has not ended", vm.Name, vm.Move.From, vm.Move.To),
				Cure:   "wait for it; if it does not end, " + inventory.Revive(vm.Move.From),
			})
		}
	}
	return blockers
}

// vmsOnDownHosts warns of each host in a place that has VMs in the ledger, and is
// taken to be powered off only because an operator said so.
func (c *Checker) vmsOnDownHosts(place string) (warnings []string) {
	for _, h := range c.Fleet.Hosts(place) {
		if h.Used > 0 && c.Fleet.Vouching.IsFenced(h.Name) {
			warnings = append(warnings, fmt.Sprintf("the ledger still has VMs on %s, which is fenced, so they are down until they boot elsewhere: ferry host evacuate %[1]s --fenced", h.Name))
		} else if h.Down && h.Report.Silent() && h.Used > 0 {
			warnings = append(warnings, fmt.Sprintf("the ledger still has VMs on %s, which is declared down; if only its agent has stopped, they are running: ferry host up %[1]s", h.Name))
		}
	}
	return warnings
}

// copiesAt asks the hosts themselves what they hold, since the ledger may have
// been restored from a backup.
func (c *Checker) copiesAt(ctx context.Context, target string) (blockers []*ferryv1.Blocker, err error) {
	hosts, err := c.Fleet.Lookup.HostsOf(target)
	if err != nil {
		return nil, err
	}
	withAgents := inventory.Names(slices.DeleteFunc(hosts, func(h inventory.Host) bool { return !h.HasAgent() }))
	c.Fleet.Poller.Ask(ctx, withAgents...)
	c.hosts.RetractFalseDowns(ctx) // now, since the next check may find the agent stopped
	if err := c.Fleet.Sync(ctx); err != nil {
		return nil, err
	}
	for _, disks := range c.Fleet.Reports.UnsettledDisks() {
		if slices.Contains(withAgents, disks.Host) || disks.Label.Handover().AwaitsPeer() && slices.Contains(withAgents, disks.Label.GetPeer()) {
			blockers = append(blockers, disks.Blocker())
		}
	}
	if hidden := c.hosts.FindHiddenVMs(ctx, withAgents); hidden != nil {
		blockers = append(blockers, hidden)
	}
	for _, name := range withAgents {
		h, known := c.Fleet.Host(name)
		switch {
		case h.Report.Silent() && h.Down, c.confirmed.IsDeadAndEmpty(h):
		case h.Report.Silent() || !known:
			blockers = append(blockers, inventory.Unheard(name))
		default:
			for _, vm := range c.Fleet.Work.BootingOn(name) {
				if h.Report.CopyOf(vm) == nil {
					blockers = append(blockers, &ferryv1.Blocker{
						Kind: ferryv1.BlockedByHost, Subject: vm,
						Reason: fmt.Sprintf("%s is being started or deleted on %s", vm, name), Cure: "wait for that to finish, and check again",
					})
				}
			}
			blockers = append(blockers, c.Fleet.Domains.Unmanaged(name)...)
			for _, leftover := range h.Report.Leftovers {
				blockers = append(blockers, inventory.LeftoverBlocker(name, leftover))
			}
			for _, held := range h.Report.Copies {
				vm, _ := c.Fleet.VM(held.Vm)
				switch blocker := copyBlocker(target, name, held, vm, c.Fleet.Incarnation()); {
				case blocker == nil:
				case fleet.Gate(held.Gate) == fleet.GateUnknown:
					blockers = slices.Insert(blockers, 0, blocker) // only the first few are spelled out
				default:
					blockers = append(blockers, blocker)
				}
			}
		}
	}
	return blockers, nil
}

// copyBlocker says why a copy must not lose power, or returns nil if it may. The VM's
// record is zero if the ledger has none.
func copyBlocker(target, host string, held *agentv1.Copy, vm fleet.VM, incarnation string) *ferryv1.Blocker {
	blocker := func(reason, cure string) *ferryv1.Blocker {
		return &ferryv1.Blocker{Kind: ferryv1.BlockedByCopy, Subject: held.Vm, Reason: fmt.Sprintf(reason, held.Vm, host), Cure: cure}
	}
	settledElsewhere := vm.Incarnation == incarnation && vm.Sequence > held.Sequence && vm.Host != host
	switch gate := fleet.Gate(held.Gate); {
	case vm.Hypervisor == fleet.External:
		return nil // Ferry cannot move it, so it is the operator's to think of
	case gate == fleet.GateUnknown:
		return blocker("the keeper of %s on %s does not answer, and the VM may run there", `see "A keeper does not answer" in the runbook`)
	case held.InDoubt:
		return blocker("%s is in doubt, and %s holds the only copy that is known to exist", "see `ferry recover --help`, recover "+held.Vm+", and drain again")
	case gate == fleet.Released && settledElsewhere && vm.Hypervisor == fleet.Libvirt:
		leaving := blocker("%s has left %s, which has yet to give up its definition", "wait a few seconds, and check again")
		leaving.Kind = ferryv1.BlockedByLeaving
		return leaving
	case gate == fleet.Released && settledElsewhere:
		return nil
	case gate == fleet.Released:
		return blocker("the move of %s from %s is not yet recorded in the store", "wait a few seconds, and check again")
	case repair.IsStray(host, held, vm):
		return blocker("a copy of %s runs on %s, but the ledger does not give the VM to that host", "run ferry audit; "+repair.StrayCure(held.Vm, host))
	case gate == fleet.Staged:
		return blocker("%s is being copied to %s, for a move or for a prepared drain", "ferry drain "+target)
	}
	return blocker("%s runs on %s", "ferry drain "+target)
}

// ListLagging names the endpoints that have not confirmed the latest routes.
func (c *Checker) ListLagging(ctx context.Context, _ *ferryv1.ListLaggingRequest) (*ferryv1.ListLaggingResponse, error) {
	asked, names := c.confirmed.Lagging(ctx)
	response := &ferryv1.ListLaggingResponse{Endpoints: int32(asked)}
	for _, name := range names {
		reason := "has not confirmed the latest routes"
		if h, _ := c.Fleet.Host(name); h.Report.Silent() {
			reason = "its agent does not answer"
		}
		response.Lagging = append(response.Lagging, &ferryv1.Laggard{Name: name, Reason: reason})
	}
	return response, ctx.Err()
}
