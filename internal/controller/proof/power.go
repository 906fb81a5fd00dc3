package proof

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/controller/fencing"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
)

// checkHostsHaveNoPower fails if any of these silent hosts may have power. Without a fence agent
// it can only listen for their kernels.
func (p *Prover) checkHostsHaveNoPower(ctx context.Context, hosts []inventory.Host) error {
	if err := p.CheckNoKernelAnswers(ctx, hosts...); err != nil {
		return err
	}
	return p.CheckPowerSwitches(ctx, hosts, p.Fleet.Vouching.IsFenced)
}

// CheckPowerSwitches fails unless the fence agent, if there is one, reports each host as off.
//
// A machine that has lost its supply takes its BMC with it. So an operator's word, which vouchedFor
// reports, stands in for a status that cannot be read. It never overrules the status "on".
func (p *Prover) CheckPowerSwitches(ctx context.Context, hosts []inventory.Host, vouchedFor func(host string) bool) error {
	if p.FenceAgent == nil {
		return nil
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(fencing.RunsAtOnce)
	for _, h := range hosts {
		checks.Go(func() error {
			switch err := p.FenceAgent.CheckOff(ctx, h.Name); {
			case ctx.Err() != nil:
				return ctx.Err()
			case errors.Is(err, fencing.ErrPoweredOn):
				return outcome.Refusef("%s is not powered off: %v, so its VMs may still be running\n"+
					"  try: ferry host fence %[1]s, which cuts its power; then repeat this command", h.Name, err)
			case err != nil && !vouchedFor(h.Name):
				return outcome.Refusef("%s may have power: %v\n"+
					"  try: repair that; or see for yourself that it is off, and run ferry host fence %[1]s --manual", h.Name, err)
			}
			return nil
		})
	}
	return checks.Wait()
}
