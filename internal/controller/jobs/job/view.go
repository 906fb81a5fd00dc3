package job

import (
	"maps"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Scope says which part of the fleet a View has to show in detail.
type Scope struct {
	VMs          []string
	Places       []string          // racks and hosts, all of whose VMs are wanted
	Destinations map[string]string // of the moves under way, by VM
}

// Include widens the scope to what the job concerns.
func (s *Scope) Include(j *Job) {
	s.VMs = slices.AppendSeq(s.VMs, maps.Keys(j.ByVM)) // any order: a scope is a set
	if j.HasPlace() {
		s.Places = append(s.Places, j.Order.Drain)
	}
}

// A View is what the controller knows about the fleet at one instant. It has every
// host that can run VMs, the VMs of a Scope, and every VM that is moving.
type View struct {
	Fleet        plan.Fleet // with the link rates that are configured
	VMs          map[string]VM
	Destinations map[string]attempt.Destination // by VM
	SilentSince  map[string]time.Time           // the hosts whose agents do not answer

	// Unsure has a blocker for each host that may run VMs which the ledger does not show.
	Unsure map[string]*ferryv1.Blocker

	// LostCordons names the hosts that were cordoned until the store was restored or wiped.
	LostCordons []string
	// PendingCordons names the hosts that a drain has closed, and that the ledger shows as open.
	PendingCordons []string
}

// A VM is a record in the ledger, and what the hosts say about it.
type VM struct {
	fleet.VM
	State string // in the API's words
	Stale bool   // its host has not confirmed the record since the store was restored
}

// In reports whether the named host is in the place.
func (v *View) In(host, place string) bool {
	h := v.Fleet[host]
	return h != nil && plan.In(h.Host, place)
}

// ApplyCordons shows the hosts as the jobs will find them, ahead of the ledger.
//
// Hosts that are being drained are closed. So are those that are to be drained next,
// since a VM sent there would only have to move again. Hosts to which a dry run would
// return VMs are open, as undraining would leave them.
func (v *View) ApplyCordons(jobs []*Job) {
	var draining, preparing []string
	for _, j := range jobs {
		if j.IsDrain() {
			draining = append(draining, j.Order.Drain)
		} else if j.Ahead {
			preparing = append(preparing, j.Order.Drain)
		}
	}
	for name, h := range v.Fleet { // any order
		h.DrainPrepared = inAny(h, preparing)
		if !h.Cordoned && inAny(h, draining) {
			h.Cordoned, v.PendingCordons = true, append(v.PendingCordons, name)
		}
	}
	slices.Sort(v.PendingCordons)
	for _, j := range jobs {
		drainedNext, dryReturn := j.Order.GetThen(), j.Order.GetDryRun() && j.Order.GetReturnTo() != ""
		if len(drainedNext) == 0 && !dryReturn {
			continue
		}
		for _, h := range v.Fleet { // any order
			if inAny(h, drainedNext) {
				h.Cordoned = true
			} else if dryReturn && plan.In(h.Host, j.Order.ReturnTo) {
				h.Cordoned, h.Down = false, false
			}
		}
	}
}

func inAny(h *plan.Host, places []string) bool {
	return slices.Contains(places, h.Name) || slices.Contains(places, h.Rack)
}

// AssumeAnswering returns the fleet as it would be if the silent hosts that are
// expected back had answered. It reports whether there are any such hosts.
func (v *View) AssumeAnswering(expectedBack func(host string) bool) (assumed plan.Fleet, differs bool) {
	assumed = maps.Clone(v.Fleet)
	for name, h := range v.Fleet { // any order
		if h.Silent && expectedBack(name) {
			assumed[name], differs = new(*h), true
			assumed[name].Silent = false
		}
	}
	return assumed, differs
}

// Bookings is what the running jobs have claimed.
type Bookings struct {
	// Tasks hold memory at a destination, or want to. The oldest job's come first,
	// and there is at most one for each VM.
	Tasks []*Task
	// Next has, for each VM, the one task that may move it next.
	Next map[string]*Task
	// Moving has, for each VM, the task whose attempt is under way.
	Moving map[string]*Task
}
