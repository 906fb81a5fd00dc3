package power

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file finds another host for a VM whose chosen host cannot run it. Only a host knows its
// CPU's flags, its QEMU and its files, so the first choice is made without those.

// findFitHosts names the other hosts of the goal's place that have room for the VM, and say that
// they could boot it. It names none if the VM's own host says so too, because that host's refusal
// then had another cause.
func (d *Driver) findFitHosts(ctx context.Context, p *pursuit) []string {
	if obstacle, _ := d.obstacleToBoot(ctx, p.vm.Host, p); obstacle == "" {
		return nil
	}
	hosts, _ := d.askHosts(ctx, p)
	return hosts
}

// askHosts asks some other hosts whether they could boot the VM. It returns the hosts that could,
// and the reason of one host that could not.
func (d *Driver) askHosts(ctx context.Context, p *pursuit) (fit []string, why string) {
	hosts := d.hostsToAsk(p)
	ctx, cancel := context.WithTimeout(ctx, fitHostsTimeout)
	defer cancel()
	var mu sync.Mutex
	wait.Do(hosts, func(host string) {
		obstacle, err := d.obstacleToBoot(ctx, host, p)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			why = cmp.Or(why, outcome.MessageOf(err))
		} else if obstacle != "" {
			why = "on " + host + ", " + obstacle
		} else {
			fit = append(fit, host)
		}
	})
	return fit, why
}

// hostsToAsk draws some other hosts of a place that have room for the VM. The host that had the VM
// before this try is never left out, since it may be the only one that can boot it.
func (d *Driver) hostsToAsk(p *pursuit) (hosts []string) {
	vm, goal := p.vm.VM, p.goal
	_ = d.Jobs.WithRoom(func(room plan.Fleet) error { // if this fails, no host is asked
		hosts = slices.DeleteFunc(room.Site().Hosts(bootOf(vm, goal)), func(host string) bool { return host == vm.Host })
		return nil
	})
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	if i := slices.Index(hosts, p.before.Host); i > 0 {
		hosts[0], hosts[i] = hosts[i], hosts[0]
	}
	return hosts[:min(len(hosts), maxHostsAskedToBoot)]
}

// keepToSharers limits a boot to the VM's own host and the hosts that have the VM's disk on shared
// storage. It is for a guest whose host cannot say whether the disk is local.
func (d *Driver) keepToSharers(ctx context.Context, p *pursuit) error {
	ctx, cancel := context.WithTimeout(ctx, fitHostsTimeout)
	defer cancel()
	vm, asked := p.vm.VM, d.hostsToAsk(p)
	sharers := d.Disks.Sharers(ctx, vm, asked)
	owner, registered := d.Fleet.Host(vm.Host)
	if mustLeave := owner.Down || !registered || owner.Report.Answered() && !plan.In(owner.Host, p.goal.At); mustLeave && len(sharers) == 0 && len(asked) > 0 {
		return outcome.Refusef("%s cannot show the disk of %s, and no other host that was asked has that very disk, %s, on shared storage; a copy on a host's own drive may be out of date\n"+
			"  try: bring %[1]s back, or mount that storage; to boot from whichever file a host has at that path, add --new-disk", vm.Host, vm.Name, vm.Guest.Disk)
	}
	p.besideDisk = append(sharers, vm.Host)
	return nil
}

// obstacleToBoot has a host look at the VM's disk, kernel and machine, as it does for a boot.
// It returns "" if the host could boot the VM.
func (d *Driver) obstacleToBoot(ctx context.Context, host string, p *pursuit) (string, error) {
	vm, isGone := p.vm.Name, d.isGone(p.vm.Host)
	savedAtShutdown := p.goal.Ends && !isGone
	answer, err := d.Fleet.AgentOf(host).Admit(ctx, connect.NewRequest(&agentv1.AdmitRequest{
		Vms: []string{vm}, ToBoot: true, Needs: map[string][]byte{vm: p.definition.GetPacked()},
		MayBeOutdated: p.mayBeOutdated, FromEarlierHost: p.fromEarlierHost, SavedAtShutdown: savedAtShutdown,
		MustBeUnedited: isGone && p.mayBeOutdated && !p.goal.LoseState,
	}))
	if err != nil {
		return "", outcome.FromAgent("check that "+vm+" could boot", host, err)
	}
	if p.vm.Hypervisor == fleet.Libvirt && !answer.Msg.BootsDomains {
		return "the agent is too old to boot a domain", nil
	}
	if p.mayBeOutdated && !savedAtShutdown && !answer.Msg.ReadsImageLogs {
		return "the agent is too old to check a saved definition; upgrade it", nil
	}
	return answer.Msg.Obstacles[vm], nil
}

// checkHostWouldBoot fails unless a host says that it could boot the VM.
func (d *Driver) checkHostWouldBoot(ctx context.Context, host string, p *pursuit) error {
	obstacle, err := d.obstacleToBoot(ctx, host, p)
	if obstacle != "" {
		return wouldNotBoot(p.vm.Name, host, obstacle)
	}
	return err
}

func wouldNotBoot(vm, host, obstacle string) error {
	return fmt.Errorf("on %s, %s\n  try: mend that; or, to shut it down all the same, ferry vm stop %s", host, obstacle, vm)
}
