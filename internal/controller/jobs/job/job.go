// Package job decides whether a new job may start, and what to do next for those that have.
//
// A job is an operator's order, such as "drain r0 at 02:00", with a window that only an operator extends.
// It has one task for each VM that it concerns, and a task takes as many attempts as it needs.
// A drain or a return serves one maintenance for each of its places, from the day on which it
// is scheduled until its last move. No job starts another.
//
//	draft.go, admission.go, trial.go  from an order to a job, or a refusal
//	reconcile.go                      one turn of the loop, for the jobs that run
//	changes.go                        which VMs a turn has to review
//	bookings.go, place.go             their room and their links, and their destinations
//	room.go, emergency.go             the extra moves and the overrides that let a VM leave
//	measured.go, late.go              what links have carried, and the moves that will be late
//	schedule.go, rivals.go            the jobs that wait for their window
//	holds.go, stage.go                what the jobs make of hosts and maintenances
//	racks.go                          the hosts that join a rack which is held or excluded
//	outcome.go                        what has come of a job, and of the VMs that it has not moved
//	clock.go                          the windows of a leader that has yet to learn the time
//	describe.go                       the API's messages, which are also what the ledger stores
//
// The package does no I/O, reads no clock and takes no lock. It returns actions, which
// package jobs carries out.
package job

import (
	"cmp"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Job is one order, with a task for each VM that the order concerns.
type Job struct {
	plan.Job
	Order   *ferryv1.Order
	User    string
	Started time.Time
	serial  int64         // orders the jobs that are live; Started does not, since clocks jump
	Plan    *ferryv1.Plan // what was forecast when it was admitted

	// The job's window. A schedule's is by the wall clock, and any other by the monotonic one.
	Opens, Due time.Time

	extension time.Duration // of the window, which the ledger has been given and has yet to confirm

	resumed time.Time     // when this leader took it over; zero if it accepted it
	waited  time.Duration // of a draft: see CountWait

	// Until the hosts have told the leader the time (see clock.go), the window of a job that an
	// earlier leader accepted is in doubt, and that of any other is recorded by a guess.
	windowInDoubt, byGuessedClock bool
	reprieve                      time.Duration // of a window in doubt: how much later it may really close

	maintenances []*maintenance.Maintenance // none for a move
	hosts        []string                   // of its places, in order
	hostsByPlace map[string][]string        // of a draft: those that its maintenances are to get
	replaces     []string                   // the schedules and returns that it drops, by id
	isRedraft    bool                       // it stands for an order that was accepted earlier
	excluded     []string                   // hosts to which no VM may go
	excludedAs   map[string]string          // see exclusions

	stopped map[string]stoppedVM // by name; a shut-off domain has no task until it is known to have local disks

	Tasks []*Task
	ByVM  map[string]*Task

	unfinished   int    // see hasWorkLeft
	course       course // when the last turn began; zero before the job's first
	isShown      bool   // the present turn has been shown all of its VMs and hosts
	wantsShowing bool   // the next turn is to be

	sourcesAskedAt time.Time // see confirmAborts

	Outcome  Outcome // empty until it has ended
	Ended    time.Time
	Expected time.Time // its end, as last forecast
	Version  int       // rises whenever a task changes

	// A drain's place is surveyed once the ledger is known to list every VM there. Until then,
	// unaccounted has the blocker of a host that may run others.
	surveyed    map[string]bool
	unaccounted map[string]*ferryv1.Blocker
	// Holdup is what keeps a drain from ending although all its tasks are over.
	Holdup *ferryv1.Blocker
	// risk is why a schedule's latest dry run was refused.
	risk *ferryv1.Blocker

	Preparation Preparation          // zero unless the job copies Ahead
	copiedAhead *ferryv1.CopiedAhead // replaced, never changed: readers share it

	Interventions []*ferryv1.Intervention

	fractionDone float64 // never falls
	pace         pace
	outlook      outlook
	samples      []*ferryv1.Sample
}

// New returns a job without tasks or hosts.
func New(order *ferryv1.Order, user string, started time.Time) *Job {
	j := &Job{
		Job:   plan.Job{Partial: order.GetPartial(), Limit: fleet.Rate(order.GetBandwidth()), AheadLimit: fleet.Rate(order.GetAheadBandwidth())},
		Order: order, User: user, Started: started, Opens: started,
		ByVM: map[string]*Task{},
	}
	if order.GetAt() != nil {
		j.Opens = order.At.AsTime()
	}
	j.Homeward = j.IsReturn()
	j.Emergency = emergencyOf(order)
	j.Preferences = plan.NewPreferences(order.GetPrefer(), order.GetAvoid())
	j.KeepsEven, j.MaxFill = order.GetRollout() != "", order.GetMaxFill()
	j.Due = j.Opens.Add(order.WindowLength())
	j.Ahead = order.GetPrepare() || order.GetAt() != nil
	switch {
	case j.Scheduled():
		j.Preparation = Preparation{Begins: j.Opens, Expires: j.AnswerBy()}
	case j.Ahead:
		j.Preparation = Preparation{Begins: started, Expires: j.Due.Add(cmp.Or(order.Keep.AsDuration(), ferryv1.DefaultKeep))}
	}
	return j
}

// CountWait brings the deadline forward by how long the client waited for a leader, since a
// deadline counts from when the order was given.
func (j *Job) CountWait(waited time.Duration) {
	if j.Order.At == nil {
		j.waited = min(max(waited, 0), fleet.Forever)
		j.Due = j.Due.Add(-min(j.waited, j.Due.Sub(j.Started)))
	}
}

// ID is the id of the job's order.
func (j *Job) ID() string { return j.Order.GetId() }

// IsDrain reports whether the job empties a rack or a host.
func (j *Job) IsDrain() bool { return j.HasPlace() && !j.Ahead }

// HasPlace reports whether the job concerns every VM of a rack or a host, as a drain
// and a preparation do.
func (j *Job) HasPlace() bool { return j.Order.GetDrain() != "" }

// IsReturn reports whether the job brings VMs home, or copies them there ahead of that.
func (j *Job) IsReturn() bool { return j.Order.GetReturnTo() != "" }

// byHand reports whether the job moves VMs that an operator has named. Such a job gives up
// after a few failures, while a drain or a return tries until its window ends.
func (j *Job) byHand() bool { return !j.HasPlace() && !j.IsReturn() }

// Scheduled reports whether the job has a set time, and has not begun its moves.
func (j *Job) Scheduled() bool { return j.Ahead && j.Order.GetAt() != nil }

// Has reports whether the host is in one of the job's places.
func (j *Job) Has(host string) bool {
	_, found := slices.BinarySearch(j.hosts, host)
	return found
}

// serve sets the job's maintenances, and with them its hosts.
func (j *Job) serve(maintenances []*maintenance.Maintenance) {
	var hosts []string
	for _, m := range maintenances {
		hosts = slices.Concat(hosts, m.Hosts(), j.hostsByPlace[m.Place])
	}
	slices.Sort(hosts)
	j.maintenances = maintenances
	j.hosts = slices.Compact(hosts)
}

func (j *Job) serves(m *maintenance.Maintenance) bool { return slices.Contains(j.maintenances, m) }

// Places names the racks and hosts whose maintenances the job serves.
func (j *Job) Places() (places []string) {
	for _, m := range j.maintenances {
		places = append(places, m.Place)
	}
	return places
}

// Cutoff is when the job's moves must have ended.
func (j *Job) Cutoff() time.Time { return j.earliestCutoff().Add(j.reprieve) }

// earliestCutoff is the one that sources are told, since an engine may pause a VM unasked.
func (j *Job) earliestCutoff() time.Time {
	if j.Ahead {
		return j.Preparation.Expires
	}
	return j.AnswerBy()
}

// AnswerBy is when the job must have its outcome, if that is to reach the operator on time.
func (j *Job) AnswerBy() time.Time {
	return j.Due.Add(-min(answerMargin, j.Due.Sub(j.Opens)/answerMarginDivisor))
}

// Overtakes reports whether the job gets to move a VM that an earlier job also wants
// to move. A drain only wants the VM gone, so it gives way to a move, or to a drain
// with a nearer deadline. Moves take turns. A preparation gives way to any later job.
func (j *Job) Overtakes(earlier *Job) bool {
	if earlier.Ahead || j.Ahead {
		return earlier.Ahead
	}
	return earlier.IsDrain() && (!j.IsDrain() || j.Due.Before(earlier.Due))
}

// Become gives the job all that was decided for its draft, which must not be used again.
func (j *Job) Become(draft *Job) {
	*j = *draft
	j.ownTasks()
}

func (j *Job) ownTasks() {
	for _, t := range j.Tasks {
		t.Parent = j
		t.Job = &j.Job
	}
}

// End gives the job its outcome.
func (j *Job) End(outcome Outcome, now time.Time) {
	j.Outcome = outcome
	j.Ended = now
}

// RevivableFor is how much longer another leader would go on moving the VMs that the job has given
// up, if the ledger lacked the job's end. For so long, the job's answer waits for the ledger.
func (j *Job) RevivableFor(now time.Time) time.Duration {
	if j.Outcome == JobDrained || j.Outcome == JobCommitted || j.Ahead {
		return 0
	}
	return j.Cutoff().Add(j.extension).Sub(now)
}
