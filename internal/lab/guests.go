package lab

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

func hasGuests(s *scenario.Scenario) bool {
	return slices.ContainsFunc(s.VMs(), func(vm scenario.VM) bool { return vm.Group.Hypervisor == fleet.QEMU })
}

// checkGuests says why the scenario's Linux guests could not boot here.
func checkGuests(s *scenario.Scenario) error {
	if !hasGuests(s) {
		return nil
	}
	for _, vm := range s.VMs() {
		if g := vm.Group; g.Hypervisor == fleet.QEMU && g.Memory < linux.MinMemory {
			return fmt.Errorf("group %s has %v of memory, and Linux under QEMU needs %v", g.Name, g.Memory, linux.MinMemory)
		}
	}
	return linux.Check()
}

// buildGuest makes the image that every QEMU guest boots, and their disks.
func (l *lab) buildGuest() (err error) {
	if !hasGuests(l.Scenario) {
		return nil
	}
	l.image, err = linux.Recipe{Ferry: fmt.Sprintf("/proc/%d/exe", os.Getpid())}.Build(filepath.Join(sandbox.RunDir, "initrd"))
	l.image.Isolated = l.IsolatedGuests
	for _, vm := range l.Scenario.VMs() {
		if vm.Group.Disk {
			err = cmp.Or(err, os.WriteFile(diskOf(vm), make([]byte, fleet.MiB), 0o600))
		}
	}
	return err
}

// diskOf stands for shared storage: every host sees it, and no fault touches it.
func diskOf(vm scenario.VM) string {
	if !vm.Group.Disk {
		return ""
	}
	return filepath.Join(sandbox.RunDir, vm.Name+".disk")
}

// unlessAGuestDies calls await, which waits for Linux to boot, and abandons it if
// a guest is lost meanwhile. The lab must then end.
func (l *lab) unlessAGuestDies(ctx context.Context, await func() error) error {
	if !hasGuests(l.Scenario) {
		return await()
	}
	done := make(chan error, 1)
	go func() { done <- await() }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(time.Second):
		}
		listed, _ := l.api.ListVMs(ctx, &ferryv1.ListVMsRequest{}) // or else next time
		for _, vm := range listed.GetVms() {
			if vm.State == ferryv1.Lost {
				return fmt.Errorf("%s died while it was booting%s", vm.Spec.Name, l.logTail(vm.Host))
			}
		}
	}
}

// awaitGuests returns when Linux has booted in every QEMU guest, and answers.
func (l *lab) awaitGuests(ctx context.Context, vms []fleet.VM) error {
	byTenant := map[string][]fleet.VM{}
	for _, vm := range vms {
		if vm.Hypervisor == fleet.QEMU {
			byTenant[vm.Tenant] = append(byTenant[vm.Tenant], vm)
		}
	}
	for tenant, guests := range byTenant {
		l.progress.say("waiting for Linux in %s", show.Count(len(guests), "guest"))
		p, err := l.openPort(ctx, tenant, l.hosts[len(l.hosts)-1].Name)
		if err != nil {
			return err
		}
		err = each(guests, func(vm fleet.VM) error { return p.awaitAnswer(ctx, vm) })
		if err := cmp.Or(err, l.closePort(ctx, p)); err != nil {
			return err
		}
	}
	return nil
}

func (p *port) awaitAnswer(ctx context.Context, vm fleet.VM) error {
	// Under emulation, a guest takes some seconds to fill each GiB.
	ctx, cancel := context.WithTimeout(ctx, bootPatience+time.Duration(vm.Memory/fleet.GiB)*10*time.Second)
	defer cancel()
	if err := await(ctx, func() error { return p.host.askVM(p.spec, vm.IP) }); err != nil {
		return fmt.Errorf("%s has not booted: %w", vm.Name, err)
	}
	return nil
}
