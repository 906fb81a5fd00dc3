package testbed

import (
	"cmp"
	"context"
	"fmt"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/machine"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// createVMs boots the scenario's VMs and the control, and keeps their records.
func (b *Testbed) createVMs(ctx context.Context) error {
	request := ferryv1.CreateVMsRequest{WithoutBroadcast: true} // a lab's own clients send none
	var memory fleet.Bytes
	for _, vm := range b.Scenario.VMs() {
		memory += vm.Group.Memory
		if vm.Group.Hypervisor != fleet.Libvirt {
			request.Vms = append(request.Vms, &ferryv1.NewVM{Spec: ferryv1.SpecOf(b.specOf(vm)), At: vm.Host})
		}
	}
	b.Progress.Printf("booting %s with %v of memory", show.Count(len(b.Scenario.VMs()), "VM"), memory)
	if b.ControlAt != "" {
		control := fleet.Spec{Name: layout.ControlVM, Tenant: "lab", Memory: layout.ControlMemory, Policy: fleet.DefaultPolicy}
		request.Vms = append(request.Vms, &ferryv1.NewVM{Spec: ferryv1.SpecOf(control), At: b.ControlAt})
	}

	if err := b.writeStandinDisks(); err != nil {
		return fmt.Errorf("write the stand-ins' disks: %w", err)
	}

	perMachine := memory / fleet.Bytes(len(b.Machines))
	ctx, cancel := context.WithTimeout(ctx, machine.BootTimeout+time.Duration(perMachine/fleet.GiB)*guestFillTimePerGiB)
	defer cancel()
	if err := b.adoptDomains(ctx); err != nil || len(request.Vms) == 0 {
		return err
	}
	if _, err := b.API.CreateVMs(ctx, &request); err != nil {
		return fmt.Errorf("boot the VMs: %w", err)
	}
	if b.ControlAt == layout.ControlHost { // it has no room anyway, but refusals would name it
		if _, err := b.API.MarkHosts(ctx, &ferryv1.MarkHostsRequest{Targets: []string{layout.ControlHost}, Cordoned: new(true), Reason: "the control VM must have its host to itself"}); err != nil {
			return err
		}
	}
	for _, vm := range request.Vms {
		entry, err := b.Ledger.VM(ctx, vm.Spec.Name)
		if err != nil {
			return err
		}
		b.VMs = append(b.VMs, entry.VM)
	}
	return nil
}

func (b *Testbed) specOf(vm scenario.VM) fleet.Spec {
	g := vm.Group
	spec := fleet.Spec{
		Name: vm.Name, Group: g.Name, Tenant: b.Scenario.TenantOf(vm), Memory: g.Memory, Policy: g.Policy, Hypervisor: g.Hypervisor,
		Workload: fleet.Workload{Seed: b.Scenario.SeedOf(vm), Fill: g.Fill, Dirty: g.Dirty, Disk: b.standinDisk(vm)},
	}
	if g.Hypervisor.Abilities().Machine {
		image := b.Local.GuestImage()
		image.FlushesTLB = g.Hypervisor == fleet.Libvirt && g.Memory > libvirtd.LargestPadded
		spec.Guest = image.Guest(vm.Name, spec.Workload)
		spec.Guest.Disk = b.GuestDisk(vm)
	}
	return spec
}

// AwaitGuests returns when Linux has booted in every QEMU guest, and every stand-in has read its disk. A run
// does not need it, because its clients wait for the same thing.
func (b *Testbed) AwaitGuests(ctx context.Context) error {
	byTenant := map[string][]fleet.VM{}
	for _, vm := range b.VMs {
		if vm.Hypervisor.Abilities().Machine || vm.Workload.Disk != "" {
			byTenant[vm.Tenant] = append(byTenant[vm.Tenant], vm)
		}
	}
	return b.unlessAGuestDies(ctx, func() error {
		for tenant, guests := range byTenant {
			b.Progress.Printf("waiting for %s to boot", show.Count(len(guests), "guest"))
			p, err := b.OpenPort(ctx, tenant, b.Hosts[len(b.Hosts)-1].Name)
			if err != nil {
				return err
			}
			err = wait.Each(guests, func(vm fleet.VM) error { return awaitGuest(ctx, p, vm) })
			if err := cmp.Or(err, b.ClosePort(ctx, p)); err != nil {
				return err
			}
		}
		return nil
	})
}

func awaitGuest(ctx context.Context, p *Port, vm fleet.VM) error {
	ctx, cancel := context.WithTimeout(ctx, machine.BootTimeout+time.Duration(vm.Memory/fleet.GiB)*guestFillTimePerGiB)
	defer cancel()
	if err := wait.Until(ctx, func() error { return p.AskVM(vm.IP) }); err != nil {
		return fmt.Errorf("%s has not booted: %w", vm.Name, err)
	}
	return nil
}

// unlessAGuestDies calls await, which waits for Linux to boot, and abandons it if
// a guest is lost meanwhile. The lab must then end.
func (b *Testbed) unlessAGuestDies(ctx context.Context, await func() error) error {
	if !b.Scenario.HasLinuxGuests() {
		return await()
	}
	done := make(chan error, 1)
	go func() { done <- await() }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(guestCheckInterval):
		}
		listed, _ := b.API.ListVMs(ctx, &ferryv1.ListVMsRequest{}) // if this fails, the next check asks again
		for _, vm := range listed.GetVms() {
			if vm.State == ferryv1.Lost {
				return fmt.Errorf("%s died while it was booting%s", vm.Spec.Name, b.Node(vm.Host).LogTail())
			}
		}
	}
}
