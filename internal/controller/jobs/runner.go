// Package jobs carries out drains and moves, for as long as its controller leads.
//
// The package is a shell: it reads the clock, holds the locks, and talks to the ledger and
// the agents. Every decision is made in one of the pure packages below it:
//
//	job          may a new job start, and what should be done next for those that run?
//	maintenance  which hosts are held, and where is each VM's home?
//	attempt      is this one move slow, stuck or over?
//	health       which paths have failed, and which hosts are slow?
//	turns        which VMs may be paused now?
//
// A job is in the ledger before anything is done for it, so the next leader can carry it on.
// To follow one, read admitter.go, then Run below, executor.go and follower.go.
package jobs

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

var errDeposed = connect.NewError(connect.CodeUnavailable, errors.New("this controller is no longer the leader; ask another controller"))

// A Runner runs the jobs of one term of leadership. It is safe for concurrent use.
type Runner struct {
	term     context.Context
	fleet    *inventory.Inventory
	state    *guardedState
	records  *records
	profiler *profiler
	pacer    *pacer
	admitter *admitter
	executor *executor
	work     sync.WaitGroup // goroutines that end with the term
}

// A Reassigner gives a stopped VM to another host, and fails if its record has changed.
type Reassigner func(ctx context.Context, vm fleet.VM, to string) error

// Resume takes over the jobs that the ledger holds. The term must be one of
// ledger.Client.Lead.
func Resume(term context.Context, store *ledger.Client, hosts *inventory.Inventory, permits *pki.Authority, eventLog *events.Log, fabric Fabric, reassign Reassigner) (*Runner, error) {
	r := &Runner{term: term, fleet: hosts, records: newRecords(store, hosts.Incarnation, eventLog.NoteStage), profiler: newProfiler(hosts), pacer: newPacer(fabric)}
	saved, errJobs := r.records.load(term)
	maintenances, errMaintenances := r.records.loadMaintenances(term)
	fromBackup, errMark := r.records.areFromBackup(term)
	if err := cmp.Or(errJobs, errMaintenances, errMark, hosts.Sync(term)); err != nil {
		return nil, err
	}
	initial := state{health: health.NewTracker(), book: maintenance.Restore(maintenances, hosts.Incarnation()), known: catalog{}}
	initial.running = job.NewState(initial.book, initial.health, func() string { return randomID(16) })
	for _, record := range maintenances {
		eventLog.NoteStage(record)
	}
	for _, record := range saved {
		eventLog.NoteStage(record)
		j := job.Restore(record, initial.book)
		close(initial.known.add(j).admitted)
		if record.Over() {
			continue
		}
		// A restart of the store loses its last moments at most, so only a schedule waits after one.
		if fromBackup || record.Scheduled() && record.Incarnation != hosts.Incarnation() {
			j.AwaitOperator(time.Now())
		}
		if fromBackup {
			r.records.save(j, nil, time.Now())
		}
		initial.running.Resume(j, time.Now())
	}
	if fromBackup {
		r.records.clearRestoreMark()
	}

	r.state = &guardedState{state: initial, records: r.records, changed: make(chan struct{}, 1)}
	r.admitter = &admitter{term: term, fleet: hosts, state: r.state, records: r.records, profiler: r.profiler, pacer: r.pacer}
	r.executor = &executor{
		term: term, ledger: store, fleet: hosts, permits: permits, events: eventLog, state: r.state, records: r.records, profiler: r.profiler, pacer: r.pacer,
		review: r.admitter.review, forecast: r.forecast, reassign: reassign, work: &r.work, followers: map[*attempt.Attempt]*follower{},
	}
	r.state.execute = r.executor.execute

	// After the store has been restored or wiped, the hosts say anew which VMs they run.
	for since := time.Now(); time.Since(since) < hostClaimsTimeout && len(hosts.Snapshot(nil, nil).Unsure) > 0; {
		if !wait.For(term, tick/2) {
			return nil, term.Err()
		}
	}
	r.recordMissedMoves()
	return r, nil
}

// recordMissedMoves asks the sources about the moves whose end the last leader did not record,
// so that the jobs' reports count those moves' bytes and pauses.
func (r *Runner) recordMissedMoves() {
	var missed []job.MissedMove
	r.state.with(func(s *state, _ time.Time) {
		missed = s.running.MissedMoves(s.known.newestFirst(), observe(r.fleet, s.running.Scope()))
	})
	ctx, cancel := context.WithTimeout(r.term, missedReportTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, m := range missed {
		calls.Go(func() {
			request := &agentv1.SendRequest{Vm: m.Task.VM.Name, Move: m.ID}
			if report, err := listen(ctx, r.fleet, m.From, request, func(*agentv1.Progress) {}); err == nil {
				r.state.with(func(s *state, _ time.Time) { s.running.RecordMissed(m, *report) })
			}
		})
	}
	calls.Wait()
}

func randomID(length int) string { return strings.ToLower(rand.Text()[:length]) }

// Run drives the jobs until the term ends. Moves that are under way then go on without it.
func (r *Runner) Run() {
	defer r.work.Wait()
	r.work.Go(func() { r.records.run(r.term) })
	r.work.Go(func() { r.pacer.giveTurns(r.term) })
	r.work.Go(func() { r.pacer.keepMeasuring(r.term) })
	r.work.Go(func() { r.every(forecastInterval, r.forecast) })
	r.work.Go(func() { r.every(watchInterval, r.watchSchedules) })
	r.work.Go(func() { r.every(preparedProfileInterval, r.profilePrepared) })
	r.work.Go(func() { r.every(pruneInterval, r.prune) })

	for ticks := time.Tick(tick); r.term.Err() == nil; {
		var rest time.Duration
		r.state.with(func(s *state, now time.Time) {
			view := observe(r.fleet, s.running.Scope())
			if placed := s.running.Reconcile(view, now); placed {
				s.running.PacePlacement(time.Since(now))
			} else if len(view.Fleet) >= largeFleet {
				rest = min(time.Since(now), tick)
			}
		}) // which ends by executing the actions that Reconcile asked for
		time.Sleep(rest)

		select {
		case <-r.state.changed:
		case <-r.fleet.Changed():
		case <-ticks:
		case <-r.term.Done():
		}
	}
}

// every calls do after each rest. The rest is longer if do is slow, as a forecast of
// a thousand moves is, so that do takes only a small part of a core.
func (r *Runner) every(interval time.Duration, do func()) {
	for rest := interval; wait.For(r.term, rest); {
		began := time.Now()
		do()
		rest = max(interval, restPerWork*time.Since(began))
	}
}

// forecast brings each job's expected end up to date. It simulates without holding the lock.
func (r *Runner) forecast() {
	var (
		forecast job.Forecast
		asOf     time.Time
	)
	r.state.with(func(s *state, now time.Time) {
		for _, j := range s.running.Jobs() {
			j.Pace = r.pacer.pace()
		}
		if len(s.running.Jobs()) > 0 {
			forecast = s.running.Forecast(observe(r.fleet, s.running.Scope()))
			asOf = now
		}
	})
	timeLeft := forecast.Simulate()
	drains := forecast.Drains()
	r.state.with(func(*state, time.Time) {
		for j, left := range timeLeft {
			j.Expect(left, asOf)
		}
		for j, drain := range drains {
			j.Preparation.ExpectDrain(drain, asOf)
		}
	})
}

// watchSchedules repeats the dry run of each schedule, so that one which would be refused is
// known to be at risk long before its window.
func (r *Runner) watchSchedules() {
	var schedules []*job.Job
	r.state.with(func(s *state, _ time.Time) { schedules = s.running.Schedules() })
	for _, j := range schedules {
		r.admitter.review(j, false)
	}
}

// profilePrepared measures the VMs that are being copied ahead, so that their drain's
// forecast stays true, and the drain itself need not wait for profiles.
func (r *Runner) profilePrepared() {
	var tasks []*job.Task
	byHost := map[string][]string{}
	r.state.with(func(s *state, _ time.Time) {
		tasks = s.running.CopyingAhead()
		for _, t := range tasks {
			byHost[t.From] = append(byHost[t.From], t.VM.Name)
		}
	})
	profiles := r.profiler.fetch(r.term, byHost)
	r.state.with(func(s *state, _ time.Time) {
		for _, t := range tasks {
			if p, answered := profiles[t.VM.Name]; answered {
				s.running.SetProfile(t, p)
			}
		}
	})
}

// prune forgets the oldest jobs, and what was learnt too long ago to be of use.
func (r *Runner) prune() {
	var expired, ended []string
	r.state.with(func(s *state, now time.Time) {
		expired = job.Expired(s.known.newestFirst())
		ended = s.book.Prune()
		s.health.Prune(now)
		r.profiler.prune(now)
	})
	for _, name := range ended {
		r.records.put(map[string]proto.Message{maintenancePrefix + name: &ferryv1.Maintenance{}}) // an empty document is none
	}
	for _, id := range expired {
		if r.records.erase(r.term, id) != nil {
			return
		}
		r.state.with(func(s *state, _ time.Time) { delete(s.known, id) })
	}
}
