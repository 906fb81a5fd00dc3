package proof

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
)

// This file refuses an operator's word that a host is powered off, if Ferry can show it to be
// false. Every command that takes --fenced comes here before it changes anything. One moment
// without power is enough: it ends the host's VMs, and none starts there again without a leader.

// CheckPoweredOff fails if the agent or the kernel of any of these hosts answers.
func (p *Prover) CheckPoweredOff(ctx context.Context, names ...string) error {
	p.Fleet.Ask(ctx, names...)
	hosts := p.Fleet.HostsWhere(func(h *inventory.Host) bool { return h.HasAgent() && slices.Contains(names, h.Name) })
	for _, h := range hosts {
		if h.Report.Answered() {
			return outcome.Refusef("%s is not powered off: its agent answers\n  try: power it off; or ferry drain %[1]s, which moves its VMs while they run", h.Name)
		}
	}
	return p.CheckNoKernelAnswers(ctx, hosts...)
}

// CheckFenceOf is for --fenced on a command that names VMs or groups. The flag then speaks of each silent
// host that may be running one of them.
func (p *Prover) CheckFenceOf(ctx context.Context, names ...string) error {
	var holders []string
	mayRunAnywhere := false
	for _, name := range names {
		vms, _ := p.Fleet.VMsNamed([]string{name})                 // the command itself reports a name that it cannot use
		if vm, known := p.Fleet.VM(name); known && len(vms) == 0 { // a group has the name too, and some calls name only VMs
			vms = append(vms, vm)
		}
		for _, vm := range vms {
			_, mayAlsoRun := p.Fleet.MayAlsoRun(vm)
			holders, mayRunAnywhere = append(holders, inventory.Holders(vm)...), mayRunAnywhere || mayAlsoRun
		}
	}
	p.Fleet.Ask(ctx, holders...)
	return p.CheckNoKernelAnswers(ctx, p.Fleet.HostsWhere(func(h *inventory.Host) bool {
		return h.HasAgent() && !h.Report.Answered() && (slices.Contains(holders, h.Name) || mayRunAnywhere && !h.Vouched)
	})...)
}

// CheckNoKernelAnswers fails if a machine answers at the address of any of these hosts.
func (p *Prover) CheckNoKernelAnswers(ctx context.Context, hosts ...inventory.Host) error {
	switch alive, witness, err := p.FindLiveKernel(ctx, hosts); {
	case witness != "":
		return outcome.Refusef(`%s is not powered off: its kernel answers %s at %s, so its VMs may still be running
  try: start the agent of %[1]s, which takes its VMs over; or power %[1]s off, and repeat this command
  If another machine has taken that address, disconnect that machine first.`, alive.Name, witness, alive.Addr)
	case err != nil:
		return fmt.Errorf("check that the fenced hosts are powered off: %w", err)
	}
	return ctx.Err()
}
