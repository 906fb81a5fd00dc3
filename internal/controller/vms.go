package controller

import (
	"context"
	"iter"
	"maps"
	"slices"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
)

// ListVMs lists VMs by name. A page's token is the name of the last VM before it.
func (t *term) ListVMs(ctx context.Context, req *ferryv1.ListVMsRequest) (*ferryv1.ListVMsResponse, error) {
	if req.Complete {
		if err := t.proof.CheckGroupsAreWhole(ctx, req.Names); err != nil {
			return nil, err
		}
	}
	there := map[string]bool{}
	var unasked []string // by a leader that has just taken over
	if req.At != "" || req.PageToken == "" {
		hosts, err := t.Fleet.Lookup.HostsOf(req.At)
		if err != nil {
			return nil, err
		}
		for _, h := range hosts {
			there[h.Name] = true
			if h.HasAgent() && h.VMs > 0 && h.Report.Asked.IsZero() && len(unasked) < leader.HostsAskedAtOnce {
				unasked = append(unasked, h.Name)
			}
		}
	}
	t.Fleet.Poller.Ask(ctx, unasked...)

	candidates := t.Fleet.After(req.PageToken)
	if len(req.Names) > 0 {
		vms, err := t.Fleet.Lookup.VMsNamed(req.Names)
		if err != nil {
			return nil, err
		}
		candidates = t.withStates(vms)
	} else if req.At != "" {
		candidates = t.withStates(t.Fleet.VMsOn(slices.Sorted(maps.Keys(there))...))
	}
	describe := ferryv1.VMOf
	if req.Brief {
		describe = ferryv1.BriefVMOf
	}
	response, unchecked := &ferryv1.ListVMsResponse{}, t.Jobs.Unchecked()
	for vm, state := range candidates {
		if vm.Name <= req.PageToken || req.At != "" && !there[vm.Host] || req.Tenant != "" && vm.Tenant != req.Tenant || req.State != "" && state != req.State {
			continue
		}
		if n := len(response.Vms); n > 0 && n == int(req.PageSize) {
			response.NextPageToken = response.Vms[n-1].Spec.Name
			break
		}
		described := describe(vm, state)
		described.Unchecked = unchecked[vm.Name]
		if vm.Hypervisor.Abilities().Machine {
			host, _ := t.Fleet.Host(vm.Host)
			held := host.Report.CopyOf(vm.Name)
			described.QemuVersion, described.QemuReplaced = held.GetQemu(), held.GetQemuReplaced()
		}
		response.Vms = append(response.Vms, described)
	}
	return response, nil
}

func (t *term) withStates(vms []fleet.VM) iter.Seq2[fleet.VM, string] {
	return func(yield func(fleet.VM, string) bool) {
		for i := 0; i < len(vms) && yield(t.Fleet.Latest(vms[i])); i++ {
		}
	}
}

// EvacuateHost fences a dead host, and boots its VMs on others.
func (t *term) EvacuateHost(ctx context.Context, req *ferryv1.EvacuateHostRequest) (*ferryv1.EvacuateHostResponse, error) {
	if host, _ := t.Fleet.Host(req.Host); !host.HasAgent() {
		return nil, outcome.Errorf(connect.CodeNotFound, "no host with an agent is named %q; see `ferry host list`", req.Host)
	}
	if !req.Fenced {
		return nil, outcome.Refusef("the VMs of %s may still be running there\n  try: confirm that %[1]s is powered off, and add --fenced; if it still runs, use ferry drain %[1]s", req.Host)
	}
	ctx = t.Detach(ctx)                  // the checks take seconds, and the order stands if its caller gives up
	t.Fleet.Poller.Insist(ctx, req.Host) // a host that is only slow must not pass for dead
	if _, err := t.MarkHosts(ctx, &ferryv1.MarkHostsRequest{Targets: []string{req.Host}, Down: new(true), Fenced: true}); err != nil {
		return nil, err
	}
	return t.Evacuate(ctx, req.Host)
}
