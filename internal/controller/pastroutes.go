package controller

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/fleet"
)

// outbidForgottenRoutes raises the sequences of new VMs whose MACs were chosen. Such a MAC may be that
// of a VM which the store has forgotten, and whose route has yet to be buried.
func (c *Controller) outbidForgottenRoutes(ctx context.Context, t *term, wanted []*ferryv1.NewVM, vms []newVM) error {
	var chosen []*newVM
	var nics []fleet.NIC
	for i := range vms {
		if spec, err := wanted[i].Spec.Fleet(); err == nil && spec.MAC != (fleet.MAC{}) && !vms[i].existed {
			chosen, nics = append(chosen, &vms[i]), append(nics, vms[i].NIC)
		}
	}
	if len(chosen) == 0 {
		return nil
	}
	c.askHostsNotYetAsked(ctx)
	if !c.needsMending(t.mender, true) {
		return nil
	}
	tables, err := c.fleet.PastSequences(ctx, nics)
	if err != nil {
		return errorf(connect.CodeFailedPrecondition, "the store may have forgotten a route with the MAC of %s, and %v\n  try: repeat this command in a few seconds; or leave the MAC out, and one is assigned", chosen[0].Name, err)
	}
	for i, vm := range chosen {
		var heard []uint32
		for _, table := range tables {
			heard = append(heard, table[i])
		}
		slices.Sort(heard)
		var highest uint32
		for j, sequence := range heard {
			if audit.Credible(vm.VM, sequence, len(heard)-j) {
				highest = sequence
			}
		}
		if highest < vm.Sequence {
			continue
		}
		if vm.Sequence, err = audit.Outbid(vm.VM, highest); err != nil {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
	}
	return nil
}
