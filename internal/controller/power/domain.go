package power

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tallowmere/ferry/internal/controller/adoption"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/controller/power/domains"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A domain is the machine for libvirt's domains. Each boots from a definition, which package domains finds.
type domain struct{ *Driver }

func (d domain) find(ctx context.Context, p *pursuit, q domains.Query) (err error) {
	q.VM, q.Goal, q.Assigned = p.vm, p.goal, p.assigned
	p.found, err = d.Domains.Find(ctx, q)
	return err
}

func (d domain) checkRecord(ctx context.Context, vm fleet.VM) error {
	return d.proof.CheckHostIsLatest(ctx, vm)
}

func (d domain) checkBeforeShutdown(ctx context.Context, p *pursuit, stays bool) error {
	if err := d.find(ctx, p, domains.Query{ToRestart: true, Stays: stays}); err != nil {
		return err
	}
	mustLeave := !stays || p.goal.Kind == lifecycle.Restart
	if p.found.Definition == nil || p.found.MustStay != "" && mustLeave {
		return errors.New(p.found.MustStay)
	}
	if err := p.found.CheckKeepsTPM(p.goal); err != nil {
		return err
	}
	spec, err := adoption.Refresh(p.vm.Spec, p.found.Definition.Domain)
	if err == nil {
		err = d.reserveRoomToGrow(ctx, p, spec, stays)
	}
	if err == nil && p.found.ObstacleToRestart != "" {
		return wouldNotBoot(p.vm.Name, p.vm.Host, p.found.ObstacleToRestart)
	}
	return err
}

// reserveRoomToGrow fails if an edit has enlarged a running domain, and it would not fit where it is to boot.
func (d domain) reserveRoomToGrow(ctx context.Context, p *pursuit, next fleet.Spec, stays bool) error {
	vm, had := p.vm.VM, p.goal.Growth
	needs := lifecycle.Growth{Host: had.Host, Memory: max(next.Memory, vm.Memory), CPUs: max(next.Guest.CPUs, vm.Guest.CPUs)}
	if needs == had && stays == (had.Host == vm.Host) {
		return nil
	}
	if d.setGrowth(p, lifecycle.Growth{}); next.Memory <= vm.Memory && next.Guest.CPUs <= vm.Guest.CPUs {
		return nil
	}
	boot := p.goal.BootOf(vm)
	if boot.VM = next; stays { // its host keeps only as much room as it has had
		boot = plan.Boot{VM: next, Within: vm.Host, ReservedOn: vm.Host, Reserved: vm.Spec}
	}
	return d.Place(ctx, func(find leader.HostFinder) (err error) {
		if needs.Host, err = find(boot); err != nil {
			return fmt.Errorf("its definition has been enlarged, and %s", outcome.MessageOf(err))
		}
		d.setGrowth(p, needs)
		return nil
	})
}

// hasShutDown reports whether this goal has shut the domain down, on a host that can still be asked.
func (d domain) hasShutDown(p *pursuit) bool {
	return (p.told || p.goal.MayStay) && !d.preflight.IsGone(p.vm.Host)
}

func (d domain) checkDisksWereKept(ctx context.Context, p *pursuit) error {
	if !d.hasShutDown(p) {
		return nil
	}
	obstacle, err := d.Domains.ObstacleToRestart(ctx, p.vm.VM)
	return cmp.Or(err, refuseOn(p.vm.Host, obstacle))
}

// refuseOn returns nil if a host has named no obstacle.
func refuseOn(host, obstacle string) error {
	if obstacle == "" {
		return nil
	}
	return outcome.Refusef("on %s, %s", host, obstacle)
}

func (d domain) wouldRunWithItsDisks(ctx context.Context, p *pursuit, host string) bool {
	return p.found.Definition != nil && d.checkHostWouldBoot(ctx, host, p) == nil
}

func (d domain) findHosts(ctx context.Context, p *pursuit) error {
	vm := p.vm.VM
	if err := d.owner.CheckNoCopyRuns(ctx, p.vm, p.goal); err != nil { // which is the first thing to mend
		return err
	}
	if err := d.find(ctx, p, domains.Query{}); err != nil {
		return err
	}
	if err := cmp.Or(p.found.CheckKeepsTPM(p.goal), p.found.CheckImagesAreLatest(p.goal)); err != nil {
		return err
	}
	why := p.found.MustStay
	if why == "" && p.found.Definition.LocalDisks {
		why = "its disks are on the drives of " + vm.Host
	}
	next, _ := d.forecastHost(ctx, vm, p.goal)
	hostHasLostDefinition := p.found.MayBeOutdated && !d.preflight.IsGone(vm.Host)
	if hostHasLostDefinition && (next == vm.Host || p.goal.MayStay) {
		if err := d.checkSavedDefinition(ctx, vm.Host, p); err != nil {
			return err
		}
	}
	if p.besideDisk = []string{vm.Host}; next == vm.Host {
		return nil
	}
	if why == "" {
		var fit []string
		fit, why = d.askHosts(ctx, p)
		p.besideDisk = append(fit, vm.Host)
	}
	if len(p.besideDisk) == 1 && why != "" && !p.goal.MayStay {
		return outcome.Refusef("no other host can boot the domain %s: %s", vm.Name, why)
	}
	return nil
}

// checkSavedDefinition fails unless a host would boot the domain from the ledger's copy.
func (d domain) checkSavedDefinition(ctx context.Context, host string, p *pursuit) error {
	obstacle, err := d.obstacleToBoot(ctx, host, p)
	if obstacle != "" {
		return outcome.Refusef("%s cannot boot the domain %s: %s", host, p.vm.Name, obstacle)
	}
	return err
}

// prepareBoot has the domain's host hold the domain, and fetches the definition a last time.
func (d domain) prepareBoot(ctx context.Context, p *pursuit) (spec fleet.Spec, err error) {
	if err := d.find(ctx, p, domains.Query{HoldBack: true, ToRestart: d.hasShutDown(p)}); err != nil {
		return spec, err
	}
	if err := cmp.Or(p.found.CheckImagesAreLatest(p.goal), refuseOn(p.vm.Host, p.found.ObstacleToRestart)); err != nil {
		return spec, err
	}
	if p.found.MayBeOutdated && p.goal.Ends() { // a transient domain has lost its definition in this shutdown
		next, _ := d.forecastHost(ctx, p.vm.VM, p.goal)
		if err := d.checkSavedDefinition(ctx, cmp.Or(next, p.vm.Host), p); err != nil {
			return spec, err
		}
	}
	if p.found.MustStay != "" || p.found.Definition.LocalDisks {
		p.fitHosts = []string{p.vm.Host}
	}
	if p.found.Definition == nil {
		return p.vm.Spec, nil
	}
	if spec, err = adoption.Refresh(p.vm.Spec, p.found.Definition.Domain); err != nil {
		return spec, outcome.Refusef("%s cannot boot: %w", spec.Name, err)
	}
	return spec, nil
}
