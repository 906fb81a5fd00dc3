package power

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/jobs"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file is what a drain's restart of a VM adds to a reboot: its reserved room, its events, its local
// disks, and what it does if its destination fails.

// Restart reserves room for a VM that a drain must restart on another host, and returns the
// function that carries out the restart. It is a jobs.Restarter.
func (d *Driver) Restart(r job.Restart) func(ended func(wasShutDown bool, err error)) {
	p := newPursuit(lifecycle.Goal{VM: r.VM.Name, Ends: true, Running: true, Grace: r.Grace, At: r.To, Reserved: r.To, Avoid: strings.Join(r.Avoid, " "), Job: r.Job, From: r.VM.Host})
	p.why, p.pressBy, p.needs = r.Why, time.Now().Add(r.Within), r.Task.Needs
	d.Fleet.ReserveForRestart(r.VM.Name, r.To)
	return func(ended func(bool, error)) {
		defer d.Fleet.EndRestart(r.VM.Name)
		err := d.checkPolicyAllows(r)
		if err == nil {
			_, err = d.reach(d.Ctx, p)
		}
		ended(p.told, d.reportRestart(p, err))
	}
}

// resumeRestart reserves again what an earlier leader had reserved for a restart.
func (d *Driver) resumeRestart(goal lifecycle.Goal) (end func()) {
	d.Fleet.ReserveForRestart(goal.VM, goal.Reserved)
	releasePlace := func() {}
	if vm, _ := d.Fleet.VM(goal.VM); vm.Host == goal.From && vm.DisksID() != "" {
		releasePlace = d.Jobs.ResumeRestart(goal.Job, vm, goal.Reserved)
	}
	return func() {
		releasePlace()
		d.Fleet.EndRestart(goal.VM)
	}
}

// checkPolicyAllows goes by the ledger's policy, and must follow ReserveForRestart. A change of the
// policy looks for that reservation after its write, so one of the two always sees the other.
func (d *Driver) checkPolicyAllows(r job.Restart) error {
	if !r.ByPolicy {
		return nil
	}
	entry, err := d.Ledger.VM(d.Ctx, r.VM.Name)
	if err == nil && !entry.VM.Policy.RestartIfStuck {
		return outcome.Refusef("%s was not restarted, because its policy no longer allows that", r.VM.Name)
	}
	return err
}

// announceRestart records the notice of a drain's restart, and returns once the ledger has it.
func (d *Driver) announceRestart(ctx context.Context, p *pursuit) error {
	if p.goal.Job == "" {
		return nil
	}
	return d.Events.AddNow(ctx, &ferryv1.Event{
		Author: events.Ferry, Kind: "restart.notice", Subjects: []string{p.vm.Name}, Reason: p.why,
		Details: map[string]string{"tenant": p.vm.Tenant, "from": p.goal.From, "to": p.goal.At, "job": p.goal.Job, "grace": p.goal.Grace.Round(time.Millisecond).String()},
	})
}

func (d *Driver) reportRestart(p *pursuit, err error) error {
	if err == nil && p.vm.Host == p.goal.From {
		err = outcome.Failf("%s was booted again on %s, because no other host would have it", p.vm.Name, p.vm.Host)
	}
	if p.begun && d.Ctx.Err() == nil { // or else the next leader does
		event := bootEvent("restart.outcome", fleet.VM{Spec: fleet.Spec{Name: p.goal.VM, Tenant: p.vm.Tenant}}, p.goal.From, p.vm.Host, err)
		event.Details["job"] = p.goal.Job
		d.Events.Add(event)
	}
	return err
}

// carryDisks takes the local disks of a VM that a restart has shut down to its destination.
func (d *Driver) carryDisks(ctx context.Context, p *pursuit) error {
	switch {
	case p.goal.Job == "" || p.vm.Host != p.goal.From || !p.vm.IsShutDown() || p.vm.DisksID() == "":
		return nil
	case p.goal.At != "":
		return d.carryDisksTo(ctx, p, p.goal.At)
	}
	// The destination has failed. If these hosts do too, the VM boots beside its disks.
	for len(p.offeredDisks) < maxHostsOfferedDisks {
		goal := p.goal
		goal.Avoid = strings.Join(append([]string{goal.Avoid, goal.From}, p.offeredDisks...), " ")
		host, err := d.forecastHost(ctx, p.vm.VM, goal)
		if err != nil {
			break
		}
		if !d.wouldRunWithItsDisks(ctx, host, p) {
			p.offeredDisks = append(p.offeredDisks, host)
		} else if d.carryDisksTo(ctx, p, host) == nil {
			break
		} else if err := d.observe(ctx, p); err != nil || p.vm.Host != p.goal.From {
			return err
		}
	}
	return nil
}

// wouldRunWithItsDisks asks a host what the restart's first destination was asked before the shutdown.
func (d *Driver) wouldRunWithItsDisks(ctx context.Context, host string, p *pursuit) bool {
	ctx, cancel := context.WithTimeout(ctx, fitHostsTimeout)
	defer cancel()
	if p.vm.Hypervisor == fleet.Libvirt {
		return p.definition != nil && d.checkHostWouldBoot(ctx, host, p) == nil
	}
	answer, err := d.Fleet.AgentOf(host).Admit(ctx, connect.NewRequest(&agentv1.AdmitRequest{Vms: []string{p.vm.Name}, Needs: map[string][]byte{p.vm.Name: p.needs}}))
	return err == nil && answer.Msg.Obstacles[p.vm.Name] == ""
}

func (d *Driver) carryDisksTo(ctx context.Context, p *pursuit, host string) error {
	p.offeredDisks = append(p.offeredDisks, host)
	size, _ := d.Disks.SizeToCopy(ctx, p.vm.VM, host) // a host that cannot say makes its own check at the boot
	if size.All == 0 {
		return nil
	}
	if err := d.checkDisksWereKept(ctx, p); err != nil {
		return err
	}
	defer p.allowForGrace()
	p.goal.Reserved = host
	d.Fleet.ReserveForRestart(p.vm.Name, host)
	terms := jobs.Terms{Urgent: true, Turns: d.Jobs.TurnsOfRestart(p.goal.Job, p.vm.VM, host, size)}
	if err := d.Disks.Reassign(ctx, p.vm.VM, host, terms); err != nil {
		return err
	}
	return d.observe(ctx, p)
}

// checkDisksWereKept fails if a disk of a domain was replaced while this reboot or restart shut it down.
func (d *Driver) checkDisksWereKept(ctx context.Context, p *pursuit) error {
	if p.vm.Hypervisor != fleet.Libvirt || !p.told && !p.goal.MayStay || d.isGone(p.vm.Host) {
		return nil
	}
	obstacle, err := d.obstacleToRestart(ctx, p.vm.VM)
	if obstacle != "" {
		return outcome.Refusef("on %s, %s", p.vm.Host, obstacle)
	}
	return err
}

// giveUpDestination widens a restart's choice of hosts after a failed try. A VM that has been shut
// down must run again, so it may then boot on any host that its drain allows, or else on its own
// host.
func (d *Driver) giveUpDestination(p *pursuit, failure error) {
	if p.goal.Job == "" || !p.goal.Ended {
		return
	}
	if p.refusal != nil && p.refusedBy != p.goal.From {
		p.goal.Avoid += " " + p.refusedBy
	}
	if p.goal.At != "" {
		slog.Warn("a restarted VM cannot boot on its destination, and may now go to any host", "vm", p.goal.VM, "host", p.goal.At, "error", outcome.MessageOf(failure))
		p.goal.At, p.giveUpAt = "", time.Now().Add(persistFor)
	}
}

// awaitsItsHost reports whether a restart has told its VM to shut down, and the VM's agent has
// since fallen silent. The restart then waits until the host answers or is declared down, because
// no operator asked for the VM to stay stopped.
func (d *Driver) awaitsItsHost(p *pursuit, failure error) bool {
	host, _ := d.Fleet.Host(p.vm.Host)
	if p.goal.Job == "" || !p.told || p.calledOff.Load() || errors.Is(failure, errFromBackup) || host.Down || !host.Report.Silent() {
		return false
	}
	p.giveUpAt = time.Now().Add(persistFor)
	return true
}
