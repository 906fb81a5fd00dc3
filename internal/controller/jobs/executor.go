package jobs

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// An executor carries out the actions that package job asks for. It is called under
// the state's lock, so it does all slow work in goroutines.
type executor struct {
	term     context.Context
	ledger   *ledger.Client
	fleet    *inventory.Inventory
	permits  *pki.Authority
	events   *events.Log
	state    *guardedState
	records  *records
	profiler *profiler
	pacer    *pacer
	review   func(schedule *job.Job, open bool) (opened bool)
	forecast func()
	reassign Reassigner
	work     *sync.WaitGroup

	followers  map[*attempt.Attempt]*follower // used only under the state's lock
	inProgress sync.Map                       // the names that were given to startOnce
}

func (e *executor) execute(s *state, action job.Action, now time.Time) {
	switch a := action.(type) {
	case job.StartMove:
		record, _ := e.fleet.VM(a.Task.VM.Name) // if it has just been deleted, the source refuses
		e.follow(a.Task, a.Attempt, &start{a.Grant, e.permits.PermitToMove(record, a.Attempt.Move)})
	case job.AttachToMove:
		slog.Info("attaching to a move", "vm", a.Task.VM.Name, "move", a.Attempt.ID, "from", a.Attempt.From, "to", a.Attempt.To, "job", a.Task.Parent.ID())
		e.follow(a.Task, a.Attempt, nil)
	case job.TakeOverMove:
		e.followers[a.Attempt].task = a.Task
		e.fleet.SetCopyingAhead(a.Attempt.ID, a.Task.Parent.Ahead)
	case job.InstructSource:
		wait.Wake(e.followers[a.Attempt].instruct)
	case job.MoveEnded:
		e.followers[a.Attempt].stop()
		e.pacer.leave(e.followers[a.Attempt].ticket)
		delete(e.followers, a.Attempt)
		e.events.End(a.Task.VM.Name, a.Attempt.ID, a.Report)
		e.fleet.SetCopyingAhead(a.Attempt.ID, false)
		slog.Info("a move has ended", "vm", a.Task.VM.Name, "move", a.Attempt.ID, "from", a.Attempt.From, "to", a.Attempt.To, "job", a.Task.Parent.ID(), "outcome", a.Report.Outcome, "reason", a.Report.Reason)
	case job.FetchProfiles:
		vms := vmNames(a.Tasks)
		e.startOnce("profile "+a.Host, func() { e.fetchProfiles(a.Host, vms, a.Tasks) })
	case job.ForgetProfile:
		e.profiler.forget(a.VM)
	case job.ForecastNow:
		e.startOnce("forecast", e.forecast)
	case job.Survey:
		places := a.Job.Places()
		e.startOnce("survey "+a.Job.ID(), func() { e.survey(a.Job, places) })
	case job.OpenWindow:
		e.startOnce("open "+a.Job.ID(), func() { e.openWindow(a.Job) })
	case job.EditHosts:
		e.startOnce("edit hosts", func() { e.editHosts(a.Edits) })
	case job.Reassign:
		e.startOnce("reassign "+a.VM.Name, func() { e.reassignStopped(a) })
	case job.SaveTask:
		e.records.saveTask(a.Task)
	case job.SaveJob:
		e.records.save(a.Job, nil, now)
	case job.JobEnded:
		e.records.save(a.Job, nil, now)
		close(s.known[a.Job.ID()].ended)
		slog.Info("a job has ended", "job", a.Job.ID(), "outcome", a.Job.Outcome, "took", now.Sub(a.Job.Started))
	case job.WarnOfSlowHost:
		slog.Warn("a host receives slowly, and moves will avoid it for a while", "host", a.Host, "rate", a.Rate.String())
	default:
		panic(fmt.Sprintf("the job runner cannot execute %T", action))
	}
}

// follow starts the attempt at its source, or without a start attaches to it, and stays in touch until the move has ended.
func (e *executor) follow(t *job.Task, a *attempt.Attempt, first *start) {
	ctx, stop := context.WithCancel(e.term)
	f := &follower{fleet: e.fleet, events: e.events, state: e.state, task: t, attempt: a, vm: t.VM.Name, instruct: make(chan struct{}, 1), stop: stop}
	f.pacer = e.pacer
	f.ticket = e.pacer.join(t.VM, first == nil, f.instruct)
	e.followers[a] = f
	e.fleet.SetCopyingAhead(a.ID, t.Parent.Ahead)
	e.work.Go(func() { f.receiveReports(ctx, first) })
	e.work.Go(func() { f.sendInstructions(ctx) })
}

// startOnce does work in the background, unless work of that name is already being done.
func (e *executor) startOnce(name string, do func()) {
	if _, started := e.inProgress.LoadOrStore(name, true); started {
		return
	}
	e.work.Go(func() {
		do()
		e.inProgress.Delete(name)
		e.state.wakeLoop()
	})
}

func (e *executor) fetchProfiles(host string, vms []string, tasks []*job.Task) {
	profiles := e.profiler.fetch(e.term, map[string][]string{host: vms})
	e.state.update(func(s *state, _ time.Time) {
		for i, t := range tasks {
			if p, answered := profiles[vms[i]]; answered {
				s.running.SetProfile(t, p)
			}
		}
	})
	if len(profiles) < len(vms) {
		wait.For(e.term, tick) // the next turn will ask again
	}
}

func (e *executor) survey(j *job.Job, places []string) {
	var blockers []*ferryv1.Blocker
	for _, place := range places {
		_, isOneHost := e.fleet.Host(place)
		for _, b := range e.fleet.Survey(e.term, place) {
			// A host that the store has forgotten may be in any rack, but it is not this host.
			if !isOneHost || b.Kind != ferryv1.BlockedByStranger {
				blockers = append(blockers, b)
			}
		}
	}
	err := e.fleet.Sync(e.term)
	e.state.update(func(*state, time.Time) {
		j.Unaccounted = blockers
		j.Surveyed = len(blockers) == 0 && err == nil
	})
	if len(blockers) > 0 {
		wait.For(e.term, surveyInterval)
	}
}

func (e *executor) openWindow(j *job.Job) {
	if opened := e.review(j, true); !opened {
		wait.For(e.term, reopenInterval) // the next turn will ask again
	}
}

func (e *executor) reassignStopped(a job.Reassign) {
	if err := e.reassign(e.term, a.VM, a.To); err != nil && wait.For(e.term, surveyInterval) {
		slog.Warn("could not give a stopped VM to another host, and will try again", "vm", a.VM.Name, "to", a.To, "error", err)
	}
}

func (e *executor) editHosts(edits map[string]job.HostEdit) {
	hosts := slices.Sorted(maps.Keys(edits))
	err := e.ledger.UpdateHosts(e.term, hosts, func(h *fleet.Host) { edits[h.Name].Apply(h) })
	if err == nil {
		err = e.fleet.Sync(e.term)
	}
	if err != nil {
		if wait.For(e.term, tick) {
			slog.Warn("could not record which hosts are held, and will try again", "hosts", hosts, "error", err)
		}
		return
	}
	for _, name := range hosts {
		e.fleet.ForgetLostHolds(name, edits[name].Lost)
	}
}
