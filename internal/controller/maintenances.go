package controller

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// ListMaintenances lists the maintenances that have not ended, oldest first.
func (c *Controller) ListMaintenances(context.Context, *ferryv1.ListMaintenancesRequest) (*ferryv1.ListMaintenancesResponse, error) {
	t, err := c.leading()
	if err != nil {
		return nil, err
	}
	return &ferryv1.ListMaintenancesResponse{Maintenances: t.jobs.Maintenances(), SomeMayBeLost: c.fleet.StoreHasEverForgotten()}, nil
}

// Undrain ends the maintenances that hold a place.
func (c *Controller) Undrain(ctx context.Context, req *ferryv1.UndrainRequest) (*ferryv1.UndrainResponse, error) {
	ctx, t, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	if req.Place == "" {
		return nil, errorf(connect.CodeInvalidArgument, "name the host or rack to undrain")
	}
	hosts, err := c.fleet.HostsOf(req.Place)
	if err != nil && !slices.ContainsFunc(t.jobs.Maintenances(), func(m *ferryv1.Maintenance) bool { return m.Place == req.Place }) {
		return nil, err // a maintenance can still be ended after its hosts have been removed
	}
	names := inventory.Names(hosts)
	lifted, err := t.jobs.Undrain(ctx, req.Place, names)
	if err != nil {
		return nil, err
	}
	described, err := c.describeChangedHosts(ctx, t, names, false)
	return &ferryv1.UndrainResponse{Hosts: described, Lifted: lifted}, err
}

// keepCheckingMaintenances finds out when a place that has been drained becomes safe to power
// off, and when it no longer is, whether or not an operator asks. It returns when the term ends.
func (c *Controller) keepCheckingMaintenances(t *term) {
	// An earlier leader may have passed over hosts that are still behind.
	if slices.ContainsFunc(c.fleet.Hosts(""), func(h inventory.Host) bool { return h.Cordoned }) {
		c.confirmed.Refresh(t.ctx)
	}
	for rest := maintenanceCheckInterval; wait.For(t.ctx, rest); {
		began := time.Now()
		if c.fleet.SomeMayHaveCaughtUp() {
			c.confirmed.Refresh(t.ctx)
		}
		for _, place := range t.jobs.PlacesToCheck() {
			c.checkMaintenance(t, place)
		}
		for _, place := range t.jobs.SafePlaces() {
			c.checkStillSafe(t, place)
		}
		rest = max(maintenanceCheckInterval, restPerCheck*time.Since(began))
	}
}

// checkMaintenance leaves out the costly questions while the place has VMs, as it may for days.
// If the check fails, it is made again after the rest.
func (c *Controller) checkMaintenance(t *term, place string) {
	began := time.Now()
	if copies, err := c.copiesAt(t.ctx, place); err == nil && len(copies) > 0 {
		t.jobs.NoteCheck(place, copies, began)
	} else if err == nil {
		_, _ = c.checkPowerOff(t.ctx, t, place)
	}
}

// checkStillSafe asks no host unless its last report gives a reason to, since most are powered off.
// A host that joins the place is found by the jobs, which hold it and have the place checked again.
func (c *Controller) checkStillSafe(t *term, place string) {
	began := time.Now()
	hasCopies := func(h inventory.Host) bool {
		return h.Report.Answered() && len(h.Report.Copies)+len(h.Report.Unmanaged) > 0
	}
	if !slices.ContainsFunc(c.fleet.Hosts(place), hasCopies) {
		return
	}
	if copies, err := c.copiesAt(t.ctx, place); err == nil && len(copies) > 0 {
		t.jobs.NoteCheck(place, copies, began)
	}
}
