package jobs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Restarter reserves the room for a restart, and does not wait. The function that it returns carries the
// restart out, and calls ended before it gives that room up.
type Restarter func(job.Restart) (run func(ended func(wasShutDown bool, err error)))

// A DiskSizer says how much of a VM's local disks another host lacks.
type DiskSizer func(ctx context.Context, vm fleet.VM, to string) (job.DiskSize, error)

func (r *Runner) measureDisks(a job.MeasureDisks) {
	size, err := r.SizeToCopy(r.term, a.VM, a.To)
	var failure string
	if err != nil {
		failure = "the VM's local disks could not be measured: " + outcome.MessageOf(err)
		defer wait.For(r.term, surveyInterval) // the next turn will ask again
	}
	r.update(func(s *job.State, _ time.Time) { s.NoteDiskSize(a, size, failure) })
}

func (r *Runner) restart(a job.Restart) {
	run := r.Restart(a)
	r.work.Go(func() {
		run(func(wasShutDown bool, err error) {
			var failure string
			if err != nil {
				failure, _, _ = strings.Cut(outcome.MessageOf(err), "\n")
			}
			r.update(func(s *job.State, now time.Time) { s.NoteRestart(a, failure, wasShutDown, now) })
		})
	})
}

// checkRestarts is checkHosts for the tasks that are to be restarted. It returns the rest of the step.
// A host runs one of Ferry's own guests after a boot if it would after a move, so those offers are left too.
func (r *Runner) checkRestarts(pending *job.Admission, step job.Step) job.Step {
	ctx, cancel := context.WithTimeout(r.term, dryRunCallTimeout)
	defer cancel()
	wait.Do(slices.DeleteFunc(slices.Clone(step.Tasks), func(t *job.Task) bool { return !t.Cold }), func(t *job.Task) { r.askSource(ctx, t) })

	isOurs := func(t *job.Task) bool { return t.Cold && t.VM.Hypervisor == fleet.Libvirt }
	byHost := map[string][]job.Offer{}
	step.Tasks = slices.DeleteFunc(slices.Clone(step.Tasks), func(t *job.Task) bool { return t.Cold })
	step.Offers = slices.DeleteFunc(step.Offers, func(o job.Offer) bool {
		if isOurs(o.Task) {
			byHost[o.Host] = append(byHost[o.Host], o)
		}
		return isOurs(o.Task)
	})
	var mu sync.Mutex
	wait.Do(slices.Sorted(maps.Keys(byHost)), func(host string) {
		request := &agentv1.AdmitRequest{ToBoot: true, Needs: map[string][]byte{}}
		for _, o := range byHost[host] {
			request.Vms, request.Needs[o.Task.VM.Name] = append(request.Vms, o.Task.VM.Name), o.Task.Needs
		}
		answer, err := r.fleet.AgentOf(host).Admit(ctx, connect.NewRequest(request))
		wait.Do(byHost[host], func(o job.Offer) {
			var obstacle string
			switch {
			case err != nil:
				obstacle = "its agent has not said whether it could boot the domain"
			case !answer.Msg.BootsDomains:
				obstacle = "its agent is too old to boot a domain"
			default:
				obstacle = answer.Msg.Obstacles[o.Task.VM.Name]
			}
			if vm, _ := r.fleet.VM(o.Task.VM.Name); obstacle == "" && o.Task.DiskSize.All > 0 {
				if err := CheckDisksCouldFollow(ctx, r.reassign, vm, host); err != nil {
					obstacle = err.Error()
				}
			}
			mu.Lock()
			defer mu.Unlock()
			pending.SetCompatibility(o, obstacle)
		})
	})
	return step
}

// CheckDisksCouldFollow fails if either host would refuse the copy of a running domain's local disks once it is shut off.
func CheckDisksCouldFollow(ctx context.Context, reassign Reassigner, vm fleet.VM, to string) error {
	err := reassign(ctx, vm, to, Terms{DryRun: true})
	if errors.Is(err, ErrNoLocalDisks) {
		return fmt.Errorf("only %s has its disks, and Ferry copies none that is in memory, shareable, or on a file system that it does not know", vm.Host)
	}
	isRefusal := errors.Is(err, ErrMustStay) || errors.Is(err, ErrUnfitHost)
	if !isRefusal || strings.HasSuffix(err.Error(), "the domain has been started") { // an older agent can say no more
		return nil
	}
	_, reason, _ := strings.Cut(err.Error(), ": ") // the VM is not stopped yet
	return fmt.Errorf("its local disks could not follow: %s", reason)
}

// DiskSizeOf returns the size of the local disks that a host has shown.
func DiskSizeOf(shown *agentv1.ShowDisksResponse) job.DiskSize {
	return job.DiskSize{All: fleet.Bytes(shown.GetLocalBytes()), ReadOnly: fleet.Bytes(shown.GetReadOnlyBytes())}
}

// askSource finds out what a restart has to take along.
func (r *Runner) askSource(ctx context.Context, t *job.Task) {
	agent, name := r.fleet.AgentOf(t.From), t.VM.Name
	if t.VM.DisksID() == "" || t.Needs != nil || t.Pinned != "" {
		return
	}
	if disks, err := agent.ShowDisks(ctx, connect.NewRequest(&agentv1.ShowDisksRequest{Vm: name, Id: t.VM.DisksID(), Inspect: true})); err == nil && !disks.Msg.UsedByOthers {
		t.DiskSize = DiskSizeOf(disks.Msg)
	}
	if t.VM.Hypervisor != fleet.Libvirt {
		if needs, err := agent.Needs(ctx, connect.NewRequest(&agentv1.NeedsRequest{Vms: []string{name}})); err == nil {
			t.Needs = needs.Msg.Needs[name]
		}
		return
	}
	var obstacle string
	switch shown, err := agent.ShowDefinition(ctx, connect.NewRequest(&agentv1.ShowDefinitionRequest{Vm: name, ToRestart: true})); {
	case err != nil || shown.Msg.Definition == nil:
		obstacle = t.From + " has not shown its definition"
	case shown.Msg.ObstacleToRestart != "":
		obstacle = shown.Msg.ObstacleToRestart
	case shown.Msg.Definition.Loss != "":
		obstacle = "it would lose " + shown.Msg.Definition.Loss
	default:
		t.Needs, obstacle = shown.Msg.Definition.Packed, shown.Msg.Definition.Obstacle
		if shown.Msg.Definition.LocalDisks {
			t.DiskSize.All = max(t.DiskSize.All, 1) // even if they are empty, or cannot be copied
		}
	}
	if obstacle != "" {
		t.Pinned = t.Stuck + "; nor can it be restarted on another host: " + obstacle
	}
}
