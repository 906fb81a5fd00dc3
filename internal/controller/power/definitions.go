package power

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/adoption"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file boots libvirt's domains. The ledger keeps each domain's definition, as its host last
// reported it.
//
// libvirt could start a domain on any host that has its definition. So a host holds a domain, which
// stops libvirt from starting it, after the host has booted and before the domain boots elsewhere.
// The hold lasts until the leader confirms that the domain is still the host's.

// KeepDefinitions saves the definitions that have changed, and confirms the held domains that are
// still their hosts'. It returns when the term ends.
func (d *Driver) KeepDefinitions() {
	var visits sync.WaitGroup
	defer visits.Wait()
	visits.Go(d.keepFindingUnsaved)
	var busy sync.Map
	slots := make(chan struct{}, leader.HostsAskedAtOnce)
	hasNews := func(h *inventory.Host) bool {
		return len(h.Report.UnsavedDefinitions)+len(h.Report.HeldDomains) > 0 && h.Report.Answered()
	}
	for wait.For(d.Ctx, definitionsInterval) {
		for _, h := range d.Fleet.HostsWhere(hasNews) {
			if _, taken := busy.LoadOrStore(h.Name, true); taken {
				continue
			}
			visits.Go(func() {
				defer busy.Delete(h.Name)
				slots <- struct{}{}
				err := d.visit(h)
				<-slots
				if wait.For(d.Ctx, revisitInterval) && err != nil {
					slog.Debug("cannot yet save or confirm all of a host's domains", "host", h.Name, "error", err)
				}
			})
		}
	}
}

func (d *Driver) visit(h inventory.Host) (err error) {
	each := func(do func(context.Context) error) {
		ctx, cancel := context.WithTimeout(d.Ctx, leader.FollowRestartTimeout)
		defer cancel()
		if now, _ := d.Fleet.Host(h.Name); now.Report.Answered() {
			err = errors.Join(err, do(ctx))
		}
	}
	for _, held := range h.Report.HeldDomains {
		each(func(ctx context.Context) error { return d.confirmDomain(ctx, h.Name, held) })
	}
	for _, name := range h.Report.UnsavedDefinitions {
		if vm, _ := d.Fleet.VM(name); vm.Host == h.Name && vm.Hypervisor == fleet.Libvirt {
			each(func(ctx context.Context) error { _, err := d.saveDefinition(ctx, vm, false); return err })
		}
	}
	return err
}

// confirmDomain lets a host start a held domain, if the guards of a boot there pass.
func (d *Driver) confirmDomain(ctx context.Context, host string, held *agentv1.UnmanagedDomain) (err error) {
	term := d.Fleet.Term() // first, so that the requests of any later goal overtake this one
	vm, _ := d.Fleet.VM(held.Name)
	switch {
	case len(d.goals.pursuitsOf(held.Name)) > 0:
		return nil
	case vm.Domain.UUID != held.Uuid:
		_, err = d.proof.FindGapInLedger(ctx, "the name "+held.Name)
	case vm.Host != host || vm.Move.UnderWay():
		return nil
	default:
		err = cmp.Or(d.proof.CheckRunsNowhereElse(ctx, vm, false), d.proof.CheckHostIsLatest(ctx, vm), d.checkLibvirtRunsNoCopy(vm, host))
		if err == nil {
			err = d.Disks.CheckMayConfirm(ctx, vm)
		}
	}
	if err == nil {
		_, err = d.Fleet.AgentOf(host).ConfirmDomain(ctx, connect.NewRequest(&agentv1.ConfirmDomainRequest{Vm: held.Name, Term: term}))
	}
	return err
}

// checkLibvirtRunsNoCopy fails if a domain has been started without Ferry, on any host but one.
func (d *Driver) checkLibvirtRunsNoCopy(vm fleet.VM, except string) error {
	isIt := func(domain *agentv1.UnmanagedDomain) bool { return domain.Uuid == vm.Domain.UUID }
	runs := func(h *inventory.Host) bool {
		return h.Name != except && !(h.Down && h.Report.Silent()) && slices.ContainsFunc(h.Report.Unmanaged, isIt)
	}
	if vm.Hypervisor != fleet.Libvirt {
		return nil
	}
	if hosts := d.Fleet.HostsWhere(runs); len(hosts) > 0 {
		return outcome.Refusef("libvirt runs %s on %s\n  try: ferry vm adopt %[1]s --at %[2]s", vm.Name, hosts[0].Name)
	}
	return nil
}

// saveDefinition gets a domain's definition from its host, and stores it. It returns nil if the host has none.
func (d *Driver) saveDefinition(ctx context.Context, vm fleet.VM, holdBack bool) (*agentv1.Definition, error) {
	incarnation, agent, term := d.Fleet.Incarnation(), d.Fleet.AgentOf(vm.Host), d.Fleet.Term()
	request := &agentv1.ShowDefinitionRequest{Vm: vm.Name, HoldBack: holdBack, Term: term}
	shown, err := agent.ShowDefinition(ctx, connect.NewRequest(request))
	if err == nil && shown.Msg.Definition == nil && !d.Fleet.Recovery().Recovering() {
		stored, errStored := d.storedDefinition(ctx, vm)
		if errStored != nil {
			return nil, errStored
		}
		if request.Adopt = !slices.Contains(stored.GetHeirs(), vm.Host); request.Adopt { // an heir's would be from before it got the domain
			shown, err = agent.ShowDefinition(ctx, connect.NewRequest(request))
		}
	}
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil, outcome.Refusef("the agent of %s is too old to have its domains booted by Ferry\n  try: upgrade that agent, or use virsh", vm.Host)
	} else if err != nil {
		return nil, outcome.FromAgent("read the definition of "+vm.Name, vm.Host, err)
	}
	definition := shown.Msg.Definition
	if definition != nil {
		definition.Host, definition.Heirs = vm.Host, nil
		err = d.storeDefinition(ctx, vm, definition, term.GetRequest())
	} else if shown.Msg.Undefined {
		err = d.noteUndefined(ctx, vm, term.GetRequest())
	}
	if err == nil { // if this fails, the host offers the definition again
		_, _ = agent.NoteDefinitionSaved(ctx, connect.NewRequest(&agentv1.NoteDefinitionSavedRequest{Vm: vm.Name, Version: shown.Msg.Version, Incarnation: incarnation}))
	}
	return definition, err
}

// SaveArrival stores the definition of a domain that has just started on a host, or moved there. If that
// fails, KeepDefinitions does it later.
func (d *Driver) SaveArrival(ctx context.Context, vm fleet.VM) {
	if vm.Hypervisor == fleet.Libvirt {
		ctx, cancel := context.WithTimeout(ctx, leader.ReassertTimeout)
		defer cancel()
		_, _ = d.saveDefinition(ctx, vm, false)
	}
}

// definitionOf returns a domain's definition, from its host or else from the ledger, or nil if
// neither has it. mustStay says why no other host may boot the domain from that definition, if so.
func (d *Driver) definitionOf(ctx context.Context, p *pursuit, holdBack bool) (definition *agentv1.Definition, mustStay string, err error) {
	vm := p.vm.VM
	isGone := d.isGone(vm.Host)
	if !isGone {
		definition, err = d.saveDefinition(ctx, vm, holdBack)
	}
	loss := definition.GetLoss()
	p.mayBeOutdated, p.fromEarlierHost = false, false
	if err == nil && definition == nil {
		definition, loss, mustStay, err = d.fallBackOnStored(ctx, p, isGone)
	}
	if err == nil && !isGone && mustStay == "" {
		mustStay = d.findOwedCall(ctx, vm, holdBack)
	}
	switch {
	case err != nil:
		return nil, "", err
	case mustStay != "":
		return definition, mustStay, nil
	case definition.Obstacle != "":
		return definition, definition.Obstacle, nil
	case loss != "" && !p.goal.LoseState:
		return definition, fmt.Sprintf("it would lose %s, which only %s has; `ferry vm start %s --lose-state` accepts that", loss, vm.Host, vm.Name), nil
	}
	return definition, "", nil
}

// findOwedCall says why a domain must stay, if its host's move hook has yet to succeed for its last move.
// A late commit could overwrite the next host's. Without finally, only a call that has failed counts.
func (d *Driver) findOwedCall(ctx context.Context, vm fleet.VM, finally bool) (mustStay string) {
	for until := time.Now().Add(fitHostsTimeout); ; {
		if finally {
			d.Fleet.Ask(ctx, vm.Host)
		}
		host, _ := d.Fleet.Host(vm.Host)
		i := slices.IndexFunc(host.Report.Leftovers, func(l *agentv1.Leftover) bool { return l.Uuid == vm.Domain.UUID && l.Hook != "" })
		if i < 0 || host.Report.Leftovers[i].Ending && !finally {
			return ""
		}
		if owed := host.Report.Leftovers[i]; !owed.Ending || time.Now().After(until) || !wait.For(ctx, definitionsInterval) {
			blocker := inventory.LeftoverBlocker(vm.Host, owed)
			return blocker.Reason + "; " + blocker.Cure
		}
	}
}

func (d *Driver) isGone(name string) bool {
	host, registered := d.Fleet.Host(name)
	return !registered || host.Down && host.Report.Silent()
}

// locateDomain finds the hosts that could boot a domain which does not run.
func (d *Driver) locateDomain(ctx context.Context, p *pursuit) (err error) {
	vm := p.vm.VM
	if err := d.checkNoCopyRuns(ctx, p.vm, p.goal); err != nil { // which is the first thing to mend
		return err
	}
	var why string
	if p.definition, why, err = d.definitionOf(ctx, p, false); err != nil {
		return err
	}
	if err := cmp.Or(checkKeepsTPM(p), checkImagesAreLatest(p)); err != nil {
		return err
	}
	if why == "" && p.definition.LocalDisks {
		why = "its disks are on the drives of " + vm.Host
	}
	next, _ := d.forecastHost(ctx, vm, p.goal)
	if p.mayBeOutdated && !d.isGone(vm.Host) && (next == vm.Host || p.goal.MayStay) { // its host has lost the definition
		if err := d.checkSavedDefinition(ctx, vm.Host, p); err != nil {
			return err
		}
	}
	if p.besideDisk = []string{vm.Host}; next == vm.Host {
		return nil
	}
	if why == "" {
		var fit []string
		fit, why = d.askHosts(ctx, p)
		p.besideDisk = append(fit, vm.Host)
	}
	if len(p.besideDisk) == 1 && why != "" && !p.goal.MayStay {
		return outcome.Refusef("no other host can boot the domain %s: %s", vm.Name, why)
	}
	return nil
}

// checkImagesAreLatest fails if the domain's host has found that its definition lacks some of the guest's writes.
func checkImagesAreLatest(p *pursuit) error {
	saved, _ := libvirt.Unpack(p.definition.GetPacked()) // no host boots from one that cannot be read
	if saved.StaleImage == "" || p.goal.NewDisk {
		return nil
	}
	return outcome.Refusef("%s was not started: %s\n  try: mend that; or, to boot it without those writes, add --new-disk to ferry vm start %[1]s", p.vm.Name, saved.StaleImage)
}

// checkSavedDefinition fails unless a host would boot a domain from the ledger's copy.
func (d *Driver) checkSavedDefinition(ctx context.Context, host string, p *pursuit) error {
	obstacle, err := d.obstacleToBoot(ctx, host, p)
	if obstacle != "" {
		return outcome.Refusef("%s cannot boot the domain %s: %s", host, p.vm.Name, obstacle)
	}
	return err
}

// takeDefinition completes step 2 for a domain: it has the domain's host hold the domain, and
// fetches the definition. It returns the VM's spec as the VM will boot.
func (d *Driver) takeDefinition(ctx context.Context, p *pursuit) (spec fleet.Spec, err error) {
	var why string
	if p.vm.Hypervisor != fleet.Libvirt {
		return p.vm.Spec, nil
	}
	if p.definition, why, err = d.definitionOf(ctx, p, true); err != nil {
		return spec, err
	}
	if err := cmp.Or(checkImagesAreLatest(p), d.checkDisksWereKept(ctx, p)); err != nil {
		return spec, err
	}
	if p.mayBeOutdated && p.goal.Ends { // a transient domain has lost its definition in this shutdown
		next, _ := d.forecastHost(ctx, p.vm.VM, p.goal)
		if err := d.checkSavedDefinition(ctx, cmp.Or(next, p.vm.Host), p); err != nil {
			return spec, err
		}
	}
	if why != "" || p.definition.LocalDisks {
		p.fitHosts = []string{p.vm.Host}
	}
	if p.definition == nil {
		return p.vm.Spec, nil
	}
	if spec, err = adoption.Refresh(p.vm.Spec, p.definition.Domain); err != nil {
		return spec, outcome.Refusef("%s cannot boot: %w", spec.Name, err)
	}
	return spec, nil
}

func (d *Driver) obstacleToRestart(ctx context.Context, vm fleet.VM) (string, error) {
	shown, err := d.Fleet.AgentOf(vm.Host).ShowDefinition(ctx, connect.NewRequest(&agentv1.ShowDefinitionRequest{Vm: vm.Name, ToRestart: true}))
	if err != nil {
		return "", outcome.FromAgent("check that "+vm.Name+" could boot", vm.Host, err)
	}
	return shown.Msg.ObstacleToRestart, nil
}
