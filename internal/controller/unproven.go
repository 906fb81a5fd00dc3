package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file is the guard. A missing record proves nothing, so whatever could lead to a second copy
// of a VM, or to two VMs with one address or device, needs evidence from every host that could be
// running one: the host has reported, or an operator has fenced it.

// checkLedgerIsWhole must pass before a name, an address or a device is taken to be free because no
// record has it. subject is what the caller is about to give out. It waits a little for hosts that
// are about to report.
func (c *Controller) checkLedgerIsWhole(ctx context.Context, subject string) error {
	return awaitReports(ctx, func() (bool, error) { return c.findGapInLedger(ctx, subject) })
}

// awaitReports repeats a check for a little while, if its failure may pass without an operator.
func awaitReports(ctx context.Context, check func() (mayPass bool, err error)) error {
	for until := time.Now().Add(reportsTimeout); ; {
		mayPass, err := check()
		if !mayPass || err == nil || time.Now().After(until) || !wait.For(ctx, reportsInterval) {
			return cmp.Or(ctx.Err(), err)
		}
	}
}

// findGapInLedger also says whether the gap may close without an operator.
func (c *Controller) findGapInLedger(ctx context.Context, subject string) (mayPass bool, err error) {
	current, err := c.advanceRecovery(ctx)
	if err == nil && !current.Recovering() && !current.Searched { // any host may have a newer list
		c.fleet.AskUnasked(ctx)
		current, err = c.advanceRecovery(ctx)
	}
	if err != nil {
		return false, err
	}
	if current.Recovering() {
		return c.blameUnvouched(subject)
	}
	if current.Searched {
		return false, nil
	}
	if unread := c.checkpoints().UnreadLists(current); len(unread) > 0 {
		return true, errorf(connect.CodeFailedPrecondition, "%s may know of a forgotten host on which a VM has %s, and has not shown its list of hosts\n  try: repeat this command in a few seconds; if that does not help, run `ferry doctor` on %[1]s, or stop its agent", unread[0].Name, subject)
	}
	if unheard := c.checkpoints().UnheardHeralds(); len(unheard) > 0 {
		if unvouched := c.fleet.Unvouched(); len(unvouched) > 0 && !c.fleet.IsIntact() {
			return !unvouched[0].Down, errorf(connect.CodeFailedPrecondition, "the store has begun again, and most of the hosts that would know if it had forgotten a VM that has %s do not answer: %s\n  try: start their agents; or confirm that each host which has not reported, such as %s, is powered off, and run ferry host down %[3]s --fenced; then repeat this command", subject, strings.Join(unheard, ", "), unvouched[0].Name)
		}
	}
	switch addr, searched, err := c.fleet.FindForgottenVM(ctx); {
	case err != nil:
		return true, errorf(connect.CodeFailedPrecondition, "Ferry cannot tell whether the store has forgotten a VM that has %s: %v\n  try: check in `ferry host list` that every host is ready or declared down, and repeat this command", subject, err)
	case addr != "":
		return true, errorf(connect.CodeFailedPrecondition, "routes lead to VMs at %s that the store has forgotten, and one of them may have %s\n  try: start that host's agent; or if it is powered off, ferry host down NAME --fenced, or ferry host add NAME --addr %[1]s if `ferry host list` lacks it; then repeat this command", addr, subject)
	case searched:
		_, err = c.backup.Update(ctx, func(next *recovery.State) { next.Searched = true })
		return false, err
	}
	return false, nil
}

// checkGroupsAreWhole must pass before a command on a group takes its records for all of its VMs.
func (c *Controller) checkGroupsAreWhole(ctx context.Context, names []string) error {
	for _, name := range names {
		if _, isVM := c.fleet.VM(name); isVM {
			continue
		}
		if current, err := c.advanceRecovery(ctx); err != nil || !current.Recovering() {
			return err
		}
		if err := c.checkLedgerIsWhole(ctx, "the name or the group "+name); err != nil {
			return err
		}
		return c.fleet.Sync(ctx)
	}
	return nil
}

// checkAllToMoveAreKnown is checkGroupsAreWhole for a move, which its client orders again after a
// wipe. It passes as soon as the records that it needs are back, whatever other hosts are silent.
func (c *Controller) checkAllToMoveAreKnown(ctx context.Context, names []string) error {
	return awaitReports(ctx, func() (bool, error) {
		unsure := slices.IndexFunc(names, func(name string) bool {
			_, isVM := c.fleet.VM(name)
			return !isVM && !c.fleet.HasAllOfGroup(name)
		})
		if unsure < 0 {
			return false, nil
		}
		if current, err := c.advanceRecovery(ctx); err != nil || !current.Recovering() {
			return false, err
		}
		return c.blameUnvouched("the name or the group " + names[unsure])
	})
}

func (c *Controller) blameUnvouched(subject string) (mayPass bool, err error) {
	hosts := c.fleet.Unvouched()
	if len(hosts) == 0 {
		return true, errorf(connect.CodeFailedPrecondition, "the store may have forgotten a VM that has %s, and the hosts are still reporting\n  try: repeat this command in a few seconds", subject)
	}
	h, others := hosts[0], ""
	if len(hosts) > 1 {
		others = fmt.Sprintf(", like %d more", len(hosts)-1)
	}
	cure := "start the agent of " + h.Name
	if h.Report.Answered() {
		cure = fmt.Sprintf("run ferry audit, since %s answers, and may hold a copy that the ledger refuses", h.Name)
	}
	return !h.Down, errorf(connect.CodeFailedPrecondition, "the store has been wiped or restored, and may have forgotten a VM that has %s: %s has not reported since%s\n  try: %s; or confirm that it is powered off, and run ferry host down %[2]s --fenced; then repeat this command", subject, h.Name, others, cure)
}

func (c *Controller) isUnvouched(host string) bool {
	return slices.ContainsFunc(c.fleet.Unvouched(), func(h inventory.Host) bool { return h.Name == host })
}

// checkMayBoot must pass before a VM that has a record is booted afresh.
func (c *Controller) checkMayBoot(ctx context.Context, vm fleet.VM, fenced bool) error {
	if err := c.checkRunsNowhereElse(ctx, vm, fenced); err != nil {
		return err
	}
	return c.checkUncontested(ctx, vm, false)
}

// checkUncontested foresees, before a boot's first write, what clearForRenewal would refuse.
func (c *Controller) checkUncontested(ctx context.Context, vm fleet.VM, newDisk bool) error {
	if err := c.checkNoRivalRuns(vm, newDisk); err != nil {
		return err
	}
	return c.checkNotQuarantined(ctx, vm)
}

// checkNoRivalRuns is for a VM that a restore has brought back from its deletion. Another VM may
// since have been given its addresses or its device.
func (c *Controller) checkNoRivalRuns(vm fleet.VM, newDisk bool) error {
	if rival, shared := c.findRival(vm, !newDisk); rival != "" {
		return errorf(connect.CodeFailedPrecondition, "%s cannot boot, because %s has its %s; a restore of the store may have brought %[1]s back after it was deleted\n  try: ferry vm delete %[1]s; or stop %[2]s first", vm.Name, rival, shared)
	}
	return nil
}

// findRival returns a VM that may be running with one of this one's addresses, or with its device, and what they share.
// Even a VM that stays stopped must not be renewed beside one, since the reflectors would announce its route.
func (c *Controller) findRival(vm fleet.VM, orDevice bool) (name, what string) {
	var own audit.Addresses
	own.Add(vm)
	shared := func(other fleet.VM) string {
		if orDevice && vm.Guest.DiskID.IsDevice() && other.Guest.DiskID == vm.Guest.DiskID {
			return "block device"
		}
		if other.VNI != vm.VNI && other.Hypervisor != fleet.Libvirt {
			return "" // which is nearly every VM, and only a domain has several NICs
		}
		if _, address := own.FindRival(other); address != "" {
			return "address " + address
		}
		return ""
	}
	for _, rival := range c.fleet.VMs(func(other fleet.VM) bool { return other.Name != vm.Name && !other.IsShutDown() && shared(other) != "" }) {
		if state := c.fleet.State(rival); state != ferryv1.Lost && state != ferryv1.Quarantined {
			return rival.Name, shared(rival)
		}
	}
	return "", ""
}

// checkRunsNowhereElse must pass before a VM is booted afresh, and before its record gets a new
// permit to run, which no host with an older one can overrule. A restored record does not show
// where its VM has been started or moved since, and a host that is declared down may only be cut off.
func (c *Controller) checkRunsNowhereElse(ctx context.Context, vm fleet.VM, fenced bool) error {
	if c.fleet.IsUnproven(vm) {
		_ = c.proveIntact(ctx) // without the proof, every host must have reported
	}
	switch other, mayRun := c.fleet.MayAlsoRun(vm); {
	case mayRun && !other.Down:
		return errorf(connect.CodeFailedPrecondition, "the store has restarted or been restored, and %s may run on a host that has not reported since, such as %s\n  try: check in `ferry host list` that every host is ready or declared down, and repeat this command", vm.Name, other.Name)
	case mayRun && !fenced:
		return errorf(connect.CodeFailedPrecondition, "the store has restarted or been restored, and %s may run on %s, which is declared down and has not reported since\n  try: confirm that every host that is declared down is powered off, and then run ferry vm start %[1]s --fenced", vm.Name, other.Name)
	}
	switch addr, err := c.fleet.FindForgottenHost(ctx, vm); {
	case err != nil && ctx.Err() == nil:
		return errorf(connect.CodeFailedPrecondition, "the store has restarted or been restored, and Ferry cannot tell whether it has forgotten a host on which %s runs: %v\n  try: check in `ferry host list` that every host is ready or declared down, and repeat this command", vm.Name, err)
	case addr != "":
		return errorf(connect.CodeFailedPrecondition, "the store has forgotten the host at %s, on which %s may run\n  try: start that host's agent; or if it is powered off, ferry host add NAME --addr %[1]s, and ferry host down NAME; then repeat this command", addr, vm.Name)
	}
	return ctx.Err() // a search that was cut short proves nothing
}
