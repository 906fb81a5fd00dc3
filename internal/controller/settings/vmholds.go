package settings

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// No host is told of a hold, since a VM moves only with the leader's permit and grant.

const maxHoldReasonBytes = 200

// HoldVMs makes or lifts holds. Once it has returned, no job pauses or shuts down a VM that is held.
func (e *Editor) HoldVMs(ctx context.Context, req *ferryv1.HoldVMsRequest) (*ferryv1.HoldVMsResponse, error) {
	now := time.Now()
	if err := checkHoldRequest(req, now); err != nil {
		return nil, err
	}
	named, err := e.Fleet.Lookup.Held(req.Names, req.Tenant, req.Lift)
	if err != nil {
		return nil, err
	}
	vms := e.Fleet.VMs(func(vm fleet.VM) bool { return covers(named, &vm.Spec) })

	var changed []fleet.VMHold
	if req.Lift {
		changed = slices.DeleteFunc(e.lastingHolds(now), func(h fleet.VMHold) bool { return !named[h.Held] })
	}
	owner := daemon.Caller(ctx).Name
	for _, held := range sortedHeld(named) {
		if !req.Lift {
			changed = append(changed, fleet.VMHold{Held: held, Until: req.Until.AsTime(), Reason: req.Reason, Owner: owner})
		}
	}
	isChanged := func(h fleet.VMHold) bool { return named[h.Held] && (req.Lift || h.Owner == owner) }
	err = e.Backup.EditVMHolds(e.Detach(ctx), func(holds []fleet.VMHold) ([]fleet.VMHold, error) {
		if holds = slices.DeleteFunc(holds, func(h fleet.VMHold) bool { return isChanged(h) || !h.LastsAt(now) }); req.Lift {
			return holds, nil
		}
		return append(holds, changed...), nil
	})
	switch {
	case ledger.Hopeless(err):
		return nil, outcome.Errorf(connect.CodeResourceExhausted, "all holds together may take %v; hold groups or tenants in place of single VMs", fleet.Bytes(ledger.MaxDocumentBytes))
	case errors.Is(err, ledger.ErrUnavailable):
		e.Resign() // the write may still land, and the next term reads it
		return nil, err
	case err == nil && !req.Lift:
		err = e.awaitStillness(ctx, vms)
	}
	if err != nil {
		return nil, err
	}

	covering := map[fleet.Held]bool{}
	for _, vm := range vms {
		for _, held := range vm.HeldAs() {
			covering[held] = true
		}
	}
	others := slices.DeleteFunc(e.lastingHolds(now), func(h fleet.VMHold) bool { return isChanged(h) || !covering[h.Held] })
	return &ferryv1.HoldVMsResponse{Holds: e.describeHolds(changed), Others: e.describeHolds(others)}, nil
}

func checkHoldRequest(req *ferryv1.HoldVMsRequest, now time.Time) error {
	var mistake string
	switch {
	case (len(req.Names) == 0) == (req.Tenant == ""):
		mistake = "name either VMs and groups, or a tenant"
	case req.Lift && (req.Until != nil || req.Reason != ""):
		mistake = "a hold is lifted at once, so leave out its time and its reason"
	case req.Lift:
	case !req.Until.IsValid():
		mistake = "say when the hold ends, with --until"
	case !req.Until.AsTime().After(now):
		mistake = "the hold would end in the past, by the controller's clock; to end a hold, use --lift"
	case strings.TrimSpace(req.Reason) == "":
		mistake = "say why the VMs are held, with --reason; whoever drains them will read that"
	case len(req.Reason) > maxHoldReasonBytes || strings.ContainsFunc(req.Reason, unicode.IsControl):
		return outcome.Errorf(connect.CodeInvalidArgument, "the reason must be one line of at most %d bytes", maxHoldReasonBytes)
	}
	if mistake != "" {
		return outcome.Errorf(connect.CodeInvalidArgument, "%s", mistake)
	}
	return nil
}

func covers(named map[fleet.Held]bool, vm *fleet.Spec) bool {
	as := vm.HeldAs()
	return slices.ContainsFunc(as[:], func(held fleet.Held) bool { return named[held] })
}

func sortedHeld(named map[fleet.Held]bool) []fleet.Held {
	return slices.SortedFunc(maps.Keys(named), func(a, b fleet.Held) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind)) })
}

// awaitStillness fails if it is too late to keep one of the VMs still, whose records are from before their hold.
func (e *Editor) awaitStillness(ctx context.Context, vms []fleet.VM) error {
	isHeld := map[string]bool{}
	for _, vm := range vms {
		isHeld[vm.Name] = true
	}
	if err := e.Jobs.AwaitHeldMoves(ctx, func(vm string) bool { return isHeld[vm] }); err != nil {
		return err
	}
	for _, before := range vms {
		if e.Fleet.Work.IsRestarting(before.Name) {
			return outcome.Failf("the hold is made, but a drain had already begun to restart %s, and may go on; see `ferry events %[1]s`", before.Name)
		}
		if vm, _ := e.Fleet.VM(before.Name); before.Move.UnderWay() && vm.Host == before.Move.To {
			return outcome.Failf("the hold is made, but the move of %s to %s could no longer be stopped", vm.Name, vm.Host)
		}
	}
	return nil
}

// ListVMHolds lists the holds that have not ended.
func (e *Editor) ListVMHolds(context.Context, *ferryv1.ListVMHoldsRequest) (*ferryv1.ListVMHoldsResponse, error) {
	return &ferryv1.ListVMHoldsResponse{Holds: e.describeHolds(e.lastingHolds(time.Now()))}, nil
}

func (e *Editor) lastingHolds(now time.Time) []fleet.VMHold {
	holds := slices.DeleteFunc(slices.Clone(e.Fleet.VMHolds()), func(h fleet.VMHold) bool { return !h.LastsAt(now) })
	slices.SortStableFunc(holds, func(a, b fleet.VMHold) int { return a.Until.Compare(b.Until) })
	return holds
}

func (e *Editor) describeHolds(holds []fleet.VMHold) (described []*ferryv1.VMHold) {
	if len(holds) == 0 {
		return nil
	}
	counts := map[fleet.Held]int32{}
	for _, h := range holds {
		counts[h.Held] = 0
	}
	for vm := range e.Fleet.All() {
		for _, held := range vm.HeldAs() {
			if n, wanted := counts[held]; wanted {
				counts[held] = n + 1
			}
		}
	}
	for _, h := range holds {
		described = append(described, &ferryv1.VMHold{
			Kind: string(h.Kind), Name: h.Name, Until: timestamppb.New(h.Until), Reason: h.Reason, Owner: h.Owner, Vms: counts[h.Held],
		})
	}
	return described
}
