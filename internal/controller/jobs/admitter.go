package jobs

import (
	"cmp"
	"context"
	"errors"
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
	j := job.New(order, user, time.Now())
	if order.At == nil {
		// The deadline counts from when the order was given, and the client may have had to wait for a leader.
		j.Due = j.Due.Add(-min(max(req.Waited.AsDuration(), 0), j.Due.Sub(j.Started)))
	}
	if order.DryRun {
		if err := a.admit(j); err != nil {
			return nil, err
		}
		return j.Describe(j.Ended), nil
	}
	return a.admitOnce(ctx, j)
}

// admitOnce admits a job, unless one with its id is known. It returns whichever has the id.
func (a *admitter) admitOnce(ctx context.Context, j *job.Job) (described *ferryv1.Job, err error) {
	var known *entry
	a.state.with(func(s *state, _ time.Time) {
		if known = s.known[j.ID()]; known == nil {
			known = s.known.add(j)
		}
	})
	if !job.SameGoal(known.Order, j.Order) {
		return nil, connect.NewError(connect.CodeAlreadyExists, fmt.Errorf("job %s already exists with a different order; choose another id, or see `ferry explain %[1]s`", j.ID()))
	}
	if known.Job == j {
		err := a.admit(j)
		a.state.with(func(s *state, _ time.Time) {
			if err != nil {
				delete(s.known, j.ID())
			} else if j.Outcome == ferryv1.Refused {
				close(known.ended)
			}
		})
		close(known.admitted)
		if err != nil {
			return nil, err
		}
	}
	select {
	case <-known.admitted:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	a.state.with(func(s *state, now time.Time) {
		if known := s.known[j.ID()]; known != nil {
			described = known.Describe(now)
		} else {
			err = connect.NewError(connect.CodeUnavailable, errors.New("another request with the same id has just failed; submit the order again"))
		}
	})
	return described, err
}

// admit plans a job until the verdict is firm, and starts it unless it is refused or a dry
// run. It goes on even if the client leaves.
func (a *admitter) admit(j *job.Job) error {
	if a.fleet.Sync(a.term) != nil {
		return errDeposed
	}
	draft := job.New(j.Order, j.User, j.Started)
	draft.Due = j.Due
	if err := a.addTasks(draft); err != nil {
		return err
	}
	pending := job.NewAdmission(draft)
	a.profile(pending, draft.Tasks, true)
	var trial *job.Trial
	for {
		var (
			step job.Step
			err  error
		)
		trial, step, err = a.try(pending, trial, draft, j)
		if err != nil {
			return err
		}
		switch step.Kind {
		case job.Decide:
			return nil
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
}

// try plans the draft once, unless the last trial still refuses it. If the verdict is firm,
// try applies it to the job while the room that the plan found is still free.
func (a *admitter) try(pending *job.Admission, trial *job.Trial, draft, j *job.Job) (*job.Trial, job.Step, error) {
	a.room.Lock()
	defer a.room.Unlock()

	if trial == nil || !trial.StillRefuses() {
		a.state.with(func(s *state, now time.Time) {
			scope := s.running.Scope()
			scope.Include(draft)
			view := observe(a.fleet, scope)
			view.ApplyCordons(append(s.running.Jobs(), draft))
			trial = pending.NewTrial(view, s.running.Bookings(view), now)
		})
		trial.Plan()
	}
	if a.term.Err() != nil {
		return nil, job.Step{}, errDeposed // hosts could no longer be asked, so the verdict may be wrong
	}
	step := pending.Next(trial, time.Now())
	if step.Kind != job.Decide {
		return trial, step, nil
	}
	return trial, step, a.decide(pending, trial, j)
}

// decide applies a firm verdict. A job that is admitted starts once the ledger has recorded it.
func (a *admitter) decide(pending *job.Admission, trial *job.Trial, j *job.Job) error {
	var (
		durable  <-chan struct{}
		admitted bool
	)
	a.state.with(func(_ *state, now time.Time) {
		pending.Apply(j, trial, now)
		if admitted = j.Outcome == ""; !j.Order.DryRun {
			durable = a.records.saveJob(j, now)
			slog.Info("a job has been planned", "job", j.ID(), "user", j.User, "order", j.Order, "vms", len(j.Tasks), "estimate", trial.Estimate, "blockers", len(trial.Blockers), "refused", !admitted)
		}
	})
	if !admitted {
		return nil
	}
	select {
	case <-durable:
	case <-a.term.Done():
		return errDeposed
	}
	a.state.update(func(s *state, _ time.Time) {
		trial.ReplanRunningJobs()
		s.running.Start(j)
	})
	return nil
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
				if maxAge[t.VM.Name] = profileLifetime; s.running.IsCopyingAhead(t.VM.Name) {
					maxAge[t.VM.Name] = preparedProfileLifetime
				}
			}
		})
	}
	cached := a.profiler.cached(maxAge)
	byHost := map[string][]string{}
	for _, t := range tasks {
		host, _ := a.fleet.Host(t.From)
		if _, isCached := cached[t.VM.Name]; !isCached && !host.Report.Silent() && t.VM.Hypervisor != fleet.External {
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

// addTasks gives a draft a task for each VM that its order names.
func (a *admitter) addTasks(draft *job.Job) error {
	order := draft.Order
	for _, place := range append([]string{order.Drain, order.To, order.ReturnTo}, order.Then...) {
		if place != "" && len(a.fleet.Hosts(place)) == 0 {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("no host or rack is named %q; see `ferry host list`", place))
		}
	}
	switch {
	case order.Drain != "":
		draft.AddVMsToDrain(observe(a.fleet, job.Scope{Places: []string{order.Drain}}))
	case order.ReturnTo != "":
		a.state.with(func(s *state, _ time.Time) { addVMsToReturn(draft, s.known.newestFirst(), a.fleet) })
	default:
		return addVMsToMove(draft, a.fleet)
	}
	return nil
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

// addVMsToReturn adds the VMs that were drained from the order's place and are still away
// from it. Each is to go back to the host that it left.
func addVMsToReturn(draft *job.Job, newestFirst []*job.Job, hosts *inventory.Inventory) {
	place := draft.Order.ReturnTo
	for _, home := range hosts.Hosts(place) {
		for _, name := range job.DrainedFrom(home.Name, newestFirst) {
			vm, exists := hosts.VM(name)
			here, known := hosts.Host(vm.Host)
			if back := known && plan.In(here.Host, place); exists && !back && draft.ByVM[name] == nil {
				draft.Add(vm.Spec, vm.Host).Within = home.Name
			}
		}
	}
}
