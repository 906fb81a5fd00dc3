// Package jobs carries out drains and moves, for as long as its controller leads.
//
// The package is a shell: it reads the clock, holds the locks, and talks to the ledger and
// the agents. Every decision is made in one of the pure packages below it:
//
//	job      may a new job start, and what should be done next for those that run?
//	attempt  is this one move slow, stuck or over?
//	health   which paths have failed, and which hosts are slow?
//
// A job is in the ledger before anything is done for it, so the next leader can carry it on.
// To follow one, read admitter.go, then Run below, executor.go and follower.go.
package jobs

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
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
	admitter *admitter
	executor *executor
	work     sync.WaitGroup // goroutines that end with the term
}

// Resume takes over the jobs that the ledger holds. The term must be one of
// ledger.Client.Lead.
func Resume(term context.Context, store *ledger.Client, hosts *inventory.Inventory, permits *pki.Authority, eventLog *events.Log) (*Runner, error) {
	r := &Runner{term: term, fleet: hosts, records: newRecords(store), profiler: newProfiler(hosts)}
	saved, err := r.records.load(term)
	if err == nil {
		err = hosts.Sync(term)
	}
	if err != nil {
		return nil, err
	}
	tracker := health.NewTracker()
	initial := state{running: job.NewState(tracker, func() string { return randomID(16) }), health: tracker, known: catalog{}}
	for _, record := range saved {
		j := job.Restore(record)
		close(initial.known.add(j).admitted)
		if !record.Over() {
			initial.running.Start(j)
		}
	}

	r.state = &guardedState{state: initial, changed: make(chan struct{}, 1)}
	r.admitter = &admitter{term: term, fleet: hosts, state: r.state, records: r.records, profiler: r.profiler}
	r.executor = &executor{
		term: term, ledger: store, fleet: hosts, permits: permits, events: eventLog, state: r.state, records: r.records, profiler: r.profiler,
		submit: r.admitter.submit, forecast: r.forecast, work: &r.work, followers: map[*attempt.Attempt]*follower{},
	}
	r.state.execute = r.executor.execute

	// After the store has been restored or wiped, the hosts say anew which VMs they run.
	for since := time.Now(); time.Since(since) < hostClaimsTimeout && len(hosts.Snapshot(nil, nil).Unsure) > 0; {
		if !wait.For(term, tick/2) {
			return nil, term.Err()
		}
	}
	return r, nil
}

func randomID(length int) string { return strings.ToLower(rand.Text()[:length]) }

// Run drives the jobs until the term ends. Moves that are under way then go on without it.
func (r *Runner) Run() {
	defer r.work.Wait()
	r.work.Go(func() { r.records.run(r.term) })
	r.work.Go(func() { r.every(forecastInterval, r.forecastAndRest) })
	r.work.Go(func() { r.every(preparedProfileInterval, r.profilePrepared) })
	r.work.Go(func() { r.every(pruneInterval, r.prune) })
	r.state.with(func(s *state, now time.Time) {
		for _, j := range s.known {
			r.executor.startNextDrain(s, j.Job, now) // in case the last leader had no time to
		}
	})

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
		if len(s.running.Jobs()) > 0 {
			forecast, asOf = s.running.Forecast(observe(r.fleet, s.running.Scope())), now
		}
	})
	timeLeft, drains := forecast.Simulate(), forecast.Drains()
	r.state.with(func(*state, time.Time) {
		for j, left := range timeLeft {
			j.Expect(left, asOf)
		}
		for j, drain := range drains {
			j.Preparation.ExpectDrain(drain, asOf)
		}
	})
}

// forecastAndRest keeps forecasting from taking a whole core for the hours that a preparation lasts.
func (r *Runner) forecastAndRest() {
	began := time.Now()
	r.forecast()
	wait.For(r.term, forecastRestFactor*time.Since(began))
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
	var expired []string
	r.state.with(func(s *state, now time.Time) {
		expired = job.Expired(s.known.newestFirst())
		s.health.Prune(now)
		r.profiler.prune(now)
	})
	for _, id := range expired {
		if r.records.erase(r.term, id) != nil {
			return
		}
		r.state.with(func(s *state, _ time.Time) { delete(s.known, id) })
	}
}
