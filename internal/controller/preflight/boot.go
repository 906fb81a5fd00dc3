package preflight

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Boot is a VM that a host is asked about.
type Boot struct {
	VM         fleet.VM
	Definition []byte // of a domain, packed

	// BringsDisks means that the VM still runs, and that its local disks are to be copied once it is shut down.
	BringsDisks bool
}

// Terms say where the definitions come from, and what the boots are for.
type Terms struct {
	Reboot bool // the VMs are shut down for these boots, on a host that answers

	// MayBeOutdated means that the definitions are the ledger's copies, and that their image logs must
	// prove them. Those logs prove nothing of copies FromEarlierHost.
	MayBeOutdated, FromEarlierHost bool
	MustBeUnedited                 bool // the copies will not do if their hosts have noted a later edit
}

// Obstacles says, by VM, why a host could not boot each beside those before it. The host makes the
// checks of a real boot.
func (c Checker) Obstacles(ctx context.Context, host string, terms Terms, boots ...Boot) (map[string]string, error) {
	request := &agentv1.AdmitRequest{
		ToBoot: true, Needs: map[string][]byte{}, SavedAtShutdown: terms.Reboot,
		MayBeOutdated: terms.MayBeOutdated, FromEarlierHost: terms.FromEarlierHost, MustBeUnedited: terms.MustBeUnedited,
	}
	for _, b := range boots {
		request.Vms, request.Needs[b.VM.Name] = append(request.Vms, b.VM.Name), b.Definition
	}
	answer, err := c.Fleet.AgentOf(host).Admit(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	obstacles := map[string]string{}
	wait.Do(boots, func(b Boot) {
		obstacle := answer.Msg.Obstacles[b.VM.Name]
		if obstacle == "" && b.BringsDisks {
			obstacle = c.obstacleToCopy(ctx, b.VM, host)
		}
		mu.Lock()
		defer mu.Unlock()
		obstacles[b.VM.Name] = obstacle
	})
	return obstacles, nil
}

// obstacleToCopy says why either host would refuse the copy of a running domain's local disks, once it is shut off.
func (c Checker) obstacleToCopy(ctx context.Context, vm fleet.VM, to string) string {
	_, err := c.MustMove(ctx, vm, to, true)
	switch refusal, isRefused := errors.AsType[Refusal](err); {
	case errors.Is(err, ErrNoLocalDisks):
		return fmt.Sprintf("only %s has its disks, and Ferry copies none that is in memory, shareable, or on a file system that it does not know", vm.Host)
	case isRefused:
		return "its local disks could not follow: " + refusal.Reason
	}
	return "" // the copy makes the same checks, and the VM boots at home if they fail
}

// A Departure is what a running VM's host says of the VM's restart on another host.
type Departure struct {
	Needs    []byte // a domain's packed definition, or the files that a guest brings
	Disks    job.DiskSize
	Obstacle string // why no other host could boot the VM
}

// AskSource finds out what a restart has to take along from a host.
func (c Checker) AskSource(ctx context.Context, vm fleet.Spec, host string) (d Departure) {
	agent := c.Fleet.AgentOf(host)
	measure := func() job.DiskSize { // the restart measures the disks again before the shutdown
		if shown, _ := c.Inspect(ctx, fleet.VM{Spec: vm}, host); !shown.GetUsedByOthers() {
			return sizeOf(shown)
		}
		return job.DiskSize{}
	}
	if vm.Hypervisor != fleet.Libvirt {
		if needs, err := agent.Needs(ctx, connect.NewRequest(&agentv1.NeedsRequest{Vms: []string{vm.Name}})); err == nil {
			d.Needs = needs.Msg.Needs[vm.Name]
		}
		d.Disks = measure()
		return d
	}
	shown, err := agent.ShowDefinition(ctx, connect.NewRequest(&agentv1.ShowDefinitionRequest{Vm: vm.Name, ToRestart: true}))
	if err != nil || shown.Msg.Definition == nil {
		return Departure{Obstacle: host + " has not shown its definition"}
	}
	switch definition := shown.Msg.Definition; {
	case shown.Msg.ObstacleToRestart != "":
		d.Obstacle = shown.Msg.ObstacleToRestart
	case definition.Loss != "":
		d.Obstacle = "it would lose " + definition.Loss
	case definition.TpmIsTransient:
		d.Obstacle = "it is transient, so libvirt deletes the state of its TPM when it ends"
	default:
		d.Needs, d.Obstacle = definition.Packed, definition.Obstacle
		if definition.LocalDisks {
			d.Disks = measure()
			d.Disks.All = max(d.Disks.All, 1) // even if they are empty, or cannot be copied
		}
	}
	return d
}
