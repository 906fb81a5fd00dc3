package controller

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file tells tenants what is going to be done to their VMs, and what has been.

// ListMoves says what each move has cost its VM. A tenant with neither VMs nor moves is taken for a typing mistake.
func (t *term) ListMoves(ctx context.Context, req *ferryv1.ListMovesRequest) (*ferryv1.ListMovesResponse, error) {
	vms, err := t.vmsInHistory(req.Vm)
	if err != nil {
		return nil, err
	}
	list, err := t.history.List(ctx, req, vms...)
	if err != nil || len(list.Moves) > 0 || req.Tenant == "" || t.Fleet.Lookup.HasTenant(req.Tenant) {
		return list, err
	}
	if ever, err := t.history.List(ctx, &ferryv1.ListMovesRequest{Tenant: req.Tenant, PageSize: 1}); ever.GetTotal() == 0 {
		return nil, cmp.Or(err, inventory.NoSuchTenant(req.Tenant))
	}
	return list, nil
}

// vmsInHistory names the VMs that an operator means. A name that nothing has may be that of a deleted VM.
func (t *term) vmsInHistory(typed string) (names []string, err error) {
	if typed == "" {
		return nil, nil
	}
	vms, err := t.Fleet.Lookup.VMsNamed([]string{typed})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return []string{strings.TrimPrefix(typed, "vm/")}, nil
	}
	for _, vm := range vms {
		names = append(names, vm.Name)
	}
	return names, err
}

// keepTellingOfSchedules returns when the term ends.
func (t *term) keepTellingOfSchedules() {
	for rest := scheduleNoticeInterval; wait.For(t.Ctx, rest); {
		began := time.Now()
		t.tellOfSchedules()
		rest = max(scheduleNoticeInterval, restPerScheduleNotice*time.Since(began))
	}
}

// tellOfSchedules gives a notice to each VM that a schedule has come to concern, or no longer does.
func (t *term) tellOfSchedules() {
	t.telling.Lock()
	defer t.telling.Unlock()
	schedules := t.Jobs.Schedules()
	for _, r := range t.Rollouts() {
		if r.Order.At == nil && len(r.Order.Windows) == 0 {
			continue
		}
		begun := slices.ContainsFunc(r.Racks, func(rack *ferryv1.RolloutRack) bool { return rack.Began != nil })
		if r.Over() && !begun {
			continue
		}
		schedules = append(schedules, events.Schedule{
			ID: r.Order.Id, Author: r.User, Reason: r.Order.Reason, Opens: cmp.Or(r.Order.At, r.Started).AsTime(), Closes: r.Due.AsTime(),
			Begun: begun, Ended: r.Over(), Tenants: func() map[string]string { return t.Fleet.TenantsOfRunning(t.hostsLeftBy(r)) },
		})
	}
	t.Events.NoteSchedules(schedules)
}

// hostsLeftBy names the hosts that a rollout has yet to empty, or has ended without.
func (t *term) hostsLeftBy(r *ferryv1.Rollout) (hosts []string) {
	for _, rack := range r.Racks {
		if rack.Stage == ferryv1.RackWaiting || rack.Stage == ferryv1.RackDraining || r.Over() && rack.Stage != ferryv1.RackDone {
			hosts = append(hosts, inventory.Names(t.Fleet.Hosts(rack.Name))...)
		}
	}
	return hosts
}
