package simulation

import (
	"cmp"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

const (
	ruleHolds rule = "holds"
	ruleSafe  rule = "safe"
)

// A lift is an operator's command to end the cordons or the maintenances of a place.
type lift struct {
	place  string
	cordon bool
}

// A heldHost is one hold on one host.
type heldHost struct {
	host        string
	maintenance string
	place       string
	owner       string
}

func heldHostOf(host string, hold fleet.Hold) heldHost {
	return heldHost{host, hold.Maintenance, hold.Place, hold.Owner}
}

type holdBook struct {
	heldSince    map[heldHost]time.Time
	firstHeld    map[heldHost]time.Time // is like heldSince, but outlasts a restore, after which a controller may put a hold back
	outOfService map[string]time.Time   // since when one maintenance or another has held each host
	lifted       map[lift]time.Time     // when each was last given, unless it was refused

	// saidSafe has the answer that said so, for each host that must stay empty.
	saidSafe map[string]string

	racks map[string][]string // all that each host has been in
}

func newHoldBook() holdBook {
	return holdBook{outOfService: map[string]time.Time{}, heldSince: map[heldHost]time.Time{}, firstHeld: map[heldHost]time.Time{}, lifted: map[lift]time.Time{}, saidSafe: map[string]string{}, racks: map[string][]string{}}
}

func (w *world) hostsIn(place string) (names []string) {
	for name, h := range fleet.InOrder(w.store.hosts) {
		if fleet.Lists(place, name) || h.Rack == place {
			names = append(names, name)
		}
	}
	return names
}

// hostsMeantBy adds the hosts that were in a rack when it was closed, wherever they say that they are now.
func (w *world) hostsMeantBy(place string) []string {
	names := w.hostsIn(place)
	for held := range w.heldSince {
		if held.place == place && !slices.Contains(names, held.host) {
			names = append(names, held.host)
		}
	}
	slices.Sort(names)
	return names
}

func (w *world) everIn(place, host string) bool {
	return place == host || slices.Contains(w.racks[host], place)
}

// allHeld reports whether each of the hosts is held now, by a maintenance that first held it before some time.
func (w *world) allHeld(hosts []string, before time.Time) bool {
	held := map[string]bool{}
	for hold, since := range w.heldSince {
		held[hold.host] = held[hold.host] || hold.maintenance != "" && cmp.Or(w.firstHeld[hold], since).Before(before)
	}
	return !slices.ContainsFunc(hosts, func(host string) bool { return !held[host] })
}

// lifting gives a command that may lift holds.
func (w *world) lifting(l lift, give func() reply) {
	before := w.lifted[l]
	w.lifted[l] = time.Now().Add(time.Hour)
	r := give()
	w.lifted[l] = time.Now()
	if r.refused() {
		w.lifted[l] = before
		return
	}
	w.noteOpenWindows()
	for _, o := range w.orders {
		// An undrain ends the maintenance that holds the place, and leaves next week's.
		if !l.cordon && slices.Contains(o.Places(), l.place) && (o.ReturnTo != "" || o.opened || o.putOff) {
			o.certain = false
		}
	}
}

// checkHostRecord fails if a hold has gone that no operator has ended.
func (w *world) checkHostRecord(old, next fleet.Host) {
	if !slices.Contains(w.racks[next.Name], next.Rack) {
		w.racks[next.Name] = append(w.racks[next.Name], next.Rack)
	}
	for _, hold := range old.Holds {
		if slices.ContainsFunc(next.Holds, hold.Same) {
			continue
		}
		held := heldHostOf(old.Name, hold)
		w.note("%s is no longer held by %v", old.Name, hold)
		if !w.mayLift(held) && !w.rolloutMayLift(held) && !w.fenceMayLift(old.Name, hold) {
			w.fail(ruleHolds, "%s is no longer held by %v, which no operator has ended", old.Name, hold)
		}
		delete(w.heldSince, held)
		delete(w.firstHeld, held)
	}
	goesOn := func(hold fleet.Hold) bool { return !hold.IsCordon() && slices.ContainsFunc(old.Holds, hold.Same) }
	switch {
	case slices.ContainsFunc(next.Holds, goesOn):
	case slices.ContainsFunc(next.Holds, func(hold fleet.Hold) bool { return !hold.IsCordon() }):
		w.outOfService[next.Name] = time.Now()
	default:
		delete(w.outOfService, next.Name)
	}
	for _, hold := range next.Holds {
		if held := heldHostOf(next.Name, hold); w.heldSince[held].IsZero() {
			w.note("%s is held by %v", next.Name, hold)
			w.heldSince[held] = time.Now()
			w.firstHeld[held] = cmp.Or(w.firstHeld[held], time.Now())
			w.excuseReturnsTo(next.Name)
		}
	}
	if len(next.Holds) > 0 && !next.Cordoned {
		w.fail(ruleHolds, "%s is open, although %v holds it", next.Name, next.Holds[0])
	}
	if !next.Cordoned {
		delete(w.saidSafe, next.Name)
	}
}

// holdDelay is how long after an operator has ended a maintenance its hold may still be written, and then lifted.
const holdDelay = 5 * time.Second

func (w *world) mayLift(held heldHost) bool {
	since := w.heldSince[held].Add(-holdDelay)
	if since.Before(w.restored) {
		since = time.Time{} // the ledger may have forgotten the lifting, and not the maintenance's end
	}
	cordon := held.maintenance == ""
	if w.lifted[lift{held.place, cordon}].After(since) || cordon && w.lifted[lift{held.host, cordon}].After(since) {
		return true
	}
	w.noteOpenWindows()
	return !cordon && slices.ContainsFunc(w.orders, func(o *order) bool {
		return o.ReturnTo == held.place && !o.onlyPrepares() && !o.denied && o.opened && !o.withheld && (o.live() || o.ended.After(since))
	})
}

// restoreHolds goes by the restored records. Ferry promises no more than they hold.
func (w *world) restoreHolds() {
	clear(w.heldSince)
	clear(w.outOfService)
	for _, h := range w.hosts {
		record := w.store.hosts[h.Name]
		for _, hold := range record.Holds {
			w.heldSince[heldHostOf(h.Name, hold)] = time.Now()
		}
		if !record.Cordoned {
			delete(w.saidSafe, h.Name)
		}
	}
}

func (w *world) checkClosed(hosts []string, by string) {
	for _, name := range hosts {
		if !w.store.hosts[name].Cordoned {
			w.fail(ruleHolds, "%s is open, in spite of %s", name, by)
		}
	}
}

// checkMaintenances holds `ferry status` to the truth.
func (w *world) checkMaintenances() {
	list, _ := peek(w, ferryv1.FerryServiceClient.ListMaintenances, &ferryv1.ListMaintenancesRequest{})
	for _, m := range list.GetMaintenances() {
		if slices.ContainsFunc(w.orders, func(o *order) bool { return o.owns(m.Job) && !o.denied }) != (m.Job != "") {
			w.fail(ruleDryRun, "the maintenance %s has the job %s, which was refused", m.Name, m.Job)
		}
		if m.Stage == "safe" && time.Since(w.restored) > oldTermTimeout {
			w.checkSafe("the maintenance "+m.Name, m.Hosts, false)
		}
		if m.Stage == "safe" && w.calmFor(settleTime) {
			w.checkSafe("the maintenance "+m.Name, w.hostsIn(m.Place), false)
		}
	}
}

// checkSafe checks an answer that hosts are safe to power off, and holds the controller to it from now on.
// A fresh answer speaks for the endpoints' routes too.
func (w *world) checkSafe(answer string, hosts []string, fresh bool) {
	for _, name := range hosts {
		if w.host(name).lie != honest {
			continue
		}
		for vm, c := range fleet.InOrder(w.host(name).copies) {
			if c.gate == fleet.Running || c.gate == fleet.Released && !c.move.staged.claimed {
				w.fail(ruleSafe, "%s says safe, and %s has a %s copy of %s", answer, name, c.gate, vm)
			}
		}
		w.checkDisksAreSettled(answer, w.host(name))
		if record, known := w.store.hosts[name]; known && !record.Cordoned {
			w.fail(ruleSafe, "%s says safe, and %s is open", answer, name)
		} else if known && w.saidSafe[name] == "" {
			w.count("hosts said to be safe")
			w.saidSafe[name] = answer
		}
	}
	for _, h := range w.hosts {
		record, known := w.store.hosts[h.Name]
		sendsThere := h.runsVMs() && slices.ContainsFunc(h.missedRoutes, func(old string) bool { return slices.Contains(hosts, old) })
		if fresh && h.cutFromReflectors > 0 && sendsThere && known && !record.Down {
			w.fail(ruleSafe, "%s says safe, and %s has not had the latest routes", answer, h.Name)
		}
	}
}

func (h *host) runsVMs() bool {
	for _, c := range h.copies { // any order
		if c.gate == fleet.Running {
			return true
		}
	}
	return false
}
