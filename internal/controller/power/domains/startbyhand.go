package domains

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file keeps to one running copy when an operator starts a domain with libvirt, on another host than its own.
//
// That host lists the start first, and then the running domain. While it lists either, no other host
// boots the domain, and the domain's own host stays held.

// answerStart tells a host's door whether a start may go on.
func (m *Manager) answerStart(ctx context.Context, host string, start *agentv1.StartByHand) error {
	answer := &agentv1.ConfirmDomainRequest{Vm: start.Name, Term: m.Fleet.Term(), Start: start.Token}
	if err := m.clearWayFor(ctx, host, start, answer); err != nil {
		answer.Refusal, _, _ = strings.Cut(err.Error(), "\n") // the door has its own advice
	}
	_, err := m.Fleet.AgentOf(host).ConfirmDomain(ctx, connect.NewRequest(answer))
	return err
}

// clearWayFor has the domain's own host hold the domain back, and judge the start's images for the answer.
// That host's word counts, and not the record's, since libvirt starts a domain while its agent is down.
func (m *Manager) clearWayFor(ctx context.Context, host string, start *agentv1.StartByHand, answer *agentv1.ConfirmDomainRequest) (err error) {
	vm, _ := m.Fleet.VM(start.Name)
	owner, _ := m.Fleet.Host(vm.Host)
	switch {
	case vm.Domain.UUID != start.Uuid || vm.Host == host:
		return errors.New("its record has just changed")
	case owner.Down: // its hook holds the domain back when it returns
		answer.Saved, err = m.savedWithLatestImages(ctx, vm)
		return err
	case vm.Move.UnderWay() || m.hasGoal(vm.Name):
		return errors.New("it is being moved, started or stopped")
	case !owner.Report.Answered():
		return fmt.Errorf("%s does not answer; if it is off, run `ferry host down %[1]s --fenced`", vm.Host)
	case owner.Report.CopyOf(vm.Name) != nil:
		return fmt.Errorf("it is running on %s", vm.Host)
	}
	if err := cmp.Or(m.CheckLibvirtRunsNoCopy(vm, host), m.proof.CheckRunsNowhereElse(ctx, vm, false)); err != nil {
		return err
	}
	shown, err := m.askAndSave(ctx, vm, &agentv1.ShowDefinitionRequest{HoldBack: true, OfferedDisks: start.Disks})
	answer.StaleImage = shown.GetStaleImage()
	return err
}

// savedWithLatestImages returns the ledger's copy of a domain's definition, which says so if the domain may have
// switched images since. Only an operator can then find the latest, and a start by hand is the way on.
func (m *Manager) savedWithLatestImages(ctx context.Context, vm fleet.VM) (packed []byte, err error) {
	stored, err := m.storedDefinition(ctx, vm)
	if stored.GetHost() != vm.Host {
		return nil, err
	}
	saved, _ := libvirt.Unpack(stored.Packed) // the start's host refuses one that cannot be read
	if _, lacksSwitch, err := m.compareWithIntents(ctx, vm, saved); err != nil {
		return nil, err
	} else if lacksSwitch {
		saved.Gap, saved.Log = "the domain may have switched images", libvirt.ImageLog{}
		return saved.Pack(), nil
	}
	return stored.Packed, nil
}

// CheckLibvirtRunsNoCopy fails if a domain has been started without Ferry, or is about to be, on any host but one.
func (m *Manager) CheckLibvirtRunsNoCopy(vm fleet.VM, except string) error {
	isIt := func(domain *agentv1.UnmanagedDomain) bool { return domain.Uuid == vm.Domain.UUID }
	startsIt := func(start *agentv1.StartByHand) bool { return start.Uuid == vm.Domain.UUID }
	runs := func(h *inventory.Host) bool {
		return h.Name != except && !(h.Down && h.Report.Silent()) &&
			(slices.ContainsFunc(h.Report.Unmanaged, isIt) || slices.ContainsFunc(h.Report.StartsByHand, startsIt))
	}
	if vm.Hypervisor != fleet.Libvirt {
		return nil
	}
	if hosts := m.Fleet.HostsWhere(runs); len(hosts) > 0 {
		return outcome.Refusef("libvirt runs %s on %s\n  try: ferry vm adopt %[1]s --at %[2]s", vm.Name, hosts[0].Name)
	}
	return nil
}

// AwaitTakeBack waits until Ferry manages a domain that libvirt has just started, since a stop can end
// no other copy. It fails if libvirt goes on running the domain without Ferry.
func (m *Manager) AwaitTakeBack(ctx context.Context, name string) error {
	if vm, _ := m.Fleet.VM(name); vm.Hypervisor != fleet.Libvirt {
		return nil
	}
	for until := time.Now().Add(leader.FollowRestartTimeout); ; {
		vm, err := m.CurrentVM(ctx, name)
		host, _ := m.Fleet.Host(vm.Host)
		if err != nil || host.Report.CopyOf(name) != nil {
			return err
		}
		if vm.Stopped && host.Report.Silent() && !host.IsOff() && !m.survey.IsGone(vm.Host) {
			return outcome.Refusef("the agent of %s does not answer, so libvirt may have started %s there\n  try: start that agent, or virsh shutdown %[2]s on %[1]s", vm.Host, name)
		}
		if m.Fleet.Domains.RunsEdited(vm.VM) {
			return outcome.Refusef("libvirt runs %s on %s with an edited interface, so Ferry does not manage it\n  try: virsh shutdown %[1]s on %[2]s", name, vm.Host)
		}
		mayBeTakenBack := host.Report.Answered() && host.Report.RunsUnmanaged(name)
		if err := m.CheckLibvirtRunsNoCopy(vm.VM, ""); err == nil || !mayBeTakenBack || time.Now().After(until) {
			return err
		}
		if !wait.For(ctx, definitionsInterval) {
			return ctx.Err()
		}
	}
}
