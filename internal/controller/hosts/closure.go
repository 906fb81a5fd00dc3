package hosts

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/controller/fencing"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file closes a host for as long as a fence agent may cut its power. The closure is a cordon, so
// the store itself refuses any new VM or move there, and it outlasts a leader whose fence agent runs on.
// It ends when the host is fenced, or when the cut can no longer come.

// ReopensByItself reports whether a closure is all that keeps VMs off the host.
func ReopensByItself(h fleet.Host) bool {
	_, isSealed := h.Seal()
	liftClosure(&h)
	_, staysSealed := h.Seal()
	return isSealed && !staysSealed
}

func liftClosure(h *fleet.Host) { h.SetHolds(slices.DeleteFunc(h.AllHolds(), fleet.Hold.IsClosure)) }

// cuts has, by host, what keeps its closure in place.
type cuts struct {
	sync.Mutex // held while a closure is written or lifted

	running      map[string]int
	mayLandUntil map[string]time.Time // for a fence agent that has not confirmed its cut
}

// CloseToCut returns once the store lets no VM come to the hosts. Unless it fails, call end afterwards, and
// say whether a fence agent has been left without a known outcome.
func (r *Registry) CloseToCut(hosts []inventory.Host) (end func(mayYetLand bool), err error) {
	names := inventory.Names(hosts)
	end = func(mayYetLand bool) {
		r.cuts.Lock()
		for _, name := range names {
			if r.cuts.running[name]--; mayYetLand {
				r.cuts.mayLandUntil[name] = time.Now().Add(fencing.LandsWithin)
			} else if r.cuts.mayLandUntil[name].IsZero() {
				r.cuts.mayLandUntil[name] = time.Now()
			}
		}
		r.cuts.Unlock()
		if r.Fleet.Sync(r.Ctx) == nil {
			r.liftSpentClosures()
		}
	}
	if err := r.writeClosures(r.Ctx, hosts); err != nil { // not as a change by the command, since a refusal undoes it
		end(false)
		return nil, err
	}
	return end, nil
}

func (r *Registry) writeClosures(ctx context.Context, hosts []inventory.Host) error {
	r.cuts.Lock()
	defer r.cuts.Unlock()
	r.findClosures() // so that an earlier leader's keeps its time
	for _, h := range hosts {
		r.cuts.running[h.Name]++
	}
	if err := r.recordForgottenHosts(ctx, hosts); err != nil {
		return err
	}
	now := time.Now().UTC()
	if err := r.Ledger.UpdateHosts(ctx, inventory.Names(hosts), func(h *fleet.Host) {
		h.Cordon(fleet.Hold{Place: h.Name, Owner: fleet.ClosureOwner, Reason: "the power may go at any moment", Since: now})
	}); err != nil {
		return err
	}
	return r.Fleet.Sync(ctx)
}

// findClosures names the closures that no command is using, and gives a time to those that this leader knows nothing of.
func (r *Registry) findClosures() (idle []string) {
	deadlines := map[string]time.Time{}
	for _, h := range r.Fleet.HostsWhere(func(h *inventory.Host) bool { return slices.ContainsFunc(h.Holds, fleet.Hold.IsClosure) }) {
		deadline, known := r.cuts.mayLandUntil[h.Name]
		if r.cuts.running[h.Name] == 0 {
			if idle = append(idle, h.Name); !known {
				deadline = time.Now().Add(fencing.LandsWithin)
			}
		}
		if !deadline.IsZero() {
			deadlines[h.Name] = deadline
		}
	}
	r.cuts.mayLandUntil = deadlines
	return idle
}

func (r *Registry) liftSpentClosures() {
	r.cuts.Lock()
	defer r.cuts.Unlock()
	spent := slices.DeleteFunc(r.findClosures(), func(name string) bool { return time.Now().Before(r.cuts.mayLandUntil[name]) })
	if len(spent) == 0 {
		return
	}
	err := r.Ledger.UpdateHosts(r.Ctx, spent, liftClosure)
	if err == nil {
		err = r.Fleet.Sync(r.Ctx)
	}
	if err != nil && r.Ctx.Err() == nil {
		slog.Warn("cannot reopen hosts that were closed for a fence, and will try again", "hosts", spent, "error", err)
	}
}

// KeepLiftingClosures reopens the hosts that an unfinished fence has left closed. It returns when the term ends.
func (r *Registry) KeepLiftingClosures() {
	for wait.For(r.Ctx, liftClosuresInterval) {
		r.liftSpentClosures()
	}
}
