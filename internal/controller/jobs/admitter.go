package jobs

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// An admitter turns orders into running jobs. It finds out what package job needs to know.
type admitter struct {
	term     context.Context
	fleet    *inventory.Inventory
	state    *guardedState
	records  *records
	profiler *profiler
	pacer    *pacer

	// room is held from looking at the fleet's free memory until that has been booked. It is
	// taken before the state's lock, and unlike that may be held while waiting for the ledger.
	room sync.Mutex
}

// submit is Runner.Submit.
func (a *admitter) submit(ctx context.Context, req *ferryv1.SubmitJobRequest, user string) (*ferryv1.Job, error) {
	order := proto.CloneOf(cmp.Or(req.Order, &ferryv1.Order{}))
	order.Id = cmp.Or(order.Id, randomID(8))
	if err := job.CheckOrder(order); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	draft := job.New(order, user, time.Now())
	if order.At == nil {
		// The deadline counts from when the order was given, and the client may have had to wait for a leader.
		draft.Due = draft.Due.Add(-min(max(req.Waited.AsDuration(), 0), draft.Due.Sub(draft.Started)))
	}

	known, isNew, err := a.claimID(ctx, draft)
	switch {
	case err != nil:
		return nil, err
	case isNew:
		return a.admitNew(known, draft)
	case known != nil:
		return a.repeat(ctx, known, draft)
	}
	if err := a.admit(draft, func(*job.Trial) error { return nil }); err != nil {
		return nil, err
	}
	return draft.Describe(draft.Ended), nil
}

// claimID returns the job that has the draft's id, once that has been admitted. If there is
// none, it makes an entry for the caller to fill, or for a dry run returns nil. A job that was
// refused gives up its id.
func (a *admitter) claimID(ctx context.Context, draft *job.Job) (known *entry, isNew bool, err error) {
	for {
		var admitted bool
		a.state.with(func(s *state, _ time.Time) {
			known = s.known[draft.ID()]
			if known != nil && known.Outcome == job.JobRefused {
				known = nil
			}
			admitted = known != nil && known.isAdmitted()
			if known == nil && !draft.Order.DryRun {
				known = s.known.add(job.New(draft.Order, draft.User, draft.Started))
				isNew = true
			}
		})
		if known == nil || isNew || admitted {
			return known, isNew, nil
		}
		if err := await(ctx, a.term, known.admitted); err != nil {
			return nil, false, err
		}
	}
}

// admitNew starts a job once the ledger has it, unless it is refused. A refusal is kept for
// `ferry explain`, but only by this controller: the ledger stays as it was.
func (a *admitter) admitNew(j *entry, draft *job.Job) (described *ferryv1.Job, err error) {
	defer close(j.admitted)
	err = a.admit(draft, func(trial *job.Trial) error {
		var durable <-chan struct{}
		a.state.with(func(s *state, now time.Time) {
			j.Become(draft)
			slog.Info("a job has been planned", "job", j.ID(), "user", j.User, "order", j.Order, "vms", len(j.Tasks), "estimate", trial.Estimate, "blockers", len(trial.Blockers), "refused", j.Outcome != "")
			if j.Outcome == "" {
				s.running.Accept(j.Job, now)
				durable = a.records.save(j.Job, s.book.TakeChanged(), now)
			}
		})
		if durable == nil {
			close(j.ended)
			return nil
		}
		select {
		case <-durable:
		case <-a.term.Done():
			return errDeposed
		}
		a.state.update(func(s *state, now time.Time) {
			trial.ReplanRunningJobs()
			s.running.Start(j.Job, now)
		})
		return nil
	})
	a.state.with(func(s *state, now time.Time) {
		if err != nil {
			delete(s.known, j.ID())
			return
		}
		described = j.Describe(now)
	})
	return described, err
}

// repeat answers an order whose id is taken. It changes nothing, unless the id is a schedule's
// and the order differs from that.
func (a *admitter) repeat(ctx context.Context, j *entry, draft *job.Job) (described *ferryv1.Job, err error) {
	var reschedules bool
	order := draft.Order
	a.state.with(func(_ *state, now time.Time) {
		reschedules = j.IsRescheduledBy(order)
		otherTime := order.At != nil && !proto.Equal(order.At, j.Order.At)
		switch {
		case !job.SameGoal(j.Order, order) || otherTime && !reschedules:
			err = fmt.Errorf("job %s already exists with a different order; choose another id, or see `ferry explain %[1]s`", j.ID())
		case reschedules && order.At == nil && !order.Now:
			err = fmt.Errorf("job %s is scheduled; add --at to change its time or --now to begin at once, or follow it with `ferry attach %[1]s`", j.ID())
		}
		described = j.Describe(now)
	})
	switch {
	case err != nil:
		return nil, connect.NewError(connect.CodeAlreadyExists, err)
	case !reschedules && !order.DryRun:
		return described, nil
	}

	var durable <-chan struct{}
	err = a.admit(draft, func(*job.Trial) (err error) {
		a.state.update(func(s *state, now time.Time) {
			described = draft.Describe(now)
			if draft.Outcome != "" {
				return
			}
			if !s.running.Replan(j.Job, draft, now) {
				err = connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("job %s has just begun its moves or ended, and keeps its time", j.ID()))
				return
			}
			described = j.Describe(now)
			durable = a.records.save(j.Job, s.book.TakeChanged(), now)
		})
		return err
	})
	if err != nil || durable == nil {
		return described, err
	}
	return described, await(ctx, a.term, durable)
}

// review repeats a schedule's dry run, and notes whether the schedule is at risk. With open, it
// begins the moves if they are not refused, and reports whether it did.
func (a *admitter) review(j *job.Job, open bool) (opened bool) {
	var draft *job.Job
	a.state.with(func(_ *state, now time.Time) { draft = j.Redraft(now) })
	if draft.Ahead == open {
		return false // inside the window the verdict is that of opening it, and outside that of the watch
	}
	err := a.admit(draft, func(trial *job.Trial) error {
		a.state.update(func(s *state, now time.Time) {
			s.running.NoteRisk(j, draft)
			if open && draft.Outcome == "" && s.running.Replan(j, draft, now) {
				opened = true
				trial.ReplanRunningJobs()
				a.records.save(j, s.book.TakeChanged(), now)
				slog.Info("a schedule has begun its moves", "job", j.ID(), "vms", len(j.Tasks), "estimate", trial.Estimate)
			}
		})
		return nil
	})
	if err != nil && a.term.Err() == nil {
		slog.Warn("a schedule could not be planned", "job", draft.ID(), "error", err)
	}
	return opened
}

// admit plans a draft until the verdict is firm, and concludes it. It then calls decide, while
// the room that the plan found is still free. It goes on even if the client leaves.
func (a *admitter) admit(draft *job.Job, decide func(*job.Trial) error) error {
	if a.fleet.Sync(a.term) != nil {
		return errDeposed
	}
	if err := a.addTasks(draft); err != nil {
		return err
	}
	pending := job.NewAdmission(draft)
	var measuring sync.WaitGroup
	measuring.Go(func() { a.pacer.measure(a.term) })
	a.profile(pending, draft.Tasks, true)
	measuring.Wait()
	draft.Pace = a.pacer.pace()
	var trial *job.Trial
	for {
		a.room.Lock()
		if trial == nil || !trial.StillRefuses() {
			trial = a.plan(pending, draft)
		}
		step := pending.Next(trial, time.Now())
		if step.Kind == job.Decide || a.term.Err() != nil {
			defer a.room.Unlock()
			break
		}
		a.room.Unlock()

		switch step.Kind {
		case job.ProfileAgain:
			next := time.Now().Add(tick) // a host may answer at once, or fail at once
			a.profile(pending, step.Tasks, false)
			wait.For(a.term, time.Until(next))
		case job.CheckHosts:
			a.checkHosts(pending, step.Tasks)
		case job.WaitForHosts:
			wait.For(a.term, tick)
		}
	}
	if a.term.Err() != nil {
		return errDeposed // hosts could no longer be asked, so the verdict may be wrong
	}
	pending.Conclude(trial, time.Now())
	return decide(trial)
}

func (a *admitter) plan(pending *job.Admission, draft *job.Job) (trial *job.Trial) {
	a.state.with(func(s *state, now time.Time) {
		trial = pending.NewTrial(s.running, observe(a.fleet, s.running.ScopeToPlan(draft)), now)
	})
	trial.Plan()
	return trial
}

// withRoom is Runner.WithRoom.
func (a *admitter) withRoom(use func(plan.Fleet) error) error {
	a.room.Lock()
	defer a.room.Unlock()
	var hosts plan.Fleet
	a.state.with(func(s *state, _ time.Time) { hosts = s.running.Room(observe(a.fleet, s.running.Scope())) })
	return use(hosts)
}

// profile finds out how the tasks' VMs write. With useCache, a recent profile will do.
func (a *admitter) profile(pending *job.Admission, tasks []*job.Task, useCache bool) {
	maxAge := map[string]time.Duration{}
	if useCache {
		a.state.with(func(s *state, _ time.Time) {
			for _, t := range tasks {
				switch {
				case s.running.IsCopyingAhead(t.VM.Name):
					maxAge[t.VM.Name] = preparedProfileLifetime
				case t.Parent.IsWatched():
					maxAge[t.VM.Name] = watchedProfileLifetime
				default:
					maxAge[t.VM.Name] = profileLifetime
				}
			}
		})
	}
	cached := a.profiler.cached(maxAge)
	byHost := map[string][]string{}
	for _, t := range tasks {
		host, _ := a.fleet.Host(t.From)
		if _, isCached := cached[t.VM.Name]; !isCached && !host.Report.Silent() && t.VM.Hypervisor.Abilities().Moves() {
			byHost[t.From] = append(byHost[t.From], t.VM.Name)
		}
	}
	profiles := a.profiler.fetch(a.term, byHost)
	maps.Copy(profiles, cached)
	pending.AddProfiles(tasks, profiles, len(cached) == 0)
}

// checkHosts asks the tasks' destinations whether they can run the VMs.
func (a *admitter) checkHosts(pending *job.Admission, tasks []*job.Task) {
	byHost := map[string][]string{}
	for _, t := range tasks {
		byHost[t.To] = append(byHost[t.To], t.VM.Name)
	}
	answers := askAll(a.term, a.fleet, byHost, func(ctx context.Context, agent agentv1.AgentServiceClient, vms []string) (*connect.Response[agentv1.AdmitResponse], error) {
		return agent.Admit(ctx, connect.NewRequest(&agentv1.AdmitRequest{Vms: vms}))
	})
	for _, t := range tasks {
		pending.SetCompatibility(t, answers[t.To].GetObstacles()[t.VM.Name])
	}
}

// addTasks gives a draft a task for each VM that its order concerns. The draft of a new order
// first gets its hosts.
func (a *admitter) addTasks(draft *job.Job) error {
	order := draft.Order
	if len(draft.Places()) == 0 {
		hostsOf, err := a.findPlaces(slices.Concat(order.Places(), order.Exclude, []string{order.To}))
		if err != nil {
			return err
		}
		a.state.with(func(s *state, _ time.Time) { s.running.Assign(draft, hostsOf, observe(a.fleet, job.Scope{})) })
	}
	switch {
	case draft.HasPlace():
		var scope job.Scope
		scope.Include(draft)
		draft.AddVMsToDrain(observe(a.fleet, scope))
	case draft.IsReturn():
		a.state.with(func(s *state, _ time.Time) { s.running.AddVMsToReturn(draft, a.fleet.VM) })
	default:
		return addVMsToMove(draft, a.fleet)
	}
	return nil
}

// findPlaces names the hosts with agents in each rack or host.
func (a *admitter) findPlaces(places []string) (map[string][]string, error) {
	hostsOf := map[string][]string{}
	for _, place := range places {
		if place == "" || hostsOf[place] != nil {
			continue
		}
		hosts := a.fleet.Hosts(place)
		if len(hosts) == 0 {
			return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no host or rack is named %q; see `ferry host list`", place))
		}
		for _, h := range hosts {
			if h.HasAgent() {
				hostsOf[place] = append(hostsOf[place], h.Name)
			}
		}
	}
	return hostsOf, nil
}

// addVMsToMove adds the VMs that the order names, by their own names or by their groups'.
func addVMsToMove(draft *job.Job, hosts *inventory.Inventory) error {
	for _, name := range draft.Order.Move {
		var vms []fleet.VM
		if vm, exists := hosts.VM(name); exists {
			vms = append(vms, vm)
		} else if name != "" {
			vms = hosts.VMs(func(vm fleet.VM) bool { return vm.Group == name })
		}
		if len(vms) == 0 {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("no VM or group is named %q; see `ferry vm list`", name))
		}
		for _, vm := range slices.DeleteFunc(vms, func(vm fleet.VM) bool { return draft.ByVM[vm.Name] != nil }) {
			draft.Add(vm.Spec, vm.Host)
		}
	}
	return nil
}
