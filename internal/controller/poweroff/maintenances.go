package poweroff

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// KeepCheckingMaintenances finds out when a place that has been drained becomes safe to power
// off, and when it no longer is, whether or not an operator asks. It returns when the term ends.
func (c *Checker) KeepCheckingMaintenances() {
	// An earlier leader may have passed over hosts that are still behind.
	if slices.ContainsFunc(c.Fleet.Hosts(""), func(h inventory.Host) bool { return h.Cordoned }) {
		c.confirmed.Refresh(c.Ctx)
	}
	for rest := maintenanceCheckInterval; wait.For(c.Ctx, rest); {
		began := time.Now()
		if c.Fleet.Routes.SomeMayHaveCaughtUp() {
			c.confirmed.Refresh(c.Ctx)
		}
		for _, place := range c.Jobs.PlacesToCheck() {
			c.checkMaintenance(place)
		}
		for _, place := range c.Jobs.SafePlaces() {
			c.checkStillSafe(place)
			c.Jobs.NoteReopening(place, c.mayReopen(place))
		}
		rest = max(maintenanceCheckInterval, restPerCheck*time.Since(began))
	}
}

// checkMaintenance leaves out the costly questions while the place has VMs, as it may for days.
// If the check fails, it is made again after the rest.
func (c *Checker) checkMaintenance(place string) {
	if _, isChecked := c.asked.Load(place); isChecked {
		return // that check tells the maintenance too
	}
	began := time.Now()
	if copies, err := c.copiesAt(c.Ctx, place); err == nil && len(copies) > 0 {
		c.Jobs.NoteCheck(place, copies, c.mayReopen(place), began)
	} else if err == nil {
		_, _ = c.CheckNow(c.Ctx, place)
	}
}

// checkStillSafe asks no host unless its last report gives a reason to, since most are powered off.
// A host that joins the place is found by the jobs, which hold it and have the place checked again.
func (c *Checker) checkStillSafe(place string) {
	began := time.Now()
	hasCopies := func(h inventory.Host) bool {
		return h.Report.Answered() && len(h.Report.Copies)+len(h.Report.Unmanaged)+len(h.Report.OtherGuests) > 0
	}
	if !slices.ContainsFunc(c.Fleet.Hosts(place), hasCopies) {
		return
	}
	if copies, err := c.copiesAt(c.Ctx, place); err == nil && len(copies) > 0 {
		c.Jobs.NoteCheck(place, copies, c.mayReopen(place), began)
	}
}

func (c *Checker) mayReopen(place string) bool {
	reopener, err := c.FindReopener(c.Ctx, place, "")
	return reopener != nil || err != nil
}
