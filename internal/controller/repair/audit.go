// Package repair compares the ledger with the hosts' copies and routes, and repairs the differences
// that it can.
//
// It runs when an operator asks for an audit. It also runs by itself while the hosts' routes may
// know of something that the store has lost. It never takes a VM from a host on another host's word
// alone.
package repair

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/proof"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Tables are the endpoints' tables of routes.
type Tables interface {
	// Audit compares the hosts' tables with the ledger.
	Audit(ctx context.Context, hosts []fleet.Host) (reflector.Findings, error)
}

// A Mender audits and repairs during one term. It is safe for concurrent use.
type Mender struct {
	*leader.Term
	proof      *proof.Prover
	routes     Tables
	passes     *passLog
	reconciler reconciler

	// fenced has each VM whose routes a call with --fenced is waiting for. The operator's word, that the
	// hosts which are declared down are off, counts only that long.
	fenced sync.Map
}

// New returns a Mender, which has taken over the last leader's quarantine. It needs Run.
func New(t *leader.Term, prover *proof.Prover, routes Tables) (*Mender, error) {
	m := &Mender{Term: t, proof: prover, routes: routes, passes: &passLog{wake: make(chan struct{}, 1)}}
	m.reconciler.passes = wait.NewBatcher(t.Ctx, func(vms [][]fleet.VM) error { return m.reconcileOnce(slices.Concat(vms...)) })
	document, err := t.Ledger.Document(t.Ctx, recovery.QuarantineKey)
	var inherited recovery.Quarantine
	_ = json.Unmarshal(document, &inherited) // there may be none
	t.Fleet.History.NoteQuarantine(inherited)
	return m, err
}

// Run returns when the term ends.
func (m *Mender) Run() {
	wait.Do([]func(){m.reconciler.passes.Run, m.keepMendingRoutes}, func(run func()) { run() })
}

// AuditRoutes first checks the ledger itself, and then has the reflectors compare
// every table with it. They repair tables that are behind it. One that is ahead
// can only be outbid.
func (m *Mender) AuditRoutes(ctx context.Context, _ *ferryv1.AuditRoutesRequest) (*ferryv1.AuditRoutesResponse, error) {
	misplaced, err := m.auditCopies(ctx)
	if err != nil {
		return nil, err
	}
	contradictory, err := m.auditRecords(ctx)
	if err != nil {
		return nil, err
	}
	misplaced = append(misplaced, m.auditDomains()...)
	misplaced = append(misplaced, m.auditDuplicates()...)
	contradictory = append(contradictory, m.auditRacks()...)
	found, err := m.routes.Audit(ctx, recordsOf(m.Fleet.Hosts("")))
	if err != nil {
		return nil, connect.NewError(connect.CodeAborted, err)
	}
	contradictory = append(contradictory, m.auditQuarantine(ctx)...)
	return &ferryv1.AuditRoutesResponse{
		Endpoints: int32(found.Audited), Unanswered: m.withSilentAgents(found.Unanswered),
		WrongRecords: append(misplaced, contradictory...), Wrong: m.repairRoutes(ctx, found.Differences, anOperator),
	}, nil
}

// An auditor is who has asked for an audit.
type auditor int

const (
	anOperator auditor = iota
	unattended         // the leader itself
)

// repairRoutes says, for each difference in turn, what has been done about it or is left to do.
func (m *Mender) repairRoutes(ctx context.Context, differences []reflector.Difference, by auditor) (found []*ferryv1.WrongRoute) {
	names := make(map[netip.Addr]string)
	for _, h := range m.Fleet.Hosts("") {
		names[h.Addr] = h.Name
	}
	unburied := m.bury(ctx, differences, by)
	for _, d := range differences {
		wrong := &ferryv1.WrongRoute{
			Subject: cmp.Or(d.VM, cmp.Or(d.Has, d.Want).Key.String()), Endpoints: d.Hosts,
			Ledger: describeRoute(d.Want, names), Found: describeRoute(d.Has, names),
		}
		if d.Forgotten() {
			wrong.Remedy, wrong.Repaired = outcomeOf("no VM has this route, and the ledger now records it as deleted", unburied[d.Has.Key])
		} else {
			wrong.Remedy, wrong.Repaired = m.repair(ctx, d, by)
		}
		found = append(found, wrong)
	}
	return found
}

func recordsOf(hosts []inventory.Host) (records []fleet.Host) {
	for _, h := range hosts {
		records = append(records, h.Host)
	}
	return records
}

// auditDomains finds the adopted domains that libvirt has started or moved elsewhere, those that are off
// their tenant's network, and what moves have left of them.
func (m *Mender) auditDomains() (wrong []*ferryv1.WrongRecord) {
	for _, h := range m.Fleet.Hosts("") {
		for _, vm := range m.Fleet.Domains.Strayed(h.Name) {
			wrong = append(wrong, &ferryv1.WrongRecord{
				Vm: vm.Name, Problem: fmt.Sprintf("libvirt has the domain %s on %s, but the ledger has it on %s", vm.Name, h.Name, vm.Host),
				Remedy: fmt.Sprintf("if it is meant to run there: ferry vm adopt %s --at %s; if not, end that copy with virsh", vm.Name, h.Name),
			})
		}
		for _, twin := range m.Fleet.Domains.RunningTwins(h.Name) {
			wrong = append(wrong, &ferryv1.WrongRecord{
				Vm: twin.Of.Name, Problem: fmt.Sprintf("the domain %s on %s writes a disk of %s, which runs on %s", twin.Name, h.Name, twin.Of.Name, twin.Of.Host),
				Remedy: "end the wrong one with virsh destroy, and check the disk; if both are meant to write it, make it <shareable/> in both",
			})
		}
		for _, held := range h.Report.Copies {
			if held.Unplugged && !h.Report.Silent() {
				wrong = append(wrong, Unplugged(held.Vm))
			}
		}
		for _, domain := range h.Report.Unmanaged {
			if old, found := m.Fleet.Domains.FormerName(h.Name, domain.Name, domain.Uuid); found && !h.Report.Silent() {
				wrong = append(wrong, Renamed(old, domain.Name))
			}
			if vm, _ := m.Fleet.VM(domain.Name); vm.Host == h.Name && m.Fleet.Domains.RunsEdited(vm) {
				wrong = append(wrong, edited(vm.Name))
			}
		}
		for _, leftover := range h.Report.Leftovers {
			if b := inventory.LeftoverBlocker(h.Name, leftover); !leftover.Ending && !h.Report.Silent() {
				wrong = append(wrong, &ferryv1.WrongRecord{Vm: b.Subject, Problem: b.Reason, Remedy: b.Cure})
			}
		}
	}
	return wrong
}

func Unplugged(vm string) *ferryv1.WrongRecord {
	return &ferryv1.WrongRecord{
		Vm: vm, Problem: fmt.Sprintf("an interface of %s is off its tenant's network: it has been unplugged, if only for a moment, or has lost Ferry's tc filter", vm),
		Remedy: fmt.Sprintf("run ferry vm release %s, and adopt it again", vm),
	}
}

func edited(vm string) *ferryv1.WrongRecord {
	return &ferryv1.WrongRecord{
		Vm: vm, Problem: fmt.Sprintf("libvirt runs %s, which is off its tenants' networks: one of its interfaces there was edited or removed before it started", vm),
		Remedy: fmt.Sprintf("shut it down; then undo the edit, or run ferry vm release %s; then start it with virsh", vm),
	}
}

func Renamed(old, name string) *ferryv1.WrongRecord {
	return &ferryv1.WrongRecord{
		Vm: old, Problem: fmt.Sprintf("the domain %s was adopted as %s, and its interfaces on tenants' networks reach nothing under its new name", name, old),
		Remedy: fmt.Sprintf("run ferry vm release %s, and then adopt %s", old, name),
	}
}

// auditQuarantine names the records that are quarantined.
func (m *Mender) auditQuarantine(ctx context.Context) (wrong []*ferryv1.WrongRecord) {
	_ = m.reconcile(ctx) // or else the last verdict stands
	quarantine := m.Fleet.History.Quarantine()
	for name, held := range fleet.InOrder(quarantine.VMs) {
		if vm, _ := m.Fleet.VM(name); quarantine.Check(vm) != nil {
			wrong = append(wrong, &ferryv1.WrongRecord{Vm: name, Problem: name + " is quarantined, because " + held.Reason, Remedy: "run ferry vm delete " + name})
		}
	}
	return wrong
}

// auditRacks finds the hosts whose records may have been put back in a former rack.
func (m *Mender) auditRacks() (wrong []*ferryv1.WrongRecord) {
	if !m.Fleet.History.StoreHasEverForgotten() {
		return nil
	}
	for _, h := range m.Fleet.Hosts("") {
		if rack := h.Report.RefusedRack; rack != "" && rack != h.Rack && !h.Down {
			b := inventory.InAnotherRack(h, rack)
			wrong = append(wrong, &ferryv1.WrongRecord{Problem: b.Reason, Remedy: b.Cure})
		}
	}
	return wrong
}

// withSilentAgents adds the hosts whose copies could not be checked. An agent whose answer is
// refused may still answer the reflectors, and must not pass for clean.
func (m *Mender) withSilentAgents(unanswered []string) []string {
	for _, h := range m.Fleet.Hosts("") {
		if h.HasAgent() && !h.Down && h.Report.Silent() {
			unanswered = append(unanswered, h.Name)
		}
	}
	slices.Sort(unanswered)
	return slices.Compact(unanswered)
}

func (m *Mender) repair(ctx context.Context, d reflector.Difference, by auditor) (remedy string, repaired bool) {
	if !d.Ahead() {
		return "sent again", true
	}
	vm, _ := m.Fleet.VM(d.VM)
	if !audit.Credible(vm, d.Has.Sequence, len(d.Hosts)) {
		return mayBeLying(d.Hosts[0]), false
	}
	// No running copy can speak for such a record, so the tombstone is the later news.
	if vm.Hypervisor == fleet.External && vm.Incarnation != m.Fleet.Incarnation() && d.Has.Deleted() {
		return fmt.Sprintf("%s was deleted, and the store has since gone back to an older record; run ferry vm delete %[1]s, and create it again if it should exist", vm.Name), false
	}
	// So is a route to another place: the VM was deleted, and created again there.
	if vm.Hypervisor == fleet.External && vm.Incarnation != m.Fleet.Incarnation() && d.Has.Sequence > d.Want.Sequence && d.Has.Host != d.Want.Host {
		return fmt.Sprintf("%s was at %s before the store went back to an older record; start the agent there, or if it has none, run ferry vm delete %[1]s, and create it again where it is", vm.Name, d.Has.Host), false
	}
	// The route may be that of a host with a better claim, unless it only ties: it then leads to an old address.
	if by == unattended && vm.Reclaimed && d.Has.Sequence > d.Want.Sequence {
		_, fenced := m.fenced.Load(vm.Name)
		if err := m.proof.CheckRunsNowhereElse(ctx, vm, fenced); err != nil {
			return outcome.MessageOf(err), false
		}
	}
	return outcomeOf(m.raise(ctx, d.VM, d.Has.Sequence))
}

func mayBeLying(host string) string {
	return fmt.Sprintf("no other endpoint has that route, so %s may be lying; if it may have been broken into, follow the runbook and do not drain it; if not, drain and reboot it, which empties its table", host)
}

func describeRoute(r *location.Route, names map[netip.Addr]string) string {
	switch {
	case r == nil:
		return "nothing"
	case r.Deleted():
		return fmt.Sprint("deleted@", r.Sequence)
	}
	place := fmt.Sprint(cmp.Or(names[r.Host], r.Host.String()), "@", r.Sequence)
	if !r.IP.IsValid() {
		return place + " without its address"
	}
	return place
}
