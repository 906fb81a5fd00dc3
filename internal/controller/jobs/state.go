package jobs

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A state is all that the runner's goroutines share, with every job, task and attempt in it.
type state struct {
	running *job.State
	health  *health.Tracker
	book    *maintenance.Book
	known   catalog
}

// A guardedState is a state that can be reached only under its lock.
type guardedState struct {
	execute func(*state, job.Action, time.Time) // must not block
	records *records
	changed chan struct{} // wakes the runner's loop

	mu    sync.Mutex
	state state
}

// with calls use under the lock, and then saves and executes what came of it.
func (g *guardedState) with(use func(s *state, now time.Time)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	use(&g.state, now)
	if changed := g.state.book.TakeChanged(); len(changed) > 0 {
		g.records.save(nil, changed, now)
	}
	for _, action := range g.state.running.TakeActions() {
		g.execute(&g.state, action, now)
	}
}

// update is with, for a change that the runner's loop should see at once.
func (g *guardedState) update(change func(s *state, now time.Time)) {
	g.with(change)
	g.wakeLoop()
}

func (g *guardedState) wakeLoop() { wait.Wake(g.changed) }

// A catalog holds the jobs that are being admitted, are running or have ended, by id.
type catalog map[string]*entry

// An entry is a job, with channels on which to wait for it.
type entry struct {
	*job.Job
	admitted chan struct{} // closed once the job is running, refused or forgotten
	ended    chan struct{}
}

func (e *entry) isAdmitted() bool {
	select {
	case <-e.admitted:
		return true
	default:
		return false
	}
}

func (c catalog) add(j *job.Job) *entry {
	c[j.ID()] = &entry{j, make(chan struct{}), make(chan struct{})}
	return c[j.ID()]
}

func (c catalog) find(id string) (*entry, error) {
	if c[id] == nil {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no job is named %q; see `ferry history`", id))
	}
	return c[id], nil
}

func (c catalog) newestFirst() (jobs []*job.Job) {
	for _, e := range c {
		jobs = append(jobs, e.Job)
	}
	slices.SortFunc(jobs, func(a, b *job.Job) int { return b.Started.Compare(a.Started) })
	return jobs
}

// observe copies from the inventory what the pure packages need to know about a scope.
func observe(hosts *inventory.Inventory, scope job.Scope) *job.View {
	snapshot := hosts.Snapshot(scope.VMs, scope.Places)
	v := &job.View{
		Fleet: snapshot.Fleet, VMs: make(map[string]job.VM, len(snapshot.VMs)), Forgotten: snapshot.Forgotten, LostHolds: snapshot.LostHolds,
		Destinations: map[string]attempt.Destination{}, SilentSince: map[string]time.Time{}, Unsure: map[string]*ferryv1.Blocker{},
	}
	for name, vm := range snapshot.VMs {
		v.VMs[name] = job.VM{VM: vm.VM, State: vm.State, Stale: vm.Stale, SpareAt: vm.SpareAt}
	}
	for name := range snapshot.Unsure {
		v.Unsure[name] = inventory.Unheard(name)
	}
	for name, h := range snapshot.Fleet {
		if !h.Silent {
			continue
		}
		if host, _ := hosts.Host(name); host.Report.Silent() {
			v.SilentSince[name] = host.Report.Failing
		}
	}
	for vm, name := range scope.Destinations {
		host, _ := hosts.Host(name)
		v.Destinations[vm] = attempt.Destination{Silent: host.Report.Silent(), HasCopy: host.Report.CopyOf(vm) != nil, PolledAt: host.Report.Asked}
	}
	return v
}
