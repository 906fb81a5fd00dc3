// Package maintenance keeps the record of each spell that a rack or host spends out of
// service: its hosts, its stage, whether it holds the hosts, and the homes of its VMs.
//
//	scheduled → preparing → draining → safe → returning → done
//	                           ↓        ↑
//	                         partial ───┘
//
// A maintenance holds its hosts from when its window opens until an operator ends it. No two
// maintenances have a home for the same VM. The package does no I/O and reads no clock. Which
// moves a maintenance needs, and when, is for package job to decide.
package maintenance

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Stage is how far a maintenance has come, in the API's words.
type Stage string

// The stages.
const (
	Scheduled Stage = "scheduled" // nothing is copied or reserved yet
	Preparing Stage = "preparing" // memory is copied ahead
	Draining  Stage = "draining"  // the window is open, or the endpoints have yet to confirm the routes
	Safe      Stage = "safe"      // to power off, until an operator ends the maintenance
	Partial   Stage = "partial"   // held and not safe, and no job is changing that
	Returning Stage = "returning" // a return is scheduled, prepared or under way
	Done      Stage = "done"
	Cancelled Stage = "cancelled" // it was called off before it ever held its hosts
	Expired   Stage = "expired"   // its time ran out before it ever held its hosts
)

// A Maintenance is one place's spell out of service. Its exported fields never change.
type Maintenance struct {
	Name    string
	Place   string
	Owner   string
	Created time.Time

	reason  string
	hosts   []string // sorted; replaced, never changed
	stage   Stage
	held    bool
	job     string
	notSafe string
	homes   map[string]string // by VM

	excluded []string // hosts; replaced, never changed

	tookAVM bool // under this leader
	changed bool // since the book's TakeChanged
}

// New returns a maintenance that is in no book yet.
func New(name, place, owner string, now time.Time) *Maintenance {
	return &Maintenance{Name: name, Place: place, Owner: owner, Created: now.Round(0).UTC(), stage: Scheduled, homes: map[string]string{}}
}

// Hosts names the maintenance's hosts, in order. The caller must not change the slice.
func (m *Maintenance) Hosts() []string { return m.hosts }

// Has reports whether the host is one of the maintenance's.
func (m *Maintenance) Has(host string) bool {
	_, found := slices.BinarySearch(m.hosts, host)
	return found
}

// AddHosts widens the maintenance. Nothing ever narrows it.
func (m *Maintenance) AddHosts(hosts ...string) {
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.hosts, hosts))))
	m.changed = m.changed || len(all) > len(m.hosts)
	m.hosts = all
}

// Stage is how far the maintenance has come.
func (m *Maintenance) Stage() Stage { return m.stage }

// Held reports whether the maintenance keeps its hosts closed.
func (m *Maintenance) Held() bool { return m.held }

// Ended reports whether the maintenance has its last stage.
func (m *Maintenance) Ended() bool {
	return m.stage == Done || m.stage == Cancelled || m.stage == Expired
}

// Job is the id of the latest job that was accepted for the maintenance.
func (m *Maintenance) Job() string { return m.job }

// SetJob notes a job that has been accepted. An empty reason leaves the old one.
func (m *Maintenance) SetJob(id, reason string) {
	m.job = id
	if reason != "" {
		m.reason = reason
	}
	m.changed = true
}

// Excluded names the hosts to which the maintenance's VMs may not go. The caller must not
// change the slice.
func (m *Maintenance) Excluded() []string { return m.excluded }

// Exclude sets the hosts to which the maintenance's VMs may not go.
func (m *Maintenance) Exclude(hosts []string) {
	m.excluded = hosts
	m.changed = true
}

// Enter sets the stage, and whether the hosts are held in it.
func (m *Maintenance) Enter(stage Stage, held bool) {
	if m.stage == stage && m.held == held {
		return
	}
	m.stage = stage
	m.held = held
	m.notSafe = ""
	m.changed = true
}

// NoteCheck takes in the first thing that keeps a held maintenance's hosts from being powered
// off. Nil means that they are safe, which no later check takes back.
func (m *Maintenance) NoteCheck(blocker *ferryv1.Blocker) {
	switch {
	case m.stage == Safe:
	case blocker == nil:
		m.Enter(Safe, true)
	case blocker.Kind == ferryv1.BlockedByRoutes:
		m.notSafe = blocker.Reason
	default:
		m.Enter(Partial, true)
		m.notSafe = blocker.Reason
	}
}

// Hold is what the maintenance puts on each of its hosts while it is Held.
func (m *Maintenance) Hold() fleet.Hold {
	return fleet.Hold{Maintenance: m.Name, Place: m.Place, Owner: m.Owner, Reason: m.reason, Since: m.Created, AwaitsReturn: m.stage == Returning}
}

// Summary describes the maintenance without its homes. What concerns its job, the caller adds.
func (m *Maintenance) Summary() *ferryv1.Maintenance {
	return &ferryv1.Maintenance{
		Name: m.Name, Place: m.Place, Stage: string(m.stage), Owner: m.Owner, Reason: m.reason, Created: timestamppb.New(m.Created),
		Hosts: m.hosts, Held: m.held, Job: m.job, NotSafe: m.notSafe, Vms: int32(len(m.homes)), Excluded: m.excluded,
	}
}

func (m *Maintenance) record() *ferryv1.Maintenance {
	record := m.Summary()
	record.Homes = maps.Clone(m.homes)
	return record
}

func restore(record *ferryv1.Maintenance) *Maintenance {
	m := New(record.Name, record.Place, record.Owner, record.Created.AsTime())
	m.AddHosts(record.Hosts...)
	m.SetJob(record.Job, record.Reason)
	m.Enter(Stage(record.Stage), record.Held)
	m.Exclude(record.Excluded)
	maps.Copy(m.homes, record.Homes)
	m.changed = false
	return m
}
