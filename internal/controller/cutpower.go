package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/fencing"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// cutPower closes hosts, switches them off, and declares them fenced if both their switches and their
// silence confirm that. Without Force, each host must be safe to power off, or wholly silent to the last.
func (t *term) cutPower(ctx context.Context, names []string, req *ferryv1.FenceHostsRequest) ([]*ferryv1.Host, error) {
	if t.proof.FenceAgent == nil {
		return nil, outcome.Refusef("%s has no fence agent\n  try: start the controllers with --fence; or cut the power yourself, and add --manual", t.controller.self.Name)
	}
	for _, host := range names {
		if err := t.proof.FenceAgent.CheckKnows(host); err != nil {
			return nil, outcome.Refusef("%v", err)
		}
	}
	release, err := t.places.Hold(ctx, fencing.ToFence, t.placesOf(names))
	if err != nil {
		return nil, err
	}
	defer release()
	hosts := t.Fleet.HostsWhere(func(h *inventory.Host) bool { return slices.Contains(names, h.Name) })
	var silent []inventory.Host // which are spared if they return
	for _, h := range hosts {
		if req.Force {
			break
		} else if !h.Report.Answered() {
			silent = append(silent, h)
		} else if err := t.checkIsSafe(ctx, h.Name, req.Claim); err != nil {
			return nil, err
		}
	}
	if err := t.checkAreDead(ctx, silent); err != nil { // first, since closing a host changes the drains' plans
		return nil, err
	}

	end, err := t.CloseToCut(hosts)
	if err != nil {
		return nil, err
	}
	mayYetLand := false
	defer func() { end(mayYetLand) }()
	if err := t.checkStayDead(ctx, silent); err != nil {
		return nil, err
	}
	if err := t.switchOff(ctx, names, inventory.Names(silent)); err != nil {
		mayYetLand = true
		return nil, outcome.Failf("%v\n  No VM may come to %s for %v, in case the power still goes.", err, req.Place, fencing.LandsWithin)
	}
	if err := t.proof.CheckSilent(ctx, names...); err != nil {
		return nil, outcome.Failf("the fence agent reports the power as off, but its options may name another machine's switch: %s", outcome.MessageOf(err))
	}
	return t.DeclareFenced(ctx, names)
}

// checkIsSafe keeps a slip of the finger from ending the VMs of a host that answers.
func (t *term) checkIsSafe(ctx context.Context, host, claim string) error {
	check, err := t.CheckPowerOff(ctx, &ferryv1.CheckPowerOffRequest{Target: host, Claim: claim})
	if err == nil && !check.Safe {
		return outcome.Refusef("the agent of %s answers, and the host is not safe to power off\n"+
			"  try: ferry drain %[1]s, which moves its VMs while they run; or add --force, which ends them", host)
	}
	return err
}

// checkAreDead fails if the kernel of a host answers, although its agent did not.
func (t *term) checkAreDead(ctx context.Context, silent []inventory.Host) error {
	switch alive, witness, err := t.proof.FindLiveKernel(ctx, silent); {
	case witness != "":
		return outcome.Refusef("the kernel of %s answers, so its VMs may be running\n"+
			"  try: start its agent, which takes them over; or add --force, which ends them", alive.Name)
	case err != nil && ctx.Err() == nil:
		return outcome.Refusef("Ferry cannot tell whether the VMs of %s are running: %v\n  try: repeat this command; or add --force, which ends them", silent[0].Name, err)
	}
	return ctx.Err()
}

// checkStayDead repeats checkAreDead for hosts that have been closed, once no earlier move can hand them a VM.
func (t *term) checkStayDead(ctx context.Context, silent []inventory.Host) error {
	names := inventory.Names(silent)
	for until := time.Now().Add(inboundMovesTimeout); ; {
		vm, isComing := t.findInbound(ctx, names)
		if !isComing {
			break
		} else if time.Now().After(until) || !wait.For(ctx, leader.ReportsInterval) {
			return cmp.Or(ctx.Err(), outcome.Refusef("%s is still moving to %s, and would end there if that host's link returned\n"+
				"  try: repeat this command once the move has ended; or add --force", vm.Name, vm.Move.To))
		}
	}
	err := t.checkAreDead(ctx, silent)
	if host := t.findReturned(names); host != "" {
		return outcome.Refusef("the agent of %s answers again, and the host has VMs\n"+
			"  try: ferry drain %[1]s, which moves its VMs while they run; or add --force, which ends them", host)
	}
	return err
}

// findInbound returns a VM that its source may yet hand over to one of the hosts. A source that has
// done so, or that does not answer, cannot end its move without a fence.
func (t *term) findInbound(ctx context.Context, hosts []string) (vm fleet.VM, found bool) {
	for _, vm := range t.Fleet.VMsOn(hosts...) {
		source, _ := t.Fleet.Host(vm.Move.From)
		if !vm.Move.UnderWay() || !slices.Contains(hosts, vm.Move.To) || source.IsOff() || slices.Contains(hosts, source.Name) {
			continue
		}
		t.Fleet.Poller.Insist(ctx, source.Name)
		if source, _ = t.Fleet.Host(source.Name); source.Report.Runs(vm.Name) {
			return vm, true
		}
	}
	return vm, false
}

// findReturned names one of the hosts that answers, and has a guest.
func (t *term) findReturned(hosts []string) string {
	for _, name := range hosts {
		h, _ := t.Fleet.Host(name)
		mayRun := slices.ContainsFunc(h.Report.Copies, func(held *agentv1.Copy) bool { return fleet.Gate(held.Gate) != fleet.Staged })
		if h.Report.Answered() && (mayRun || len(h.Report.Starting)+len(h.Report.OtherGuests)+len(t.Fleet.Domains.Unmanaged(name)) > 0) {
			return name
		}
	}
	return ""
}

// switchOff runs the fence agent for each host. It stops them all if one of those to spare returns with a guest.
func (t *term) switchOff(ctx context.Context, hosts, toSpare []string) error {
	cutting, stop := context.WithCancel(ctx)
	returned := make(chan string, 1)
	go func() {
		defer stop()
		host := ""
		for host == "" && wait.For(cutting, watchCutInterval) {
			host = t.findReturned(toSpare)
		}
		returned <- host
	}()
	failures := make([]error, len(hosts))
	var runs errgroup.Group
	runs.SetLimit(fencing.RunsAtOnce)
	for i, host := range hosts {
		runs.Go(func() error {
			if err := t.proof.FenceAgent.PowerOff(cutting, host); err != nil {
				failures[i] = fmt.Errorf("%s may still have power: %w", host, err)
			}
			return nil
		})
	}
	err := cmp.Or(runs.Wait(), errors.Join(failures...))
	stop()
	if host := <-returned; err != nil && host != "" {
		return fmt.Errorf("%s answers again, and has VMs, so the fence agent was stopped\n"+
			"  try: ferry drain %[1]s, which moves its VMs while they run; or add --force, which ends them", host)
	} else if err != nil {
		return fmt.Errorf("%w\n  try: repair that, and repeat this command; or cut the power yourself, and add --manual", err)
	}
	return nil
}
