package power

import (
	"context"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A guest is the machine for every VM but a domain. Its record says all that a boot needs.
type guest struct{ *Driver }

func (guest) checkRecord(context.Context, fleet.VM) error { return nil }

// checkBeforeShutdown asks even a closed host, since the copy may hold a disk that no path leads to.
func (g guest) checkBeforeShutdown(ctx context.Context, p *pursuit, _ bool) error {
	if host, _ := g.Fleet.Host(p.vm.Host); host.Report.CopyOf(p.vm.Name) == nil {
		return nil
	}
	return g.checkHostWouldBoot(ctx, p.vm.Host, p)
}

// checkDisksWereKept leaves that to the boot, which checks the disk's identity.
func (guest) checkDisksWereKept(context.Context, *pursuit) error { return nil }

func (g guest) wouldRunWithItsDisks(ctx context.Context, p *pursuit, host string) bool {
	request := &agentv1.AdmitRequest{Vms: []string{p.vm.Name}, Needs: map[string][]byte{p.vm.Name: p.needs}}
	answer, err := g.Fleet.AgentOf(host).Admit(ctx, connect.NewRequest(request))
	return err == nil && answer.Msg.Obstacles[p.vm.Name] == ""
}

func (g guest) findHosts(ctx context.Context, p *pursuit) error {
	if bootsInPlace := p.goal.Kind == lifecycle.Revive && !p.vm.Stopped; bootsInPlace || p.vm.Guest.Disk == "" {
		return nil
	}
	pinned, known := g.preflight.IsPinned(ctx, p.vm.VM, func() []string { return g.hostsToAsk(p) })
	switch {
	case !known:
		return g.keepToSharers(ctx, p)
	case !pinned:
		return nil
	}
	p.besideDisk = []string{p.vm.Host}
	host, _ := g.Fleet.Host(p.vm.Host)
	isOff := p.vm.Stopped || p.vm.State == ferryv1.Lost
	mayBootOnClosedHost := p.goal.MayStay || p.goal.Kind == lifecycle.Restart
	switch {
	case !plan.In(host.Host, p.goal.At):
		return outcome.Refusef("the disk of %s is on the drive of %s, so no other host can boot it\n  try: ferry vm start %[1]s, and then ferry move %[1]s --to %[3]s", p.vm.Name, host.Name, p.goal.At)
	case host.Cordoned && isOff && !mayBootOnClosedHost:
		return outcome.Refusef("the disk of %s is on the drive of %s, which is cordoned or drained\n  try: ferry drain %[2]s, which takes the disk along, or reopen that host; then repeat this command", p.vm.Name, host.Name)
	}
	return nil
}

// keepToSharers limits a boot to the VM's own host and the hosts that have the VM's disk on shared
// storage. It is for a guest whose host cannot say whether the disk is local.
func (g guest) keepToSharers(ctx context.Context, p *pursuit) error {
	ctx, cancel := context.WithTimeout(ctx, fitHostsTimeout)
	defer cancel()
	vm, asked := p.vm.VM, g.hostsToAsk(p)
	sharers := g.preflight.Sharers(ctx, vm, asked)
	owner, registered := g.Fleet.Host(vm.Host)
	if mustLeave := owner.Down || !registered || owner.Report.Answered() && !plan.In(owner.Host, p.goal.At); mustLeave && len(sharers) == 0 && len(asked) > 0 {
		return outcome.Refusef("%s cannot show the disk of %s, and no other host that was asked has that very disk, %s, on shared storage; a copy on a host's own drive may be out of date\n"+
			"  try: bring %[1]s back, or mount that storage; to boot from whichever file a host has at that path, add --new-disk", vm.Host, vm.Name, vm.Guest.Disk)
	}
	p.besideDisk = append(sharers, vm.Host)
	return nil
}

func (guest) prepareBoot(_ context.Context, p *pursuit) (fleet.Spec, error) { return p.vm.Spec, nil }
