package domains

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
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

// This file lends a domain's claim to a host whose libvirt is about to start the same VM.

// keepAnsweringStarts returns when the term ends. No start waits for another, or for a visit of its
// host: that may be waiting for the very domain, which libvirt has locked for its hook.
func (m *Manager) keepAnsweringStarts() {
	var answers sync.WaitGroup
	defer answers.Wait()
	var busy sync.Map
	slots := make(chan struct{}, leader.HostsAskedAtOnce)
	for wait.For(m.Ctx, definitionsInterval) {
		m.endLoans()
		for _, h := range m.Fleet.HostsWhere(func(h *inventory.Host) bool { return len(h.Report.StartsByHand) > 0 && h.Report.Answered() }) {
			for _, start := range h.Report.StartsByHand {
				if start.Allowed || start.Disks == "" {
					continue
				}
				if _, taken := busy.LoadOrStore(h.Name+start.Token, true); taken {
					continue
				}
				answers.Go(func() {
					defer busy.Delete(h.Name + start.Token)
					slots <- struct{}{}
					err := m.answerStart(h.Name, start)
					if <-slots; err != nil {
						slog.Debug("cannot yet answer a start by hand", "host", h.Name, "vm", start.Name, "error", err)
					}
					wait.For(m.Ctx, reanswerInterval)
				})
			}
		}
	}
}

// answerStart tells a host's hook whether a start may go on.
func (m *Manager) answerStart(host string, start *agentv1.StartByHand) error {
	ctx, cancel := context.WithTimeout(m.Ctx, leader.FollowRestartTimeout)
	defer cancel()
	answer := &agentv1.ConfirmDomainRequest{Vm: start.Name, Term: m.Fleet.Term(), Start: start.Token}
	if answer.Term != nil {
		answer.Term.Request = 0 // the token orders it, and a request below to the same host must not overtake it
	}
	for _, name := range start.Vms {
		if err := m.clearWayFor(ctx, name, runner{host, start.Name, start.Uuid}, start.Disks, answer); err != nil {
			answer.Refusal, _, _ = strings.Cut(err.Error(), "\n") // the hook has its own advice
			break
		}
	}
	_, err := m.Fleet.AgentOf(host).ConfirmDomain(ctx, connect.NewRequest(answer))
	return err
}

// clearWayFor has the domain's own host lend its claim, and judge the start's images for the answer.
// That host's word counts, and not the record's, since libvirt starts a domain while its agent is down.
func (m *Manager) clearWayFor(ctx context.Context, name string, to runner, disks string, answer *agentv1.ConfirmDomainRequest) (err error) {
	vm, _ := m.Fleet.VM(name)
	if err := cmp.Or(m.checkIsAtRest(ctx, vm), m.checkHasNoGoal(vm)); err != nil {
		return err
	}
	if err := m.lend(ctx, vm, to); err != nil {
		return err
	}
	if err := m.checkHasNoGoal(vm); err != nil { // one that begins later finds the loan
		return err
	}
	isItself := to.UUID == vm.Domain.UUID
	keepsToImages := (isItself || to.Name == vm.Name) && to.Host != vm.Host // a domain of another name has a life of its own
	switch owner, _ := m.Fleet.Host(vm.Host); {
	case m.isFenced(owner): // its hook holds the domain back when it returns
		if keepsToImages {
			answer.Saved, err = m.savedWithLatestImages(ctx, vm)
		}
	case keepsToImages:
		var shown *agentv1.ShowDefinitionResponse
		shown, err = m.askAndSave(ctx, vm, &agentv1.ShowDefinitionRequest{HoldBack: true, Lend: true, OfferedDisks: disks})
		answer.StaleImage = cmp.Or(answer.StaleImage, shown.GetStaleImage())
	case !isItself:
		request := &agentv1.ShowDefinitionRequest{Vm: vm.Name, Term: m.Fleet.Term(), HoldBack: true, Lend: true}
		_, err = m.Fleet.AgentOf(vm.Host).ShowDefinition(ctx, connect.NewRequest(request))
		err = outcome.FromAgent("hold back "+vm.Name, vm.Host, err)
	}
	return err
}

// checkIsAtRest fails unless a domain's host is fenced, or can say that the domain does not run.
func (m *Manager) checkIsAtRest(ctx context.Context, vm fleet.VM) error {
	switch owner, _ := m.Fleet.Host(vm.Host); {
	case vm.Hypervisor != fleet.Libvirt:
		return errors.New("its record has just changed")
	case m.isFenced(owner) && !vm.Move.UnderWay():
		return m.checkNoHostHasCopy(vm)
	case m.isFenced(owner):
		if other, _ := m.Fleet.Host(vm.Move.To); !other.Report.Answered() && !m.isFenced(other) {
			return fmt.Errorf("it was moving to %s, which does not answer; if it is off, run `ferry host down %[1]s --fenced`", other.Name)
		}
		return m.checkNoHostHasCopy(vm)
	case owner.Report.Answered() && owner.Report.Runs(vm.Name):
		return fmt.Errorf("it is running on %s", vm.Host)
	case vm.Move.UnderWay():
		return errors.New("it is being moved")
	case !owner.Report.Answered():
		return fmt.Errorf("%s does not answer; if it is off, run `ferry host down %[1]s --fenced`", vm.Host)
	}
	return m.proof.CheckRunsNowhereElse(ctx, vm, false)
}

func (m *Manager) checkNoHostHasCopy(vm fleet.VM) error {
	if hosts := m.Fleet.HostsWhere(func(h *inventory.Host) bool { return !h.IsOff() && h.Report.CopyOf(vm.Name) != nil }); len(hosts) > 0 {
		return fmt.Errorf("%s has a copy of it", hosts[0].Name)
	}
	return nil
}

// checkHasNoGoal also fails if a goal has come and gone since the record was read.
func (m *Manager) checkHasNoGoal(vm fleet.VM) error {
	if hasGoal := m.hasGoal(vm.Name); !hasGoal {
		if now, _ := m.Fleet.VM(vm.Name); now.Host == vm.Host && now.Sequence == vm.Sequence {
			return nil
		}
	}
	return errors.New("it is being moved, started or stopped")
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
		if err := m.checkHasEnded(vm.VM); err == nil || !mayBeTakenBack || time.Now().After(until) {
			return err
		}
		if !wait.For(ctx, definitionsInterval) {
			return ctx.Err()
		}
	}
}
