package leader

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/address"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// CurrentVM returns a VM in the state that its hosts report now.
func (t *Term) CurrentVM(ctx context.Context, name string) (inventory.VM, error) {
	if err := t.Fleet.Sync(ctx); err != nil {
		return inventory.VM{}, err
	}
	vm, known := t.CurrentVMs(ctx, name)[name]
	if !known {
		return vm, outcome.Errorf(connect.CodeNotFound, "%s has just been deleted", name)
	}
	return vm, nil
}

// CurrentVMs returns those of the named VMs that exist, each in the state that its
// hosts report now.
func (t *Term) CurrentVMs(ctx context.Context, names ...string) map[string]inventory.VM {
	var hosts []string
	for _, name := range names {
		if vm, known := t.Fleet.VM(name); known {
			hosts = append(hosts, inventory.Holders(vm)...)
		}
	}
	t.Fleet.Poller.Insist(ctx, hosts...)
	vms := map[string]inventory.VM{}
	for _, name := range names {
		if vm, known := t.Fleet.Describe(name); known {
			vms[name] = vm
		}
	}
	return vms
}

// DescribeVM shows a VM as the ledger has it: at its source, until its move has settled.
func (t *Term) DescribeVM(vm fleet.VM) *ferryv1.VM { return ferryv1.VMOf(vm, t.Fleet.State(vm)) }

func (t *Term) OwnerSilent(vm fleet.VM) error {
	if host, _ := t.Fleet.Host(vm.Host); host.Down && vm.Hypervisor != fleet.External {
		return outcome.Failf("%s belongs to %s, which is declared down and whose agent does not answer\n  try: confirm that %[2]s is powered off; then ferry vm start %[1]s --fenced boots it on another host", vm.Name, vm.Host)
	}
	return outcome.Failf(`%s belongs to %s, whose agent does not answer, so Ferry cannot tell whether it runs
  try: start that agent, and repeat this command
  If %[2]s is powered off: ferry host down %[2]s, and then ferry vm start %[1]s --fenced boots it on another host.`, vm.Name, vm.Host)
}

// StillMoving is the refusal for a VM whose move is open.
func (t *Term) StillMoving(vm fleet.VM) error {
	if why := t.WhyMoveCannotEnd(vm); why != "" {
		return outcome.Refusef("%s", why)
	}
	return outcome.Refusef("%s is moving from %s to %s; wait for the move to end, or cancel its job (see `ferry history`)", vm.Name, vm.Move.From, vm.Move.To)
}

// WhyMoveCannotEnd gives the reason and the cure if a VM's open move has lost its source's copy, and
// its destination is silent. Neither waiting nor cancelling ends such a move. Otherwise it returns "".
func (t *Term) WhyMoveCannotEnd(vm fleet.VM) string {
	from, _ := t.Fleet.Host(vm.Host)
	to, _ := t.Fleet.Host(vm.Move.To)
	if !vm.Move.UnderWay() || !from.Report.Answered() || from.Report.CopyOf(vm.Name) != nil || !to.Report.Silent() || to.Down {
		return ""
	}
	return fmt.Sprintf("%s has no copy of %s, which may be running on %s, whose agent does not answer\n  try: %s", vm.Host, vm.Name, to.Name, inventory.Revive(to.Name))
}

// PermitToRun issues a permit that outranks any which the store has forgotten, whatever the clock says.
func (t *Term) PermitToRun(vm fleet.VM) fleet.Permit {
	return t.Authority.PermitToRun(t.Fleet.Permits.AboveForgottenPermits(vm))
}

// Replace swaps a VM's record, and returns once the inventory shows the new one.
func (t *Term) Replace(ctx context.Context, vm, next fleet.VM) (fleet.VM, error) {
	_, swapped, err := t.Ledger.Swap(ctx, ledger.Entry{VM: vm, Exists: true, Incarnation: next.Incarnation}, next)
	if err != nil {
		return vm, err
	}
	if !swapped {
		return vm, outcome.Refusef("the record of %s has just changed, so Ferry has left the VM alone\n  try: check `ferry vm list %[1]s`, and repeat this command if need be", vm.Name)
	}
	return next, t.Fleet.Sync(ctx)
}

// BarBoots marks a record as stopped, so that no boot can begin under it. It also sets
// MayBeBooting, because a boot may already be under way.
func (t *Term) BarBoots(ctx context.Context, entry ledger.Entry) (now ledger.Entry, barred bool, err error) {
	marked := entry.VM
	marked.Stopped = true
	marked.MayBeBooting = true
	return t.Ledger.Swap(ctx, entry, marked)
}

// CheckpointDeletions takes a checkpoint that records the deletion of VMs. It must follow every
// deletion, even if the caller has given up. Another controller may have missed the deletion, and
// this controller's disk may be lost. The hosts' checkpoints then show the other controller that
// its register is out of date.
func (t *Term) CheckpointDeletions(vms ...string) error {
	return t.Checkpoints.Take(t.Ctx, func(next *recovery.State) { next.NoteDeletion(vms) })
}

// HighestTombstone is the highest sequence at which a VM with one of this VM's MACs was deleted, or zero.
func (t *Term) HighestTombstone(ctx context.Context, vm fleet.Spec) (sequence uint32, err error) {
	for _, nic := range vm.Identities() {
		tombstone, err := t.Ledger.Tombstone(ctx, nic)
		if err != nil {
			return 0, err
		}
		sequence = max(sequence, tombstone.Sequence)
	}
	return sequence, nil
}

// HaveRecordRead returns once the VM's host has read the VM's record again, and obeys it.
func (t *Term) HaveRecordRead(ctx context.Context, vm fleet.VM) error {
	_, err := t.Fleet.AgentOf(vm.Host).Reassert(ctx, connect.NewRequest(&agentv1.ReassertRequest{Vm: vm.Name}))
	return err
}

// RepeatWhileOvertaken sends a request to stop a VM, and sends it again as long as the host answers
// that a later request has overtaken it. A host refuses an overtaken request, because it cannot
// know whether the caller still wants the stop.
func (t *Term) RepeatWhileOvertaken(send func(*agentv1.Term) error) (err error) {
	for range mostOvertakings {
		if err = send(t.Fleet.Term()); connect.CodeOf(err) != connect.CodeOutOfRange {
			break
		}
	}
	return err
}

// mostOvertakings is far more than the commands that are ever at work on one VM.
const mostOvertakings = 100

func (t *Term) DescribeDomains(ctx context.Context, host string) ([]*agentv1.Domain, error) {
	answer, err := t.Fleet.AgentOf(host).DescribeDomains(ctx, connect.NewRequest(&agentv1.DescribeDomainsRequest{}))
	if err != nil {
		return nil, outcome.FromAgent("list libvirt's domains", host, err)
	}
	return answer.Msg.Domains, nil
}

// AddressBook notes every network, and the addresses that are taken in those of the given tenants.
func (t *Term) AddressBook(ctx context.Context, tenants map[string]bool) (*address.Book, error) {
	networks, err := t.Ledger.Networks(ctx)
	if err != nil {
		return nil, err
	}
	book, incarnation := address.NewBook(networks...), t.Fleet.Incarnation()
	for vm := range t.Fleet.All() {
		for seen := range vm.PerNIC() {
			if tenants[seen.Tenant] {
				book.Note(seen)
			} else {
				book.NoteNetwork(seen)
			}
			if vm.Incarnation == incarnation {
				book.Settle(seen)
			}
		}
	}
	return book, nil
}
