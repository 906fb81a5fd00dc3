package jobs

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A VM that seems too hot to move may be in a burst. It is watched for so long, and
// so many times, since time also passes in a stall. A refusal should still come
// within two seconds.
const (
	watchFor   = 1200 * time.Millisecond
	leastLooks = 4
)

// busy is the kind of blocker for a VM that is in no state to be moved.
const busy plan.Kind = "busy"

// A trial is a new job planned beside those that are running.
type trial struct {
	plan.Verdict
	at     time.Time
	booked []*task      // of the running jobs
	clones []*plan.Move // of those, as they would be

	awaitsHosts bool
}

func (t trial) refused(j *job) bool {
	return slices.ContainsFunc(t.Blockers, func(b plan.Blocker) bool { return !j.Partial || b.Move == nil })
}

// weigh plans a draft until the verdict is firm: no job is refused on an old
// profile, a passing burst, or a host that is only restarting. It returns with
// r.admitting held, so that the room which it found is still there.
func (r *Runner) weigh(j *job) trial {
	looks := 0 // that have brought new profiles
	if r.observe(j.tasks, true) {
		looks++
	}
	for {
		r.admitting.Lock()
		t := r.try(j)
		elapsed, left := time.Since(j.started), time.Until(j.due)

		var hot []*task
		for _, b := range t.Blockers {
			switch {
			case looks >= leastLooks && elapsed > watchFor, elapsed > min(patience, left):
			case b.Kind == plan.Policy && b.Move != nil:
				hot = append(hot, j.byVM[b.Move.VM.Name])
			case b.Kind == plan.Deadline && (looks == 0 || t.WireBound < left && t.Estimate > t.WireBound*5/4):
				hot = j.tasks // it is their writing that would make it late
			}
		}
		untested := untested(j)
		if r.term.Err() != nil || len(hot)+len(untested) == 0 && (!t.awaitsHosts || elapsed > min(patience, left)) {
			return t
		}
		r.admitting.Unlock()

		switch {
		case len(hot) > 0:
			// A host may answer at once, or not at all.
			next := time.Now().Add(tick)
			if r.observe(hot, false) {
				looks++
			}
			wait.For(r.term, time.Until(next))
		case len(untested) > 0:
			r.testHosts(j, untested)
		default:
			wait.For(r.term, tick)
		}
	}
}

// observe gets profiles for tasks, and gives each the one to plan by. It
// reports whether it got any, and reused none.
func (r *Runner) observe(tasks []*task, reuse bool) (fresh bool) {
	fresh = true
	byHost := map[string][]string{}
	r.mu.Lock()
	for _, t := range tasks {
		host, _ := r.fleet.Host(t.From)
		if p, known := r.profiles[t.VM.Name]; reuse && known && time.Since(p.taken) < profileKeeps {
			t.see(p.Profile)
			fresh = false
		} else if !host.Report.Silent() && t.VM.Hypervisor != fleet.External {
			byHost[t.From] = append(byHost[t.From], t.VM.Name)
		}
	}
	r.mu.Unlock()

	profiles := r.fetchProfiles(byHost)
	for _, t := range tasks {
		switch p, answered := profiles[t.VM.Name]; {
		case answered:
			t.see(p)
		case !t.profiled:
			t.SetProfile(unseen(t.VM))
		}
	}
	return fresh && len(profiles) > 0
}

// try plans a draft against the fleet as it is now, and changes nothing else. It
// heeds no shun and no suspicion, which pass sooner than a job.
func (r *Runner) try(j *job) trial {
	r.mu.Lock()
	s, t := r.snapshot(j), trial{at: time.Now()}
	s.Fleet, j.Deadline = s.configured, j.lastCall().Sub(t.at)
	wanted, unfit := r.triage(j, s)
	t.booked = slices.DeleteFunc(r.booked(s), func(other *task) bool { return slices.Contains(wanted, j.byVM[other.VM.Name]) })
	t.clones = unshunned(t.booked)
	r.mu.Unlock()

	for _, m := range t.clones {
		// A move to a host that this job would close will be called back.
		if m.Stage != plan.Handed && m.To != "" && !s.Fleet.Welcomes(m, m.To) {
			m.Stage, m.Sent, m.Left = plan.Queued, 0, 0
		}
	}
	t.Verdict = plan.Admit(s.Fleet, t.clones, movesOf(wanted))
	t.awaitsHosts = awaitsHosts(s.Fleet, t, wanted)
	t.Blockers = append(unfit, t.Blockers...)

	// The job also lasts as long as those that are moving its VMs for it.
	if slices.ContainsFunc(t.clones, func(m *plan.Move) bool { return j.byVM[m.VM.Name] != nil }) {
		for i, end := range plan.Simulate(s.Fleet, slices.Concat(t.clones, movesOf(wanted)))[:len(t.clones)] {
			if j.byVM[t.clones[i].VM.Name] != nil && end < fleet.Forever {
				t.Estimate = max(t.Estimate, end)
			}
		}
	}
	return t
}

// triage finds the tasks of a draft that need a plan now, and those that no plan
// could help. The others' VMs are there already, or must wait for another job.
func (r *Runner) triage(j *job, s snapshot) (wanted []*task, unfit []plan.Blocker) {
	acting := r.acting()
	for _, t := range j.tasks {
		t.To, t.Barred = "", t.obstacles
		vm, ahead, moving := s.VMs[t.VM.Name], acting[t.VM.Name], r.moving[t.VM.Name]
		here := s.Fleet[vm.Host]
		if vm.Stale {
			t.origin = "" // it may have moved since its record was written
		}
		waits := ahead != nil && !j.overtakes(ahead.job) || moving != nil && (moving.Stage == plan.Handed || j.drains() && moving.Sent > 0)
		if b, stuck := unmovable(t, vm.State); stuck {
			unfit = append(unfit, b)
		} else if here != nil && !t.arrived(here.Host) && (!waits || t.Within != "" && s.Fleet.Closed(t.Within)) {
			t.From, wanted = here.Name, append(wanted, t)
		}
	}
	return wanted, unfit
}

// unmovable is the blocker of a VM that no plan could move.
func unmovable(t *task, state string) (plan.Blocker, bool) {
	b, name := plan.Blocker{Kind: busy, Move: &t.Move}, t.VM.Name
	switch {
	case t.VM.Hypervisor == fleet.External:
		b.Kind, b.Reason, b.Cure = plan.Hypervisor, name+" is external: Ferry connects it, but does not run it", "delete it, and create it on the other host"
	case state == ferryv1.InDoubt:
		b.Reason, b.Cure = name+" is in doubt: the destination of its last move vanished", "ferry recover "+name
	case state == ferryv1.Lost && !t.job.drains():
		b.Reason, b.Cure = fmt.Sprintf("%s is lost: %s holds no copy of it", name, t.From), "delete it, and create it again"
	}
	return b, b.Reason != ""
}

// awaitsHosts reports whether a blocker would be lifted if silent hosts answered.
func awaitsHosts(f plan.Fleet, t trial, wanted []*task) bool {
	if len(t.Blockers) == 0 {
		return false
	}
	hoped, silent := answering(f, func(string) bool { return true })
	return silent && len(plan.Admit(hoped, plan.Clone(t.clones), plan.Clone(movesOf(wanted))).Blockers) < len(t.Blockers)
}

// untested is the guests whose destination has not been asked if it can run
// them, by destination. Any host can run a stand-in.
func untested(j *job) map[string][]string {
	byHost := map[string][]string{}
	for _, t := range j.tasks {
		if _, asked := t.obstacles[t.To]; t.VM.Hypervisor == fleet.QEMU && t.To != "" && !asked {
			byHost[t.To] = append(byHost[t.To], t.VM.Name)
		}
	}
	return byHost
}

// testHosts asks hosts whether they can run guests. One that does not say is taken to
// be able: it is asked again when the move begins.
func (r *Runner) testHosts(j *job, byHost map[string][]string) {
	answers := askAll(r, byHost, func(ctx context.Context, agent agentv1.AgentServiceClient, vms []string) (*connect.Response[agentv1.AdmitResponse], error) {
		return agent.Admit(ctx, connect.NewRequest(&agentv1.AdmitRequest{Vms: vms}))
	})
	for host, vms := range byHost {
		for _, vm := range vms {
			t := j.byVM[vm]
			if t.obstacles == nil {
				t.obstacles = map[string]string{}
			}
			t.obstacles[host] = answers[host].GetObstacles()[vm]
		}
	}
}

// take makes the job what its draft and trial say, and ends it if it has an
// outcome already.
func (j *job) take(draft *job, t trial, outcome string) {
	j.Job, j.tasks, j.byVM, j.version = draft.Job, draft.tasks, draft.byVM, draft.version
	j.expected = t.at.Add(t.Estimate)
	j.promise = &ferryv1.Plan{
		Estimate: durationpb.New(j.expected.Sub(j.started)), WireBound: durationpb.New(t.WireBound),
		Bottleneck: t.Bottleneck, BottleneckRate: float64(t.BottleneckRate), Bytes: int64(t.Bytes),
	}
	for _, task := range j.tasks {
		task.job, task.Job = j, &j.Job
		if task.To != "" {
			task.noteForecast()
		}
	}
	for _, b := range t.Blockers {
		subject := ""
		if b.Move != nil {
			subject = b.Move.VM.Name
			j.byVM[subject].set(ferryv1.Refused, b.Reason)
		}
		j.promise.Blockers = append(j.promise.Blockers, &ferryv1.Blocker{Kind: string(b.Kind), Subject: subject, Reason: b.Reason, Detail: b.Detail, Cure: b.Cure})
	}
	if outcome == ferryv1.Refused {
		for _, task := range j.tasks {
			task.set(ferryv1.Refused, cmp.Or(task.reason, "the job was refused as a whole"))
		}
	}
	if outcome != "" {
		j.end(outcome, time.Now())
	}
}
