package deletion

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/adoption"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
)

// checkMayDelete refuses to delete a running domain, and to release a VM that is not a domain or is
// in a move. A deletion and a release change the ledger in the same way, but a deletion promises
// that the VM is gone, and a release promises that the VM is unharmed.
func (r *Deleter) checkMayDelete(ctx context.Context, req *ferryv1.DeleteVMsRequest) error {
	for _, name := range req.Names {
		record, known := r.Fleet.VM(name)
		if record.Hypervisor != fleet.Libvirt {
			if known && req.Release {
				return outcome.Refusef("%s is not one of libvirt's domains, so there is nobody to release it to", name)
			}
			continue
		}
		switch vm := r.CurrentVMs(ctx, name)[name]; {
		case req.Release && vm.State == ferryv1.InDoubt:
			return outcome.StillInDoubt(name)
		case req.Release && vm.Move.UnderWay():
			return r.StillMoving(vm.VM)
		case req.Release && vm.Rebooting && r.answers(vm.Host):
			return outcome.Refusef("%s is being rebooted, and a release would leave it shut off\n  try: repeat this command once it runs again; or first run ferry vm stop %[1]s", name)
		case req.Release && vm.Attached() && r.Fleet.Domains.HasRestarted(vm.VM):
			if err := r.checkReleaseAfterRestart(ctx, vm.VM); err != nil {
				return err
			}
		case !req.Release && r.libvirtRuns(vm):
			return outcome.Refusef("libvirt runs %s, and so only libvirt can destroy it\n  try: ferry vm release %[1]s, and then virsh destroy %[1]s", name)
		}
		// Without the record, no command could give the hidden disks their names again.
		if err := r.power.Disks.CheckNotLeaving(ctx, record); err != nil {
			return err
		}
	}
	if req.Fenced {
		return r.proof.CheckFenceOf(ctx, req.Names...)
	}
	return nil
}

func (r *Deleter) answers(name string) bool {
	host, _ := r.Fleet.Host(name)
	return host.Report.Answered()
}

// libvirtRuns reports whether a domain is more than a record, or the paused copy that an open move has left.
func (r *Deleter) libvirtRuns(vm inventory.VM) bool {
	hasEnded := slices.Contains([]string{ferryv1.InDoubt, ferryv1.Stopped, ferryv1.Lost}, vm.State)
	return !hasEnded || !vm.Move.UnderWay() && r.Fleet.Domains.HasRestarted(vm.VM)
}

// checkReleaseAfterRestart is for a domain that libvirt has started again, and Ferry has not taken back.
func (r *Deleter) checkReleaseAfterRestart(ctx context.Context, vm fleet.VM) error {
	domains, _ := r.DescribeDomains(ctx, vm.Host) // a release does not wait for libvirt
	for _, domain := range domains {
		if err := adoption.CheckRelease(vm.Spec, domain); err != nil && domain.Uuid == vm.Domain.UUID {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
	}
	return nil
}

// announceRelease tells a domain's host that the domain's record has been removed. Until the host
// knows, it keeps a shut-off domain off its bridges, and would vouch for the record if a restore
// brought the record back.
func (r *Deleter) announceRelease(ctx context.Context, vm fleet.VM) error {
	host, _ := r.Fleet.Host(vm.Host)
	if vm.Hypervisor != fleet.Libvirt || !host.HasAgent() || host.Down && host.Report.Silent() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, announceReleaseTimeout)
	defer cancel()
	if err := r.HaveRecordRead(ctx, vm); err != nil && connect.CodeOf(err) != connect.CodeNotFound { // as it is with no copy
		return outcome.Failf("%s is no longer Ferry's, but %s may still keep it off its bridges: %v\n  try: see that the agent and libvirt run there; the agent then gives them back by itself", vm.Name, vm.Host, outcome.MessageOf(err))
	}
	return nil
}
