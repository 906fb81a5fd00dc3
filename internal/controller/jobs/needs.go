package jobs

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
)

// askNeeds asks the hosts of domains what those need of a destination. The ledger says that only of
// VMs that Ferry boots. It also asks about VMs from release 0.1.0, whose keepers may be too old to move.
func (r *Runner) askNeeds(tasks []*job.Task, timeout time.Duration) {
	unasked := slices.DeleteFunc(slices.Clone(tasks), func(t *job.Task) bool {
		vm, _ := r.fleet.VM(t.VM.Name)
		return t.VM.Hypervisor.Abilities().Boots && t.VM.Guest.Disk == "" && !vm.Permit.MayPredateSigning() || t.Needs != nil || t.Pinned != ""
	})
	byHost := map[string][]string{}
	for _, t := range unasked {
		byHost[t.From] = append(byHost[t.From], t.VM.Name)
	}
	answers := r.fetchNeeds(byHost, timeout)
	for _, t := range unasked {
		answer := answers[t.VM.Name]
		t.Needs = answer.GetNeeds()[t.VM.Name]
		t.Disks = disksOf(answer.GetDisks()[t.VM.Name], t.From)
		t.Pinned = answer.GetObstacles()[t.VM.Name]
		if t.Parent.Order.DryRun {
			t.LaterNeeds = answer.GetLaterNeeds()[t.VM.Name]
		}
		if t.Undescribed = answer == nil; t.Undescribed && needsAnswer(t) {
			t.Pinned = unchecked(t.From)
		}
	}
}

// fetchNeeds returns the answers by VM, and uses byHost up. It asks about a few VMs in each call, so that neither an
// answer's size nor its time grows with a host's VMs. A host that fails a call gets no more, and so costs one timeout.
func (r *Runner) fetchNeeds(byHost map[string][]string, timeout time.Duration) map[string]*agentv1.NeedsResponse {
	byVM := map[string]*agentv1.NeedsResponse{}
	for len(byHost) > 0 {
		asked := map[string][]string{}
		for host, vms := range byHost { // any order
			asked[host] = vms[:min(len(vms), needsAtOnce)]
		}
		answers := askAll(r.term, timeout, r.fleet, asked, func(ctx context.Context, agent agentv1.AgentServiceClient, vms []string) (*connect.Response[agentv1.NeedsResponse], error) {
			return agent.Needs(ctx, connect.NewRequest(&agentv1.NeedsRequest{Vms: vms}))
		})
		for host, vms := range asked { // any order
			for _, vm := range vms {
				byVM[vm] = answers[host]
			}
			if byHost[host] = byHost[host][len(vms):]; answers[host] == nil || len(byHost[host]) == 0 {
				delete(byHost, host)
			}
		}
	}
	return byVM
}
