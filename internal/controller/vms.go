package controller

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
)

// ListVMs lists VMs by name.
func (c *Controller) ListVMs(ctx context.Context, req *ferryv1.ListVMsRequest) (*ferryv1.ListVMsResponse, error) {
	ctx, _, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	if req.Complete {
		if err := c.checkGroupsAreWhole(ctx, req.Names); err != nil {
			return nil, err
		}
	}
	hosts, err := c.fleet.HostsOf(req.At)
	if err != nil {
		return nil, err
	}
	vms, err := c.fleet.VMsNamed(req.Names)
	if err != nil {
		return nil, err
	}
	there := map[string]bool{}
	var unasked []string // by a leader that has just taken over
	for _, h := range hosts {
		there[h.Name] = true
		if h.HasAgent() && h.VMs > 0 && h.Report.Asked.IsZero() && len(unasked) < hostsAskedAtOnce {
			unasked = append(unasked, h.Name)
		}
	}
	c.fleet.Ask(ctx, unasked...)
	response := &ferryv1.ListVMsResponse{}
	for _, vm := range vms {
		if (req.At == "" || there[vm.Host]) && (req.Tenant == "" || vm.Tenant == req.Tenant) {
			response.Vms = append(response.Vms, c.describeVM(vm))
		}
	}
	return response, nil
}

// describeVM shows a VM as the ledger has it: at its source, until its move has
// settled.
func (c *Controller) describeVM(vm fleet.VM) *ferryv1.VM {
	if c.runsEdited(vm) {
		return ferryv1.VMOf(vm, ferryv1.Unplugged)
	}
	return ferryv1.VMOf(vm, c.fleet.State(vm))
}

// DeleteVMs destroys VMs for good.
func (c *Controller) DeleteVMs(ctx context.Context, req *ferryv1.DeleteVMsRequest) (*ferryv1.DeleteVMsResponse, error) {
	ctx, t, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	begun, err := c.begunDeletions(ctx, req.Names)
	if err != nil {
		return nil, err
	}
	if err := c.checkDeletionsReachTheVMs(ctx, req.Names, begun); err != nil {
		return nil, err
	}
	if err := c.checkMayDelete(ctx, req); err != nil {
		return nil, err
	}
	var addresses audit.Addresses
	var someMayBeGone atomic.Bool
	var deletes errgroup.Group
	deletes.SetLimit(maxParallelVMs)
	for _, name := range req.Names {
		vm, known := c.fleet.VM(name)
		unproven := known && c.fleet.IsUnproven(vm)
		if !known {
			vm = begun[name].VM
		}
		if vm.Name != "" {
			addresses.Add(vm)
		}
		deletes.Go(func() error {
			defer t.jobs.Unprepare(ctx, name, "the VM is being deleted")()
			err := c.delete(ctx, name, req.Fenced, unproven)
			someMayBeGone.CompareAndSwap(false, !isRefusal(err))
			if err != nil {
				return err
			}
			return cmp.Or(c.forgetReboots(ctx, name), c.announceRelease(ctx, vm))
		})
	}
	err = deletes.Wait()
	if someMayBeGone.Load() { // even if the caller has given up
		err = cmp.Or(err, c.finishStoredDeletions(t.ctx, req.Names...))
	}
	c.raiseSurvivors(ctx, &addresses)
	return &ferryv1.DeleteVMsResponse{}, err
}

// checkDeletionsReachTheVMs fails if a VM would go on running after its deletion, on a host
// that a restored record does not name. As in stop, a host that is declared down is no obstacle.
func (c *Controller) checkDeletionsReachTheVMs(ctx context.Context, names []string, begun map[string]deletion) error {
	notBegun := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return begun[name].Incarnation != "" })
	if err := c.checkNamesAreKnownOrFree(ctx, notBegun); err != nil {
		return err
	}
	unproven := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		vm, _ := c.fleet.VM(name)
		return !c.fleet.IsUnproven(vm) || vm.Hypervisor == fleet.External
	})
	for _, vm := range fleet.InOrder(c.currentVMs(ctx, unproven...)) {
		if host, _ := c.fleet.Host(vm.Host); runs(host, vm.Name) {
			continue
		}
		if err := c.checkRunsNowhereElse(ctx, vm.VM, true); err != nil {
			return err
		}
	}
	return nil
}

// delete stops a VM before it removes the record, so that none runs without
// one. If the record has changed meanwhile, the VM may be elsewhere: start over.
//
// A boot may be on its way to the host. So a record that allows one is marked as stopped, and the
// host is then told to stop the VM once more.
func (c *Controller) delete(ctx context.Context, name string, fenced, unproven bool) error {
	defer c.fleet.Booting(name)()
	entry, err := c.ledger.VM(ctx, name)
	for deleted := false; err == nil && entry.Exists && !deleted; {
		errStop := c.stop(ctx, entry.VM, fenced)
		if errStop == nil && c.mayYetBoot(entry) {
			entry, _, err = c.barBoots(ctx, entry)
			continue
		}
		if errStop == nil {
			entry, deleted, err = c.ledger.Delete(ctx, entry, c.deletionOf(entry, unproven).document())
			continue
		}
		// A host stops a VM only once its move has ended, and by then the VM may have left.
		asked := entry.VM.Host
		entry, err = c.ledger.VM(ctx, name)
		if err != nil || entry.VM.Host == asked {
			return errStop
		}
	}
	return err
}

// barBoots marks a record as stopped, so that no boot can begin under it. One may be under way.
func (c *Controller) barBoots(ctx context.Context, entry ledger.Entry) (now ledger.Entry, barred bool, err error) {
	marked := entry.VM
	marked.Stopped = true
	marked.MayBeBooting = true
	return c.ledger.Swap(ctx, entry, marked)
}

// mayYetBoot leaves out a host that cannot be asked again.
func (c *Controller) mayYetBoot(entry ledger.Entry) bool {
	host, _ := c.fleet.Host(entry.VM.Host)
	isAway := host.Down && host.Report.Silent()
	return host.HasAgent() && !isAway && handover.MayBoot(handover.Record(entry), entry.VM.Spec, host.Name)
}

func (c *Controller) stop(ctx context.Context, vm fleet.VM, fenced bool) error {
	if host, known := c.fleet.Host(vm.Host); known && !host.HasAgent() {
		return nil
	}
	down := func(name string) bool { h, _ := c.fleet.Host(name); return h.Down }
	for _, host := range holders(vm) {
		agent, err := c.fleet.Agent(host)
		if err != nil {
			return err
		}
		// A host that is declared down is asked all the same, in case it is not.
		err = c.repeatWhileOvertaken(func(term *agentv1.Term) error {
			_, err := agent.Stop(ctx, connect.NewRequest(&agentv1.StopRequest{Vm: vm.Name, Term: term}))
			return err
		})
		if err == nil || !down(host) {
			noteAction(ctx, vm.Name, err)
		}
		if err != nil && (connect.IsWireError(err) || !down(host)) {
			return fromAgent("stop "+vm.Name, host, err)
		}
		// The record is all that keeps a second VM from the device: see checkDiskIsFree.
		if err != nil && vm.Guest.DiskID.IsDevice() && !vm.IsShutDown() && !fenced {
			return errorf(connect.CodeFailedPrecondition, "%s may still be writing to its block device, %s, on %s, which is declared down and does not answer\n  try: confirm that %[3]s is powered off, and then run ferry vm delete %[1]s --fenced", vm.Name, vm.Guest.Disk, host)
		}
	}
	return nil
}

// repeatWhileOvertaken is for a request to stop whichever VM has a name. A host refuses one that another has
// overtaken, since it cannot know whether the caller still waits.
func (c *Controller) repeatWhileOvertaken(send func(*agentv1.Term) error) (err error) {
	for range mostOvertakings {
		if err = send(c.fleet.Term()); connect.CodeOf(err) != connect.CodeOutOfRange {
			break
		}
	}
	return err
}

// mostOvertakings is far more than the commands that are ever at work on one VM.
const mostOvertakings = 100

// SetPolicy changes VMs' policies, one by one.
func (c *Controller) SetPolicy(ctx context.Context, req *ferryv1.SetPolicyRequest) (*ferryv1.SetPolicyResponse, error) {
	ctx, t, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	if len(req.Names) == 0 {
		return nil, errorf(connect.CodeInvalidArgument, "name the VMs or groups whose policy is to change")
	}
	if err := c.checkGroupsAreWhole(ctx, req.Names); err != nil {
		return nil, err
	}
	vms, err := c.fleet.VMsNamed(req.Names)
	if err != nil {
		return nil, err
	}
	if err := c.checkSettingsAreLatest(ctx, vms); err != nil {
		return nil, err
	}
	response := &ferryv1.SetPolicyResponse{}
	for _, vm := range vms {
		if _, err := req.Policy.Apply(vm.Policy); err != nil { // before a prepared copy is thrown away for it
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		defer t.jobs.Unprepare(ctx, vm.Name, "the VM's policy is being changed")()
		if latest, exists := c.fleet.VM(vm.Name); exists {
			vm = latest
		}
		vm, err = c.setPolicy(ctx, ledger.Entry{VM: vm, Exists: true, Incarnation: c.fleet.Incarnation()}, req.Policy)
		if err != nil {
			return nil, err
		}
		response.Vms = append(response.Vms, c.describeVM(vm))
	}
	current, err := c.backup.Update(ctx, nil)
	c.backup.SaveRecords(ctx, current)
	c.announcePolicies(ctx, vms)
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return nil, err // the register may lack the change, so the client asks the next leader
	}
	return response, nil
}

// announcePolicies has the VMs' hosts read their records again. A move reads its
// VM's policy from the ledger anyway; this is so that a store that loses its disks
// is given the new policy back, and not the old one. A host that does not answer
// reads the record when its agent next starts, or the VM next moves.
func (c *Controller) announcePolicies(ctx context.Context, vms []fleet.VM) {
	ctx, cancel := context.WithTimeout(ctx, announcePolicyTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, vm := range vms {
		if vm.Stopped {
			continue // it reads its record when it starts
		}
		calls.Go(func() {
			if err := c.haveRecordRead(ctx, vm); err != nil {
				slog.Warn("a host has not yet heard of a VM's new policy", "vm", vm.Name, "host", vm.Host, "error", err)
			}
		})
	}
	calls.Wait()
}

// haveRecordRead returns once the VM's host has read the VM's record again, and obeys it.
func (c *Controller) haveRecordRead(ctx context.Context, vm fleet.VM) error {
	agent, err := c.fleet.Agent(vm.Host)
	if err == nil {
		_, err = agent.Reassert(ctx, connect.NewRequest(&agentv1.ReassertRequest{Vm: vm.Name}))
	}
	return err
}

func (c *Controller) setPolicy(ctx context.Context, entry ledger.Entry, change *ferryv1.Policy) (vm fleet.VM, err error) {
	name := entry.VM.Name
	for swapped := false; !swapped && err == nil; entry, swapped, err = c.ledger.Swap(ctx, entry, vm) {
		vm = entry.VM
		if !entry.Exists {
			return vm, errorf(connect.CodeNotFound, "%s has just been deleted", name)
		}
		if vm.Move.UnderWay() {
			return vm, errorf(connect.CodeFailedPrecondition, "%s is moving, and its policy cannot change meanwhile; repeat this command when the move has ended", name)
		}
		vm.Policy, err = change.Apply(vm.Policy)
		if err != nil {
			return vm, connect.NewError(connect.CodeInvalidArgument, err)
		}
		vm.Spec = c.authority.SignSettings(vm.Spec)
	}
	return vm, err
}
