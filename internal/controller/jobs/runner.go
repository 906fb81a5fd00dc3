// Package jobs carries out drains and moves, for as long as its controller leads.
//
// A job is a goal, not a script: "these VMs are off that rack". Again and again
// the runner compares each goal with the ledger, asks package plan what to do
// about the difference, and tells the agents. A failed move, a dead host, a job
// that overlaps another and a change of leader are thus all the same case.
//
// A job is in the ledger before anything is done for it, and a VM counts as
// moved when the ledger says that its move has settled. Only if that stays away
// does a job take the hosts' word, and a drain never.
//
// To follow a job, read submit.go and weigh.go (is it admitted?), reconcile.go
// (one turn of the loop), place.go (where to?), attempt.go (one move), review.go
// (how it ended) and drain.go (is the rack empty?).
package jobs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const (
	// tick is how often the runner looks at the clock, and watchers hear from it.
	tick = 100 * time.Millisecond

	// patience is how long a host is given to come back before a move that needs
	// it is refused or given up. A drain that has begun waits until its deadline.
	patience = 10 * time.Second

	// claimsWithin is how long a new leader waits for hosts to say what they run,
	// after the store has been restored or wiped.
	claimsWithin = 3 * time.Second
)

var errDeposed = connect.NewError(connect.CodeUnavailable, errors.New("this controller no longer leads; ask another"))

// A Runner runs the jobs of one term. It is safe for concurrent use.
type Runner struct {
	term    context.Context
	ledger  *ledger.Client
	fleet   *inventory.Inventory
	journal *journal
	wake    chan struct{}
	work    sync.WaitGroup // goroutines that end with the term

	// admitting is held from looking at the free room until it is booked.
	admitting sync.Mutex

	mu        sync.Mutex
	known     map[string]*job  // by id: being admitted, running, and ended
	running   []*job           // oldest first
	moving    map[string]*task // by VM: those with an attempt under way
	profiles  map[string]profile
	shunned   map[path]shun
	suspected map[string]suspicion // by source
	slow      map[string]suspicion // those borne out, by destination
	placeAt   time.Time            // when to try again to place what has no destination
	hoping    bool                 // the last placing counted on hosts that are in trouble
	errands   map[string]bool      // under way, by name
}

// Resume takes over the jobs that the ledger holds. The term must be one of
// ledger.Client.Lead.
func Resume(term context.Context, store *ledger.Client, hosts *inventory.Inventory) (*Runner, error) {
	r := &Runner{
		term: term, ledger: store, fleet: hosts, journal: newJournal(store), wake: make(chan struct{}, 1),
		known: map[string]*job{}, moving: map[string]*task{}, profiles: map[string]profile{},
		shunned: map[path]shun{}, suspected: map[string]suspicion{}, slow: map[string]suspicion{}, errands: map[string]bool{},
	}
	saved, err := r.journal.load(term)
	if err == nil {
		err = hosts.Sync(term)
	}
	if err != nil {
		return nil, err
	}
	for _, record := range saved {
		j := restore(record)
		r.known[j.id()] = j
		if !record.Over() {
			r.running = append(r.running, j)
		}
	}
	for since := time.Now(); time.Since(since) < claimsWithin && len(hosts.Snapshot(nil, nil).Unsure) > 0; {
		if !wait.For(term, tick/2) {
			return nil, term.Err()
		}
	}
	return r, nil
}

// Run drives the jobs until the term ends. Moves that are under way then go on
// without it.
func (r *Runner) Run() {
	defer r.work.Wait()
	r.work.Go(func() { r.journal.run(r.term) })
	r.work.Go(func() { r.every(time.Second, r.forecast) })
	r.work.Go(func() { r.every(10*time.Second, r.prune) })
	r.update(r.catchUp)
	for clock := time.Tick(tick); r.term.Err() == nil; {
		r.reconcile()
		idle := time.Now()
		select {
		case <-r.wake:
		case <-r.fleet.Changed():
		case <-clock:
		case <-r.term.Done():
		}
		if time.Since(idle) > 10*tick {
			// This process was frozen. Let it find out if it still leads, and what
			// has changed, before it gives an order.
			wait.For(r.term, tick)
		}
	}
}

func (r *Runner) every(interval time.Duration, do func()) {
	for wait.For(r.term, interval) {
		do()
	}
}

// update changes the runner's state from outside its loop, and wakes the loop.
func (r *Runner) update(change func()) {
	r.mu.Lock()
	change()
	r.mu.Unlock()
	wait.Wake(r.wake)
}

// errand does slow work for the loop, unless that work is already being done.
func (r *Runner) errand(name string, do func()) {
	if r.errands[name] {
		return
	}
	r.errands[name] = true
	r.work.Go(func() {
		do()
		r.update(func() { delete(r.errands, name) })
	})
}

// Get returns a job as it is now.
func (r *Runner) Get(id string) (*ferryv1.Job, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	j, err := r.find(id)
	if err != nil {
		return nil, err
	}
	return j.describeWhole(), nil
}

func (r *Runner) find(id string) (*job, error) {
	if r.known[id] == nil {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no job is named %q; see `ferry history`", id))
	}
	return r.known[id], nil
}

// List returns jobs without their moves, newest first: those that concern a VM
// unless that is empty, and up to a limit unless that is zero.
func (r *Runner) List(vm string, limit int) (list []*ferryv1.Job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, j := range r.newestFirst() {
		if (vm == "" || j.byVM[vm] != nil) && (limit == 0 || len(list) < limit) {
			list = append(list, j.describe(nil))
		}
	}
	return list
}

func (r *Runner) newestFirst() []*job {
	return slices.SortedFunc(maps.Values(r.known), func(a, b *job) int { return b.started.Compare(a.started) })
}

// Watch calls send with the whole job, and then with the moves that have
// changed, until the job has ended.
func (r *Runner) Watch(ctx context.Context, id string, send func(*ferryv1.Job) error) error {
	r.mu.Lock()
	j, err := r.find(id)
	r.mu.Unlock()
	if err != nil {
		return err
	}
	for seen, clock := -1, time.Tick(tick); ; {
		r.mu.Lock()
		update := j.describe(slices.DeleteFunc(slices.Clone(j.tasks), func(t *task) bool { return t.version <= seen }))
		seen = j.version
		r.mu.Unlock()
		if err := send(update); err != nil || update.Over() {
			return err
		}
		select {
		case <-clock:
		case <-j.done:
		case <-ctx.Done():
			return ctx.Err()
		case <-r.term.Done():
			return errDeposed
		}
	}
}

// WithRoom calls use with the fleet as it will be once every booked move has
// arrived and none has left. No job is admitted until use returns.
func (r *Runner) WithRoom(use func(plan.Fleet) error) error {
	r.admitting.Lock()
	defer r.admitting.Unlock()
	r.mu.Lock()
	s := r.snapshot(nil)
	for _, t := range r.booked(s) {
		if h := s.Fleet[t.To]; h != nil {
			groups := map[string]int{}
			maps.Copy(groups, h.Groups)
			groups[t.VM.Group]++
			h.Used, h.Groups = h.Used+t.VM.Memory, groups
		}
	}
	r.mu.Unlock()
	return use(s.Fleet)
}

// forecast brings each job's time left up to date.
func (r *Runner) forecast() {
	r.mu.Lock()
	if len(r.running) == 0 {
		r.mu.Unlock()
		return
	}
	s := r.snapshot(nil)
	tasks := r.booked(s)
	moves := plan.Clone(movesOf(tasks))
	r.mu.Unlock()

	now, left := time.Now(), map[*job]time.Duration{}
	for i, end := range plan.Simulate(s.Fleet, moves) {
		if end < fleet.Forever {
			left[tasks[i].job] = max(left[tasks[i].job], end)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for j, d := range left {
		j.expected = now.Add(d)
	}
}
