package controller

import (
	"context"
	"log/slog"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/census"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// The store and the controllers can go back together, to before a permit. So the heralds get a new
// edition before any move's permit is used, and before any serial that has not been reserved.

// A newPermit waits for its edition.
type newPermit struct {
	vm     string
	permit fleet.Permit
	told   chan error
}

// permitToRun issues a permit that outranks any which the store has forgotten, whatever the clock says.
func (c *Controller) permitToRun(ctx context.Context, vm fleet.VM) (fleet.Permit, error) {
	permit := c.authority.PermitToRun(c.fleet.AboveForgottenPermits(vm))
	return permit, c.heraldPermit(ctx, vm.Name, permit)
}

// heraldPermit must return before the permit goes to the ledger or to a host. ctx must end with the term.
func (c *Controller) heraldPermit(ctx context.Context, vm string, permit fleet.Permit) error {
	if permit.To == "" && permit.Serial <= c.heraldedSerial.Load() {
		return nil
	}
	request := newPermit{vm, permit, make(chan error, 1)}
	select {
	case c.newPermits <- request:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-request.told:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// keepHeraldingPermits gives one edition to all the permits that are waiting. It returns when the term ends.
func (c *Controller) keepHeraldingPermits(ctx context.Context) {
	defer c.heraldedSerial.Store(0)
	for {
		var waiting []newPermit
		select {
		case first := <-c.newPermits:
			waiting = append(waiting, first)
		case <-ctx.Done():
			return
		}
		for more := true; more; {
			select {
			case next := <-c.newPermits:
				waiting = append(waiting, next)
			default:
				more = false
			}
		}
		err := c.heraldPermits(ctx, waiting)
		for _, p := range waiting {
			p.told <- err
		}
	}
}

// hearHeraldsOnce must come before a new edition, which would hide a lost one.
func (c *Controller) hearHeraldsOnce(ctx context.Context) (err error) {
	if !c.fleet.HeraldsAreHeard() {
		c.askHeraldsNotYetAsked(ctx)
		_, err = c.readHostLists(ctx)
	}
	return err
}

func (c *Controller) heraldPermits(ctx context.Context, permits []newPermit) error {
	if err := c.hearHeraldsOnce(ctx); err != nil {
		return err
	}
	current, err := c.census.Update(ctx, func(next *census.Census) {
		next.NoteMoves(c.fleet.VM)
		for _, p := range permits {
			next.NotePermit(p.vm, p.permit)
		}
		next.BeginEdition()
	})
	if err == nil {
		err = c.shareHostListNow(ctx)
	}
	if err == nil {
		c.heraldedSerial.Store(current.Reserved)
	}
	return err
}

// hearHeralds finds out whether the heralds know of more than the census. Until then, a store that has
// begun again does not pass for restarted. It returns when the term ends.
func (c *Controller) hearHeralds(ctx context.Context) {
	for ok := true; ok; ok = wait.For(ctx, reportsInterval) {
		if c.fleet.HeraldsAreHeard() {
			continue
		}
		few := hostNames(heralds(c.fleet.Hosts("")))
		c.askHeraldsNotYetAsked(ctx)
		current, err := c.readHostLists(ctx)
		unread := slices.ContainsFunc(c.hostsWithNewerLists(current), func(h inventory.Host) bool { return slices.Contains(few, h.Name) })
		if err == nil && !unread && len(c.unheardHeralds()) == 0 {
			_, err = c.census.Update(ctx, func(next *census.Census) { next.Heard = next.Heard || next.Incarnation == current.Incarnation })
		} else {
			wait.For(ctx, completeCensusInterval)
		}
		if err != nil {
			slog.Debug("cannot compare the census with the heralds' lists", "error", err)
		}
	}
}
