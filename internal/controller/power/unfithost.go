package power

import (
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
)

// This file finds another host for a VM whose chosen host cannot run it. Only a host knows its
// CPU's flags, its QEMU and its files, so the first choice is made without those.

// findFitHosts names other hosts of a place that have room for the VM, and say that they could boot it.
// It names none if the VM's own host could, whose refusal then had another cause.
func (d *Driver) findFitHosts(ctx context.Context, vm fleet.VM, at string) []string {
	if obstacle, _ := d.obstacleToBoot(ctx, vm.Host, vm.Name); obstacle == "" {
		return nil
	}
	hosts := d.hostsToAsk(vm, at)
	ctx, cancel := context.WithTimeout(ctx, fitHostsTimeout)
	defer cancel()
	var asks sync.WaitGroup
	for i, host := range hosts {
		asks.Go(func() {
			if obstacle, err := d.obstacleToBoot(ctx, host, vm.Name); obstacle != "" || err != nil {
				hosts[i] = ""
			}
		})
	}
	asks.Wait()
	return slices.DeleteFunc(hosts, func(host string) bool { return host == "" })
}

// hostsToAsk draws some other hosts of a place that have room for the VM.
func (d *Driver) hostsToAsk(vm fleet.VM, at string) (hosts []string) {
	_ = d.Jobs.WithRoom(func(room plan.Fleet) error { // if this fails, no host is asked
		hosts = slices.DeleteFunc(room.Site().Hosts(bootOf(vm, at)), func(host string) bool { return host == vm.Host })
		return nil
	})
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts[:min(len(hosts), maxHostsAskedToBoot)]
}

// keepToSharers is for a guest whose host cannot say whether its disk is local.
func (d *Driver) keepToSharers(ctx context.Context, p *pursuit) error {
	ctx, cancel := context.WithTimeout(ctx, fitHostsTimeout)
	defer cancel()
	vm, asked := p.vm.VM, d.hostsToAsk(p.vm.VM, p.goal.At)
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
func (d *Driver) obstacleToBoot(ctx context.Context, host, vm string) (string, error) {
	answer, err := d.Fleet.AgentOf(host).Admit(ctx, connect.NewRequest(&agentv1.AdmitRequest{Vms: []string{vm}, ToBoot: true}))
	if err != nil {
		return "", outcome.FromAgent("check that "+vm+" could boot", host, err)
	}
	return answer.Msg.Obstacles[vm], nil
}

// checkHostWouldBoot fails unless a host says that it could boot the VM.
func (d *Driver) checkHostWouldBoot(ctx context.Context, host, vm string) error {
	obstacle, err := d.obstacleToBoot(ctx, host, vm)
	if obstacle != "" {
		return fmt.Errorf("on %s, %s\n  try: mend that; or, to shut it down all the same, ferry vm stop %s", host, obstacle, vm)
	}
	return err
}
