package domains

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// A Query asks for the definition from which a goal may boot its domain.
type Query struct {
	VM       inventory.VM
	Goal     lifecycle.Goal
	Assigned bool // the goal has just given the domain to its host

	HoldBack  bool // the domain is about to be placed, so its host must stop libvirt from starting it
	ToRestart bool // the host is also to say whether the domain could boot again from the disks that it has open
	Stays     bool // and whether it has all else that this boot needs
}

// Found is the answer to a Query.
type Found struct {
	Definition        *agentv1.Definition // nil if neither the domain's host nor the ledger has one
	MustStay          string              // why no other host may boot the domain from it, if so
	ObstacleToRestart string

	// MayBeOutdated means that the definition is the ledger's copy, and that its image log must prove it.
	// That log proves nothing if the copy is FromEarlierHost.
	MayBeOutdated, FromEarlierHost bool
}

// A search is one Query, and what has been found so far.
type search struct {
	Query
	Found
}

// Find gets a domain's definition from its host, and saves it. If the host is gone or has none, it takes the ledger's.
func (m *Manager) Find(ctx context.Context, q Query) (_ Found, err error) {
	s, vm := &search{Query: q}, q.VM.VM
	isGone := m.survey.IsGone(vm.Host)
	if !isGone {
		shown, err := m.askAndSave(ctx, vm, &agentv1.ShowDefinitionRequest{HoldBack: q.HoldBack, ToRestart: q.ToRestart, Stays: q.Stays})
		if err != nil {
			return Found{}, err
		}
		s.Definition, s.ObstacleToRestart = shown.Definition, shown.ObstacleToRestart
	}
	loss := s.Definition.GetLoss()
	if s.Definition == nil {
		if s.Definition, loss, s.MustStay, err = m.fallBackOnStored(ctx, s, isGone); err != nil {
			return Found{}, err
		}
	}
	if !isGone && s.MustStay == "" {
		s.MustStay = m.findOwedCall(ctx, vm, q.HoldBack)
	}
	s.MustStay = cmp.Or(s.MustStay, s.Definition.GetObstacle())
	if s.MustStay == "" && loss != "" && !q.Goal.LoseState {
		s.MustStay = fmt.Sprintf("it would lose %s, which only %s has; `ferry vm start %s --lose-state` accepts that", loss, vm.Host, vm.Name)
	}
	return s.Found, nil
}

// ObstacleToRestart asks a domain's host only for Found.ObstacleToRestart.
func (m *Manager) ObstacleToRestart(ctx context.Context, vm fleet.VM) (string, error) {
	shown, err := m.Fleet.AgentOf(vm.Host).ShowDefinition(ctx, connect.NewRequest(&agentv1.ShowDefinitionRequest{Vm: vm.Name, ToRestart: true}))
	if err != nil {
		return "", outcome.FromAgent("check that "+vm.Name+" could boot", vm.Host, err)
	}
	return shown.Msg.ObstacleToRestart, nil
}

// CheckKeepsTPM fails if the domain would boot with an empty TPM, and its operator has not accepted that.
func (f Found) CheckKeepsTPM(goal lifecycle.Goal) error {
	if !f.Definition.GetTpmIsTransient() || goal.LoseState {
		return nil
	}
	return outcome.Refusef("%s is transient, so libvirt deletes the state of its TPM when it ends\n"+
		"  try: while it runs, make it persistent with virsh define; once it has ended, ferry vm start %[1]s --lose-state boots it with an empty TPM", goal.VM)
}

// CheckImagesAreLatest fails if the domain's host has found that its definition lacks some of the guest's writes.
func (f Found) CheckImagesAreLatest(goal lifecycle.Goal) error {
	saved, _ := libvirt.Unpack(f.Definition.GetPacked()) // no host boots from one that cannot be read
	if saved.StaleImage == "" || goal.NewDisk {
		return nil
	}
	return outcome.Refusef("%s was not started: %s\n  try: mend that; or, to boot it without those writes, add --new-disk to ferry vm start %[1]s", goal.VM, saved.StaleImage)
}

// findOwedCall says why a domain must stay, if its host's move hook has yet to succeed for its last move.
// A late commit could overwrite the next host's. Without finally, only a call that has failed counts.
func (m *Manager) findOwedCall(ctx context.Context, vm fleet.VM, finally bool) (mustStay string) {
	for until := time.Now().Add(owedCallTimeout); ; {
		if finally {
			m.Fleet.Poller.Ask(ctx, vm.Host)
		}
		host, _ := m.Fleet.Host(vm.Host)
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
