package jobs

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// What a drain does besides moving VMs: it finds them, closes their hosts, and
// makes sure that none is left.

// gather gives a drain a task for each VM that is in its place now, however it
// came there. A VM that was lost before the drain saw it is nobody's to move.
func (j *job) gather(s snapshot) {
	if !j.drains() {
		return
	}
	var found []string
	for name, vm := range s.VMs {
		if vm.State == ferryv1.Lost || !s.in(vm.Host, j.order.Drain) {
			continue
		}
		switch t := j.byVM[name]; {
		case t == nil:
			found = append(found, name)
		case t.over() && t.state != ferryv1.Refused && t.state != ferryv1.Aborted && t.attempt == nil && vm.State == ferryv1.Running:
			t.set(ferryv1.Queued, "") // it has been recovered there, or was moved back
			t.To, t.stuck = "", time.Time{}
		}
	}
	slices.Sort(found)
	for _, name := range found {
		j.add(s.VMs[name].Spec, s.VMs[name].Host)
	}
}

// cordon writes to the ledger that drained hosts take no VMs, and puts back the
// cordons that a restored store has lost.
func (r *Runner) cordon(s snapshot) {
	hosts := slices.DeleteFunc(slices.Concat(s.uncordoned, r.fleet.LostCordons()), func(h string) bool { return s.Unsure[h] })
	if len(hosts) > 0 {
		r.errand("cordon", func() {
			err := r.ledger.UpdateHosts(r.term, hosts, func(h *fleet.Host) { h.Cordoned = true })
			if err == nil {
				err = r.fleet.Sync(r.term)
			}
			if err != nil && wait.For(r.term, tick) {
				slog.Warn("could not cordon yet", "hosts", hosts, "error", err)
			}
		})
	}
}

// survey has a drain's place searched for VMs that the ledger does not show, again
// and again until there can be none. That goes on beside the moves.
func (r *Runner) survey(j *job) {
	if !j.drains() || j.surveyed {
		return
	}
	r.errand("survey "+j.id(), func() {
		found := r.fleet.Survey(r.term, j.order.Drain)
		if _, oneHost := r.fleet.Host(j.order.Drain); oneHost {
			found = slices.DeleteFunc(found, func(b *ferryv1.Blocker) bool { return b.Kind == ferryv1.BlockedByStranger })
		}
		err := r.fleet.Sync(r.term)
		r.update(func() { j.unaccounted, j.surveyed = found, len(found) == 0 && err == nil })
		if len(found) > 0 {
			wait.For(r.term, 5*tick)
		}
	})
}

// findHoldup says why a drain's place may not be empty and closed, although all its
// tasks are over, or returns nil.
func (j *job) findHoldup(booked []*task, s snapshot) *ferryv1.Blocker {
	place := j.order.Drain
	inside := func(host string) bool { return s.in(host, place) }
	passing := func(format string, args ...any) *ferryv1.Blocker {
		return &ferryv1.Blocker{Kind: ferryv1.BlockedByHost, Reason: fmt.Sprintf(format, args...)}
	}
	if len(j.unaccounted) > 0 {
		return j.unaccounted[0]
	}
	for host := range s.Unsure {
		if inside(host) {
			return inventory.Unheard(host)
		}
	}
	for _, t := range booked {
		if inside(t.To) && t.stuck.IsZero() {
			return passing("%s is on its way to %s", t.VM.Name, t.To)
		}
		if j.byVM[t.VM.Name] == t && t.state == ferryv1.Committed {
			return passing("%s", unsettled(t))
		}
	}
	switch {
	case !j.surveyed:
		return passing("the hosts of %s have yet to say what they run", place)
	case slices.ContainsFunc(s.uncordoned, inside):
		return passing("the store has yet to record that %s is cordoned", place)
	}
	return nil
}
