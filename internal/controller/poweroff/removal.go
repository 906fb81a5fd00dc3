package poweroff

import (
	"context"

	"github.com/tallowmere/ferry/internal/controller/outcome"
)

// CheckMayRemove refuses a host that still has a copy of a VM, or that others still send to. Other
// hosts drop what a removed host redirects, and no check sees its copies. A host that is silent is
// past asking, and other hosts are not asked about one that is declared down.
func (c *Checker) CheckMayRemove(ctx context.Context, name string) error {
	c.Fleet.Poller.Ask(ctx, name)
	h, _ := c.Fleet.Host(name)
	if !h.Report.Answered() {
		return nil
	}
	for _, held := range h.Report.Copies {
		vm, _ := c.Fleet.VM(held.Vm)
		if blocker := copyBlocker(name, name, held, vm, c.Fleet.Incarnation()); blocker != nil {
			return outcome.Refusef("%s\n  try: %s", blocker.Reason, blocker.Cure)
		}
	}
	if h.Down {
		return nil
	}
	senders, err := c.confirmed.Check(ctx, name)
	if err == nil && len(senders.Blockers) > 0 {
		return outcome.Refusef("%s\n  try: %s", senders.Blockers[0].Reason, senders.Blockers[0].Cure)
	}
	return err
}
