package preflight

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// ErrUnsettled means that a label of the VM's disks has yet to be settled.
var ErrUnsettled = errors.New("an earlier move of its disks has only just ended")

// MustMove reports whether a host can take the VM only with a copy of its disks, and fails if it cannot take the VM at all.
// It changes nothing. A dry run also learns what that host would say to the offer of the disks.
func (c Checker) MustMove(ctx context.Context, vm fleet.VM, to string, dryRun bool) (bool, error) {
	here, err := c.Show(ctx, vm.Host, &agentv1.ShowDisksRequest{Vm: vm.Name, Id: vm.DisksID(), Inspect: true, DryRun: dryRun})
	if err != nil {
		return false, err
	}
	switch label := here.GetLabel().Handover(); {
	case label.State == handover.DiskDamaged:
		return false, MustStay("its disk is %v", label)
	case label.State != "" && !label.MayBoot():
		return false, ErrUnsettled
	case vm.Hypervisor == fleet.Libvirt && !here.GetLocal() && here.GetObstacle() == "":
		return false, ErrNoLocalDisks
	case to == "":
		return false, nil
	case vm.Hypervisor == fleet.Libvirt && here.Obstacle != "":
		return false, MustStay("%s", here.Obstacle)
	case here.GetVisible() && !here.Local:
		return false, nil
	}
	there, err := c.Show(ctx, to, &agentv1.ShowDisksRequest{Vm: vm.Name, Id: vm.DisksID(), Inspect: true, DryRun: here.GetSet() != nil, Offered: here.GetSet()})
	switch {
	case err != nil, sharesDisk(here, there), there == nil && here == nil:
		return false, err
	case there == nil:
		return false, UnfitHost("%s is powered off", to)
	case !here.GetLocal():
		return false, UnfitHost("%s lacks its disk, and %s cannot send it: %s", to, vm.Host, cmp.Or(here.GetObstacle(), there.Obstacle))
	case here.Obstacle != "":
		return false, MustStay("%s", here.Obstacle)
	case here.Refusal != "":
		return false, MustStay("on %s, %s", vm.Host, here.Refusal)
	case there.Refusal != "":
		return false, UnfitHost("on %s, %s", to, there.Refusal)
	}
	return true, nil
}

// SizeToCopy says how much of a VM's local disks another host lacks. The size is zero only if nothing has to be copied.
func (c Checker) SizeToCopy(ctx context.Context, vm fleet.VM, to string) (job.DiskSize, error) {
	if vm.DisksID() == "" {
		return job.DiskSize{}, nil
	}
	here, err := c.Inspect(ctx, vm, vm.Host)
	if !here.GetLocal() {
		return job.DiskSize{}, err
	}
	there, _ := c.Inspect(ctx, vm, to) // a host that cannot say is offered the disks, and refuses them if need be
	if sharesDisk(here, there) {
		return job.DiskSize{}, nil
	}
	size := sizeOf(here)
	size.All = max(size.All, 1) // even an empty disk has to follow
	return size, nil
}

// sizeOf returns the size of the local disks that a host has shown.
func sizeOf(shown *agentv1.ShowDisksResponse) job.DiskSize {
	return job.DiskSize{All: fleet.Bytes(shown.GetLocalBytes()), ReadOnly: fleet.Bytes(shown.GetReadOnlyBytes())}
}

// sharesDisk reports whether the other host sees the owner's own disk. It is false if that host has
// only an old copy at the disk's path, as after its drive was restored.
func sharesDisk(owner, other *agentv1.ShowDisksResponse) bool {
	return other.GetVisible() && (!other.Local || other.Obstacle == "" && (owner.GetVisible() || other.UsedByOthers) && other.Label.Handover() == owner.GetLabel().Handover())
}

// IsShared asks one other host whether it sees the very same file, as agents on one machine do.
func (c Checker) IsShared(ctx context.Context, vm fleet.VM, host string, here *agentv1.ShowDisksResponse) bool {
	for _, other := range c.Fleet.Hosts("") {
		if other.Name != host && other.HasAgent() && other.Report.Answered() {
			there, err := c.Inspect(ctx, vm, other.Name)
			return err == nil && sharesDisk(here, there)
		}
	}
	return false
}

// IsPinned reports whether only the VM's host may boot it: the disk is on that host's drive, and either has a
// live label or is seen by none of the other hosts. known is false unless the VM's host answers, and finds the disk.
func (c Checker) IsPinned(ctx context.Context, vm fleet.VM, others func() []string) (pinned, known bool) {
	if owner, _ := c.Fleet.Host(vm.Host); !owner.Report.Answered() {
		return false, false
	}
	here, err := c.Inspect(ctx, vm, vm.Host)
	pinned = here.GetLabel().Handover().MayBoot()
	if !pinned && here.GetLocal() { // a disk gets its first label when it first moves
		ctx, cancel := context.WithTimeout(ctx, sharersTimeout)
		defer cancel()
		if asked := others(); len(asked) > 0 {
			pinned = len(c.sharersOf(ctx, vm, here, asked[:min(len(asked), sharersAsked)])) == 0
		} else { // a host may yet open before the VM is placed
			pinned = !c.IsShared(ctx, vm, vm.Host, here)
		}
	}
	return pinned, err == nil && (here.GetVisible() || pinned)
}

// Sharers returns those of hosts that have the guest's disk on shared storage. Only they may boot
// the guest while its own host is silent. A copy on a host's own drive may be old whatever its
// label says, because restoring a drive restores the label too.
func (c Checker) Sharers(ctx context.Context, vm fleet.VM, hosts []string) []string {
	return c.sharersOf(ctx, vm, nil, hosts)
}

func (c Checker) sharersOf(ctx context.Context, vm fleet.VM, owner *agentv1.ShowDisksResponse, hosts []string) []string {
	var mu sync.Mutex
	var sharers []string
	wait.Do(hosts, func(host string) {
		if there, err := c.Inspect(ctx, vm, host); err == nil && (there == nil || sharesDisk(owner, there)) {
			mu.Lock()
			defer mu.Unlock()
			sharers = append(sharers, host)
		}
	})
	return sharers
}

// Inspect asks a host about the VM's disks. It returns nil if the host is powered off.
func (c Checker) Inspect(ctx context.Context, vm fleet.VM, host string) (*agentv1.ShowDisksResponse, error) {
	return c.Show(ctx, host, &agentv1.ShowDisksRequest{Vm: vm.Name, Id: vm.DisksID(), Inspect: true})
}

// Show is Inspect with any request.
func (c Checker) Show(ctx context.Context, host string, request *agentv1.ShowDisksRequest) (*agentv1.ShowDisksResponse, error) {
	if c.IsGone(host) {
		return nil, nil
	}
	return Call(ctx, c.Fleet, host, CallTimeout, agentv1.AgentServiceClient.ShowDisks, request)
}
