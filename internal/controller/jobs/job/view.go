package job

import (
	"cmp"
	"fmt"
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
	s.Places = slices.Concat(s.Places, j.Places(), j.hosts)
}

// A View is what the controller knows about the fleet at one instant. It has every
// host that can run VMs, the VMs of a Scope, and every VM that is moving.
type View struct {
	// Partial means that the view has only what has changed, or was asked for: see Interest. The
	// hosts and VMs that it would have shown, and that do not exist, are Gone.
	Partial            bool
	GoneHosts, GoneVMs []string

	Fleet        plan.Fleet // with the link rates that are configured
	VMs          map[string]VM
	Destinations map[string]attempt.Destination // by VM
	SilentSince  map[string]time.Time           // the hosts whose agents do not answer

	// Restarting has the group of every VM that is being restarted on another host, even in a partial view.
	// Fleet counts the room that is reserved for each.
	Restarting map[string]string

	// Booting likewise has the group of every VM whose guest has been started, and is not yet up.
	Booting map[string]string

	// Unsure has a blocker for each host that may run VMs which the ledger does not show.
	Unsure map[string]*ferryv1.Blocker

	// Unmanaged has, by host, a blocker for each domain that libvirt runs without Ferry. It covers the places of the Scope.
	Unmanaged map[string][]*ferryv1.Blocker

	// Forgotten has the hosts that have no record to edit, since the store was restored or wiped.
	Forgotten map[string]bool
	// LostHolds has, by host, the holds that the store lost when it was restored or wiped,
	// and the cordons of a rack that the host has just joined.
	LostHolds map[string][]fleet.Hold

	// showHolds sets these, by host.
	sealed map[string]fleet.Hold // what makes the store refuse moves to the host
	edits  map[string]HostEdit   // that the ledger has yet to get

	racks map[string][]string // the hosts of each, or nil: see joinsItsGroup
}

// NewView returns a view that shows nothing.
func NewView() *View {
	return &View{
		Fleet: plan.Fleet{}, VMs: map[string]VM{}, Destinations: map[string]attempt.Destination{}, SilentSince: map[string]time.Time{},
		Unsure: map[string]*ferryv1.Blocker{}, Unmanaged: map[string][]*ferryv1.Blocker{}, Forgotten: map[string]bool{}, LostHolds: map[string][]fleet.Hold{},
		Restarting: map[string]string{}, Booting: map[string]string{}, sealed: map[string]fleet.Hold{}, edits: map[string]HostEdit{},
	}
}

// copyHosts returns a view of the hosts alone, which later turns do not change.
func (v *View) copyHosts() *View {
	hosts, _ := v.assume(func(*plan.Host) bool { return true }, func(*plan.Host) {})
	return &View{Fleet: hosts, SilentSince: maps.Clone(v.SilentSince)}
}

// A VM is a record in the ledger, and what the hosts say about it.
type VM struct {
	fleet.VM
	State string // in the API's words
	Stale bool   // its host has not confirmed the record since the store was restored

	// Absent means that the hosts which the record names are known to hold no copy. The state is
	// then still unknown, and not lost, if some other host has not reported since a restore.
	Absent bool

	// PoweredOff means that an operator has fenced the only host that can have run the VM.
	PoweredOff bool

	// HostIsFenced means that Host is fenced. A move that is still open may have taken the VM away before that.
	HostIsFenced bool

	// MayRunOn names a host that has not reported since a wipe or a restore, and may be the VM's true
	// host. A move would lock it out. Only a View sets this.
	MayRunOn string
	MayRunIn string // that host's rack, if all of it is silent

	// These are the kinds of spread that any VM of its group asks for.
	GroupSpread, GroupSpreadRacks bool

	// Rebooting means that a reboot or a restart is under way, so the VM is stopped only for a moment.
	Rebooting bool

	// RunsOnHost means that Host has said so, since the record last changed.
	RunsOnHost bool

	// HostAskedAt is when Host was last asked what it runs.
	HostAskedAt time.Time

	// Released means that Host answers, and last said that its copy is released, and so paused.
	Released bool

	// MissedWrite means that Host refuses to move its copy, because tracking has missed a write.
	MissedWrite bool

	// DisksCameFrom names a host that has sent the VM's local disks to Host, and has yet to confirm that.
	DisksCameFrom string

	// DisksUnsettled means that Host last said that a move of the VM's local disks has not ended there.
	DisksUnsettled bool

	// Hold is the last to end of those that cover the VM, or nil. It may have ended: see heldAt.
	Hold *fleet.VMHold

	SpareAt string // the host that has kept the memory of its last move, if one has
}

func (vm VM) unprovenReason() string {
	return fmt.Sprintf("%s may be running on %s, which has not reported since the store was restarted, wiped or restored", vm.Name, vm.MayRunOn)
}

func (vm VM) unprovenCure() string {
	return fmt.Sprintf("start the agent of %s; or confirm that it is powered off, and run ferry host down %s --fenced", vm.MayRunOn, cmp.Or(vm.MayRunIn, vm.MayRunOn))
}

// AssumeAnswering returns the fleet as it would be if the silent hosts that are
// expected back had answered. It reports whether there are any such hosts.
func (v *View) AssumeAnswering(expectedBack func(host string) bool) (assumed plan.Fleet, differs bool) {
	return v.assume(func(h *plan.Host) bool { return h.Silent && expectedBack(h.Name) }, func(h *plan.Host) { h.Silent = false })
}

// assume returns a fleet with edited copies of the hosts that match, and reports whether any do.
func (v *View) assume(matches func(*plan.Host) bool, edit func(*plan.Host)) (assumed plan.Fleet, differs bool) {
	assumed = maps.Clone(v.Fleet)
	for name, h := range v.Fleet { // any order
		if matches(h) {
			differs = true
			assumed[name] = new(*h)
			edit(assumed[name])
		}
	}
	return assumed, differs
}

// ExpectDrainOf marks the hosts of some places, whose drain is yet to be planned.
func (v *View) ExpectDrainOf(places []string) {
	places = fleet.Parts(places...)
	for _, h := range v.Fleet { // any order
		h.DrainOrdered = h.DrainOrdered || slices.Contains(places, h.Rack) || slices.Contains(places, h.Name)
	}
}
