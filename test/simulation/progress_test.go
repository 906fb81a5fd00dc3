package simulation

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
)

const (
	ruleProgress rule = "progress"
	ruleWatch    rule = "watch"
)

// These rules demand nothing of a hard case. They ask only that what is plainly possible
// happens, and that what is plainly impossible is said to be.
const (
	// settleTime is how long a fault may still slow the controller down.
	settleTime = 6 * time.Second

	// oldTermTimeout is how long after a restore the leader may still answer from what it knew before.
	oldTermTimeout = 2 * time.Second

	// stuckTimeout is how long an order that could plainly go on may do nothing.
	stuckTimeout = 8 * time.Second

	// ampleTime is enough to move every VM of two racks.
	ampleTime = 15 * time.Second

	// watchTimeout is how soon a hopeless schedule must be at risk.
	watchTimeout = 15 * time.Second
)

// checkJobs notices the jobs that have ended, and checks their outcomes.
func (w *world) checkJobs() {
	for _, o := range w.orders {
		if !o.live() || o.isRollout() || !w.dueForALook(o) {
			continue
		}
		response, err := peek(w, ferryv1.FerryServiceClient.GetJob, &ferryv1.GetJobRequest{Id: o.Id})
		job := response.GetJob()
		w.checkTasks(o, job)
		switch {
		case connect.CodeOf(err) == connect.CodeNotFound && o.certain:
			w.fail(ruleProgress, "%s was accepted, and has vanished", o.Id)
		case connect.CodeOf(err) == connect.CodeNotFound && w.calmFor(settleTime):
			o.ended = time.Now()
		case job.Over() && w.calmFor(0) && time.Since(w.restored) > oldTermTimeout: // or the ledger may not have its end
			o.ended = time.Now()
			w.note("%s has ended: %s", o.Id, job.Outcome)
			w.count("jobs " + job.Outcome)
			w.checkOutcome(o, job)
		case job != nil:
			w.checkWatch(o, job)
		}
	}
}

// dueForALook saves time on the schedules that are far off.
func (w *world) dueForALook(o *order) bool { return o.opened || w.dice.oneIn(4) }

func (w *world) checkOutcome(o *order, job *ferryv1.Job) {
	left := w.vmsOn(o.hosts)
	early := job.Due.AsTime().Sub(job.Ended.AsTime()) > time.Second
	switch {
	case !o.certain:
	case o.At != nil && !o.opened:
		w.fail(ruleProgress, "%s has ended %s before its window, and nobody has called it off", o.Id, job.Outcome)
	case o.At != nil && job.Outcome == ferryv1.Expired && w.clockSkew == 0 && early:
		w.fail(ruleProgress, "%s has expired before the end of its window", o.Id)
	case o.paused || !w.calmFor(time.Since(o.given)+settleTime) || w.hasLiar(o.hosts):
	case o.onlyPrepares():
	case o.ReturnTo != "" && early && w.couldGoOn(o):
		w.fail(ruleHomes, "%s has ended %s, and has left a VM away that could go home", o.Id, job.Outcome)
	case o.Drain == "":
	case job.Outcome == ferryv1.Drained && len(left) > 0 && w.allHeld(o.hosts, o.given.Add(time.Hour)) && w.creating == 0:
		w.fail(ruleOutcome, "%s says drained, and %s still runs there", o.Id, left[0].Name)
	case len(left) == 0 && slices.ContainsFunc(job.Moves, func(t *ferryv1.Task) bool { return w.hasOldDiskAnywhere(t.Vm) }):
	case job.Outcome == ferryv1.Partial && early && len(left) == 0 && !w.reshaped && w.lastMoved.Before(job.Ended.AsTime().Add(-w.likelyLeader().clockAhead)):
		w.fail(ruleOutcome, "%s says partial before its deadline, and its hosts are empty", o.Id)
	case job.Outcome != ferryv1.Drained && early && w.couldGoOn(o) && !o.Partial:
		w.fail(ruleProgress, "%s has given up with %s before its deadline, although its VMs could move", o.Id, job.Outcome)
	}
}

// checkRefusalForRoom fails if a drain that has been refused for lack of room plainly has some.
func (w *world) checkRefusalForRoom(o *order) {
	quiet := w.calmFor(time.Since(o.given)+settleTime) && w.lastChange.Before(o.given) && w.creating == 0
	if quiet && o.Drain != "" && !o.Prepare && !slices.ContainsFunc(w.orders, o.sharesWindow) && w.couldGoOn(o) {
		w.fail(ruleProgress, "%s is refused for lack of room, although its VMs would fit", o.Id)
	}
}

func (o *order) sharesWindow(other *order) bool {
	return o.At != nil && other.At != nil && other.live() && other.At.AsTime().Before(o.closes()) && o.At.AsTime().Before(other.closes())
}

// checkProgress fails if an order that could plainly go on does nothing.
func (w *world) checkProgress() {
	moving := slices.ContainsFunc(w.moves, func(m *move) bool { return m.stage != control.Prepared }) || time.Since(w.lastMoved) < time.Second
	for _, o := range w.orders {
		if moving || !o.live() || !o.certain || o.paused || o.onlyPrepares() || !w.calmFor(settleTime) || !w.inWindow(o) || !w.couldGoOn(o) {
			o.stuckSince = time.Time{}
			continue
		}
		o.stuckSince = cmp.Or(o.stuckSince, time.Now())
		switch {
		case time.Since(o.stuckSince) <= stuckTimeout:
		case w.mustWaitForLiar(o):
			w.count("waits for a liar")
			o.stuckSince = time.Time{}
		default:
			w.fail(ruleProgress, "%s has moved nothing for %v of its window, although its VMs could move", o.Id, stuckTimeout)
		}
	}
}

// mustWaitForLiar reports whether each of a drain's VMs could be running on a host that has refused
// to report ever since the store began again, and the job says so. Only controllers that have all kept
// running can rule that out: see docs/threat-model.md.
func (w *world) mustWaitForLiar(o *order) bool {
	i := slices.IndexFunc(w.hosts, func(h *host) bool { return h.lie == claimsOldStore && h.lyingSince.Before(w.restored) })
	if o.Drain == "" || i < 0 || !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.restarted }) {
		return false
	}
	response, _ := peek(w, ferryv1.FerryServiceClient.GetJob, &ferryv1.GetJobRequest{Id: o.Id})
	for _, vm := range w.vmsOn(o.hosts) {
		reason := vm.Name + " may be running on " + w.hosts[i].Name + ","
		named := slices.ContainsFunc(response.GetJob().GetMoves(), func(m *ferryv1.Task) bool { return strings.HasPrefix(m.Reason, reason) })
		if !vm.Reclaimed || !named {
			return false
		}
	}
	return true
}

// inWindow reports whether, by every clock, the order's window is open and will be for some time.
func (w *world) inWindow(o *order) bool {
	if o.At == nil {
		return time.Since(o.given)+ampleTime+w.clockSkew < o.Deadline.AsDuration()
	}
	return !slices.ContainsFunc(w.nodes, func(n *node) bool {
		return n.wallClock().Before(o.At.AsTime()) || n.wallClock().Add(ampleTime).After(o.closes())
	})
}

// couldGoOn reports whether a drain or a return has VMs to move, and plainly room for them all.
// Room that a later schedule or a preparation would like does not count as taken.
func (w *world) couldGoOn(o *order) bool {
	if o.Bandwidth > 0 || w.reshaped || w.hasLiar(o.hosts) || w.hasRival(o) {
		return false
	}
	if o.ReturnTo != "" {
		return w.couldReturn(o)
	}
	vms := slices.DeleteFunc(w.vmsOn(o.hosts), func(vm fleet.VM) bool { return w.hasOldDiskAnywhere(vm.Name) })
	free := w.freeMemory(o)
	for name := range free {
		if w.host(name).lie != honest || w.mayBeExcluded(o, name) {
			delete(free, name)
		}
	}
	// With room for every VM to be a large one, no way of packing them can fail.
	large := largeVM
	for _, vm := range vms {
		large = max(large, vm.Memory)
	}
	for _, vm := range vms {
		if vm.Group != "" || !takeRoom(free, large) {
			return false
		}
	}
	return o.Drain != "" && len(vms) > 0
}

// hasRival reports whether another order may have taken room, or VMs.
func (w *world) hasRival(o *order) bool {
	return slices.ContainsFunc(w.orders, func(other *order) bool { return other != o && other.live() && other.opened && !other.onlyPrepares() })
}

// mayBeExcluded allows for a drain's keeping what an earlier job of one of its places excluded.
func (w *world) mayBeExcluded(o *order, host string) bool {
	return slices.ContainsFunc(w.orders, func(other *order) bool {
		samePlace := slices.ContainsFunc(other.Places(), func(place string) bool { return slices.Contains(o.Places(), place) })
		return samePlace && slices.ContainsFunc(other.Exclude, func(place string) bool { return w.everIn(place, host) })
	})
}

// freeMemory is what each open host outside the order's places has left.
func (w *world) freeMemory(o *order) map[string]fleet.Bytes {
	free := map[string]fleet.Bytes{}
	for name, h := range w.store.hosts {
		if !h.Cordoned && !h.Down && !slices.Contains(o.hosts, name) {
			free[name] = h.Memory - w.recordedOn(name)
		}
	}
	return free
}

func takeRoom(free map[string]fleet.Bytes, memory fleet.Bytes) bool {
	for name, room := range fleet.InOrder(free) {
		if room >= memory {
			free[name] -= memory
			return true
		}
	}
	return false
}

// roomFromReturns is the free memory of the closed hosts that a return opens in a schedule's window.
func (w *world) roomFromReturns(o *order) (room fleet.Bytes) {
	for name, h := range w.store.hosts {
		opens := func(other *order) bool {
			return other.ReturnTo != "" && o.sharesWindow(other) && w.everIn(other.ReturnTo, name)
		}
		if h.Cordoned && slices.ContainsFunc(w.orders, opens) {
			room += max(h.Memory-w.recordedOn(name), 0)
		}
	}
	return room
}

// checkWatch fails if a schedule has long had no room for its VMs, and is not said to be at risk.
func (w *world) checkWatch(o *order, job *ferryv1.Job) {
	var lacking fleet.Bytes
	for _, vm := range w.vmsOn(o.hosts) {
		lacking += vm.Memory
	}
	for _, room := range w.freeMemory(o) {
		lacking -= max(room, 0)
	}
	lacking -= w.roomFromReturns(o)
	hopeless := o.Drain != "" && o.certain && !o.opened && !o.Partial && lacking > 0
	if !hopeless || job.AtRisk != nil || !w.calmFor(settleTime) || w.reshaped || w.hasRival(o) {
		o.hopelessSince = time.Time{}
		return
	}
	o.hopelessSince = cmp.Or(o.hopelessSince, time.Now())
	if time.Since(o.hopelessSince) > watchTimeout {
		w.fail(ruleWatch, "%s has lacked %v of room for %v, and is not at risk", o.Id, lacking, watchTimeout)
	}
}
