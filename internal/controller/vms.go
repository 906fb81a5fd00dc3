package controller

import (
	"context"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/leader"
)

// ListVMs lists VMs by name.
func (t *term) ListVMs(ctx context.Context, req *ferryv1.ListVMsRequest) (*ferryv1.ListVMsResponse, error) {
	if req.Complete {
		if err := t.proof.CheckGroupsAreWhole(ctx, req.Names); err != nil {
			return nil, err
		}
	}
	hosts, err := t.Fleet.HostsOf(req.At)
	if err != nil {
		return nil, err
	}
	vms, err := t.Fleet.VMsNamed(req.Names)
	if err != nil {
		return nil, err
	}
	there := map[string]bool{}
	var unasked []string // by a leader that has just taken over
	for _, h := range hosts {
		there[h.Name] = true
		if h.HasAgent() && h.VMs > 0 && h.Report.Asked.IsZero() && len(unasked) < leader.HostsAskedAtOnce {
			unasked = append(unasked, h.Name)
		}
	}
	t.Fleet.Ask(ctx, unasked...)
	response := &ferryv1.ListVMsResponse{}
	for _, vm := range vms {
		if (req.At == "" || there[vm.Host]) && (req.Tenant == "" || vm.Tenant == req.Tenant) {
			response.Vms = append(response.Vms, t.DescribeVM(vm))
		}
	}
	return response, nil
}
