package jobs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/diskmove"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/controller/preflight"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file tells an admission what the hosts say of local disks.

func disksOf(said *agentv1.LocalDisks, host string) plan.Disks {
	if said == nil {
		return plan.Disks{}
	}
	return plan.Disks{Size: fleet.Bytes(said.Size), SpareAt: said.CameFrom, Drives: map[string]plan.Drive{host: driveOf(said.Drive)}}
}

func driveOf(d *agentv1.Drive) plan.Drive {
	return plan.Drive{
		Shared: d == nil, ID: d.GetId(), Free: fleet.Bytes(d.GetFree()), Needs: fleet.Bytes(d.GetNeeds()), Has: fleet.Bytes(d.GetHas()),
		Read: fleet.Rate(d.GetReadRate()), Write: fleet.Rate(d.GetWriteRate()), Flush: time.Duration(d.GetFlushNs()),
	}
}

// An order waits up to agentRestartTime for an agent that has just fallen silent, and for no more than
// its window divided by agentRestartDivisor. Both are guesses.
const (
	agentRestartTime    = 10 * time.Second
	agentRestartDivisor = 4
)

// awaitSourcesOfDisks lets agents that are restarting come back. Only a guest's own host can say whether its disk moves.
func (r *Runner) awaitSourcesOfDisks(draft *job.Job) {
	sources := map[string]bool{}
	for _, t := range draft.Tasks {
		if t.VM.Guest.Disk != "" {
			sources[t.From] = true
		}
	}
	patience := agentRestartTime
	if !draft.Order.DryRun {
		patience = min(patience, draft.Order.WindowLength()/agentRestartDivisor)
	}
	ctx, cancel := context.WithTimeout(r.term, patience)
	defer cancel()
	wait.Do(slices.Sorted(maps.Keys(sources)), func(name string) {
		for asked := false; ; asked = true {
			host, _ := r.fleet.Host(name)
			silent := host.Report.Silent()
			if silent && (host.Down || time.Since(host.Report.Failing) > agentRestartTime) || asked && (!silent || !wait.For(ctx, tick)) {
				return
			}
			r.fleet.Poller.Ask(ctx, name)
		}
	})
}

// hasLocalDisks asks the host of a stopped VM.
func (r *Runner) hasLocalDisks(vm fleet.VM) bool {
	ctx, cancel := context.WithTimeout(r.term, agentCallTimeout)
	defer cancel()
	answer, err := r.fleet.AgentOf(vm.Host).Needs(ctx, connect.NewRequest(&agentv1.NeedsRequest{Stopped: []string{vm.Name}}))
	return err == nil && answer.Msg.Disks[vm.Name] != nil
}

// askOfStoppedDisks finds the local disks of the stopped VMs that a drain or a return will take along.
func (r *Runner) askOfStoppedDisks(pending *job.Admission, draft *job.Job) {
	var scope job.Scope
	scope.Include(draft)
	byHost := map[string][]string{}
	for name, vm := range fleet.InOrder(r.fleet.Views.View(scope).VMs) {
		if vm.IsShutDown() && vm.DisksID() != "" && (draft.IsDrain() && draft.Has(vm.Host) || draft.IsReturn() && draft.ByVM[name] != nil) {
			byHost[vm.Host] = append(byHost[vm.Host], name)
		}
	}
	answers := askAll(r.term, agentCallTimeout, r.fleet, byHost, func(ctx context.Context, agent agentv1.AgentServiceClient, vms []string) (*connect.Response[agentv1.NeedsResponse], error) {
		return agent.Needs(ctx, connect.NewRequest(&agentv1.NeedsRequest{Stopped: vms}))
	})
	var withDisks []string
	for host, answer := range fleet.InOrder(answers) {
		record, _ := r.fleet.Host(host)
		for _, name := range byHost[host] {
			pending.AddStoppedDisks(name, record.Host, disksOf(answer.Disks[name], host))
			if answer.Disks[name] != nil {
				withDisks = append(withDisks, name)
			}
		}
	}
	if draft.Order.DryRun {
		r.tryStoppedDisks(draft, withDisks)
	}
}

// tryStoppedDisks has a dry run offer stopped VMs to the hosts that its job would ask, so that it names those that would stay.
func (r *Runner) tryStoppedDisks(draft *job.Job, vms []string) {
	ctx, cancel := context.WithTimeout(r.term, dryRunCallTimeout)
	defer cancel()
	for len(vms) > 0 {
		var offers []job.Reassign
		r.with(func(s *job.State, _ time.Time) {
			offers, vms = draft.OffersToTry(vms, r.fleet.Views.View(s.ScopeToPlan(draft)))
		})
		wait.Do(offers, func(a job.Reassign) {
			err := r.reassign(ctx, a.VM, a.To, diskmove.Terms{DryRun: true})
			if err == nil {
				return
			}
			if !errors.Is(err, preflight.ErrMustStay) && !errors.Is(err, preflight.ErrUnfitHost) {
				err = fmt.Errorf("the VM is stopped, and the dry run could not check its local disks: %w", err)
			}
			r.with(func(*job.State, time.Time) {
				noteRefused(a, err)
				vms = append(vms, a.VM.Name)
			})
		})
	}
}
