// Package proof decides whether the ledger may be relied on after the store has begun a new
// incarnation.
//
// The store may have lost records, so a missing record proves nothing. Any command that could cause
// a second copy of a VM, or give two VMs one address or device, therefore needs evidence about
// every host that could be running a forgotten VM. Either the host has reported, or an operator has
// fenced it, or the store has been shown to be intact.
package proof

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/controller/fencing"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Prover gathers evidence about the ledger's completeness during one term. It is safe for
// concurrent use.
type Prover struct {
	*leader.Term

	// FindLiveKernel returns one of the hosts whose kernel answers, and who has heard it, if anybody has.
	FindLiveKernel func(context.Context, []inventory.Host) (alive inventory.Host, witness string, err error)

	// FenceAgent reads hosts' power switches. It is nil if the operator has named none.
	FenceAgent fencing.Switches

	savingVouched  sync.Mutex
	provenSilences silences
}

// CheckLedgerIsWhole fails if the store may have forgotten a VM. Call it before taking a name, an
// address or a device to be free because no record has it. subject is what the caller is about to
// give out. The check waits a little for hosts that are about to report.
func (p *Prover) CheckLedgerIsWhole(ctx context.Context, subject string) error {
	return awaitReports(ctx, func() (bool, error) { return p.FindGapInLedger(ctx, subject) })
}

// awaitReports repeats a check for a little while, if its failure may pass without an operator.
func awaitReports(ctx context.Context, check func() (mayPass bool, err error)) error {
	for until := time.Now().Add(leader.ReportsTimeout); ; {
		mayPass, err := check()
		if !mayPass || err == nil || time.Now().After(until) || !wait.For(ctx, leader.ReportsInterval) {
			return cmp.Or(ctx.Err(), err)
		}
	}
}

// FindGapInLedger is one try of CheckLedgerIsWhole. mayPass reports whether a failure may clear
// without an operator.
func (p *Prover) FindGapInLedger(ctx context.Context, subject string) (mayPass bool, err error) {
	current, err := p.AdvanceRecovery(ctx)
	if err == nil && !current.Recovering() && !current.Searched { // any host may have a newer list
		p.Fleet.Poller.AskUnasked(ctx)
		current, err = p.AdvanceRecovery(ctx)
	}
	if err != nil {
		return false, err
	}
	if current.Recovering() {
		return p.blameUnvouched(subject)
	}
	if current.Searched {
		return false, nil
	}
	if unread := p.Checkpoints.UnreadLists(current); len(unread) > 0 {
		return true, outcome.Refusef("%s may know of a forgotten host on which a VM has %s, and has not shown its list of hosts\n  try: repeat this command in a few seconds; if that does not help, run `ferry doctor` on %[1]s, or stop its agent", unread[0].Name, subject)
	}
	if unheard := p.Checkpoints.UnheardHeralds(); len(unheard) > 0 {
		if unvouched := p.Fleet.History.Unvouched(); len(unvouched) > 0 && !p.Fleet.Vouching.IsIntact() {
			return !unvouched[0].Down, outcome.Refusef("the store has begun again, and most of the hosts that would know if it had forgotten a VM that has %s do not answer: %s\n  try: start their agents; or confirm that each host which has not reported, such as %s, is powered off, and run ferry host down %[3]s --fenced; then repeat this command", subject, strings.Join(unheard, ", "), unvouched[0].Name)
		}
	}
	switch addr, searched, err := p.Fleet.History.FindForgottenVM(ctx); {
	case err != nil:
		return true, outcome.Refusef("Ferry cannot tell whether the store has forgotten a VM that has %s: %v\n  try: check in `ferry host list` that every host is ready or declared down, and repeat this command", subject, err)
	case addr != "":
		return true, outcome.Refusef("routes lead to VMs at %s that the store has forgotten, and one of them may have %s\n  try: start that host's agent; or if it is powered off, ferry host down NAME --fenced, or ferry host add NAME --addr %[1]s if `ferry host list` lacks it; then repeat this command", addr, subject)
	case searched:
		_, err = p.Backup.Update(ctx, func(next *recovery.State) { next.Searched = true })
		return false, err
	}
	return false, nil
}

// CheckGroupsAreWhole fails if a name may stand for a group of which the store has forgotten a VM.
// Call it before a command acts on a whole group.
func (p *Prover) CheckGroupsAreWhole(ctx context.Context, names []string) error {
	for _, name := range names {
		if _, isVM := p.Fleet.VM(name); !isVM {
			return p.awaitRecovery(ctx, "the name or the group "+name)
		}
	}
	return nil
}

// CheckSettingsAreLatest fails if a VM's host may have later settings than the VM's record. Call it
// before changing settings. A change to a restored record would otherwise sign the backup's other
// settings as the latest.
func (p *Prover) CheckSettingsAreLatest(ctx context.Context, vms []fleet.VM) error {
	for _, vm := range vms {
		if vm.Incarnation != p.Fleet.Incarnation() {
			return p.awaitRecovery(ctx, "later settings than the record of "+vm.Name)
		}
	}
	return nil
}

// CheckHostIsLatest fails if a host or a controller may yet put back a record that gives the VM to
// another host. Call it before trusting what the recorded host has of a domain.
func (p *Prover) CheckHostIsLatest(ctx context.Context, vm fleet.VM) error {
	if vm.Incarnation == p.Fleet.Incarnation() {
		return nil
	}
	return p.CheckNothingIsForgotten(ctx, "a later host than the record of "+vm.Name)
}

// CheckNothingIsForgotten is awaitRecovery, but waits for no host after a restart that has lost nothing.
func (p *Prover) CheckNothingIsForgotten(ctx context.Context, subject string) error {
	if p.Fleet.History.Recovery().Recovering() && p.proveIntact(ctx) == nil && p.Fleet.Vouching.IsIntact() {
		return nil
	}
	return p.awaitRecovery(ctx, subject)
}

// awaitRecovery returns once the store is not recovering, and the inventory shows what was put back.
func (p *Prover) awaitRecovery(ctx context.Context, subject string) error {
	if current, err := p.AdvanceRecovery(ctx); err != nil || !current.Recovering() {
		return err
	}
	if err := p.CheckLedgerIsWhole(ctx, subject); err != nil {
		return err
	}
	return p.Fleet.Sync(ctx)
}

// CheckAllToMoveAreKnown is CheckGroupsAreWhole for a move, which its client orders again after a
// wipe. It passes as soon as the records that it needs are back, whatever other hosts are silent.
func (p *Prover) CheckAllToMoveAreKnown(ctx context.Context, names []string) error {
	return awaitReports(ctx, func() (bool, error) {
		unsure := slices.IndexFunc(names, func(name string) bool {
			_, isVM := p.Fleet.VM(name)
			return !isVM && !p.Fleet.History.HasAllOfGroup(name)
		})
		if unsure < 0 {
			return false, nil
		}
		if current, err := p.AdvanceRecovery(ctx); err != nil || !current.Recovering() {
			return false, err
		}
		return p.blameUnvouched("the name or the group " + names[unsure])
	})
}

func (p *Prover) blameUnvouched(subject string) (mayPass bool, err error) {
	hosts := p.Fleet.History.Unvouched()
	if len(hosts) == 0 {
		return true, outcome.Refusef("the store may have forgotten a VM that has %s, and the hosts are still reporting\n  try: repeat this command in a few seconds", subject)
	}
	h, others := hosts[0], ""
	if len(hosts) > 1 {
		others = fmt.Sprintf(", like %d more", len(hosts)-1)
	}
	cure := "start the agent of " + h.Name
	if h.Report.Answered() {
		cure = fmt.Sprintf("run ferry audit, since %s answers, and may hold a copy that the ledger refuses", h.Name)
	}
	return !h.Down, outcome.Refusef("the store has been wiped or restored, and may have forgotten a VM that has %s: %s has not reported since%s\n  try: %s; or confirm that it is powered off, and run ferry host down %[2]s --fenced; then repeat this command", subject, h.Name, others, cure)
}

func (p *Prover) IsUnvouched(host string) bool {
	return slices.ContainsFunc(p.Fleet.History.Unvouched(), func(h inventory.Host) bool { return h.Name == host })
}

// CheckRunsNowhereElse fails if the VM may be running on a host that its record does not name. A
// restored record does not show where its VM has been started or moved since, and a host that is
// declared down may only be cut off.
//
// Call it before booting a VM afresh, and before giving its record a new permit to run, which no
// host with an older permit can overrule.
func (p *Prover) CheckRunsNowhereElse(ctx context.Context, vm fleet.VM, fenced bool) error {
	if p.Fleet.Vouching.IsUnproven(vm) {
		_ = p.proveIntact(ctx) // without the proof, every host must have reported
	}
	switch other, mayRun := p.Fleet.Vouching.MayAlsoRun(vm); {
	case mayRun && !other.Down:
		return outcome.Refusef("the store has restarted or been restored, and %s may run on a host that has not reported since, such as %s\n  try: check in `ferry host list` that every host is ready or declared down, and repeat this command", vm.Name, other.Name)
	case mayRun && !fenced:
		return outcome.Refusef("the store has restarted or been restored, and %s may run on %s, which is declared down and has not reported since\n  try: confirm that every host that is declared down is powered off, and then run ferry vm start %[1]s --fenced", vm.Name, other.Name)
	}
	switch addr, err := p.Fleet.Vouching.FindForgottenHost(ctx, vm); {
	case err != nil && ctx.Err() == nil:
		return outcome.Refusef("the store has restarted or been restored, and Ferry cannot tell whether it has forgotten a host on which %s runs: %v\n  try: check in `ferry host list` that every host is ready or declared down, and repeat this command", vm.Name, err)
	case addr != "":
		if known := p.Fleet.HostsWhere(func(h *inventory.Host) bool { return h.Addr.String() == addr }); len(known) > 0 {
			return outcome.Refusef("the store has been restored, and routes lead to VMs at %s, where %s has not answered since, so %s may run there\n  try: start that agent; or confirm that the host is powered off, and run ferry host down %[2]s --fenced; then repeat this command", addr, known[0].Name, vm.Name)
		}
		return outcome.Refusef("the store has forgotten the host at %s, on which %s may run\n  try: start that host's agent; or if it is powered off, ferry host add NAME --addr %[1]s, and ferry host down NAME; then repeat this command", addr, vm.Name)
	}
	return ctx.Err() // a search that was cut short proves nothing
}

// CheckNamesAreKnownOrFree fails if a name has no record, and may belong to a VM that the store has forgotten.
func (p *Prover) CheckNamesAreKnownOrFree(ctx context.Context, names []string) error {
	for _, name := range names {
		if _, known := p.Fleet.VM(name); !known {
			return p.CheckLedgerIsWhole(ctx, "the name or the addresses of "+name)
		}
	}
	return nil
}
