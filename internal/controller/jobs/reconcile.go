package jobs

import (
	"crypto/rand"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// reconcile is one turn of the loop: learn what has happened, and do what is
// left to do.
func (r *Runner) reconcile() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, s := time.Now(), r.snapshot(nil)

	acting := r.acting()
	for name, t := range r.moving {
		r.review(t, acting[name], s, now)
	}
	for _, j := range r.running {
		j.standStill(now)
		j.sample(s, now, false)
		j.Deadline = j.due.Sub(now)
		j.gather(s)
		r.survey(j)
	}
	acting = r.acting()
	for name, vm := range s.VMs {
		if vm.Move.UnderWay() && r.moving[name] == nil {
			r.adopt(vm.VM, acting[name], s)
		}
	}
	for _, j := range r.running {
		for _, t := range j.tasks {
			if !t.over() && t.attempt == nil {
				r.consider(t, acting[t.VM.Name] == t && r.moving[t.VM.Name] == nil, s, now)
			}
		}
		j.windDown()
	}
	tasks := r.booked(s)
	r.equip(tasks, s, now)
	r.place(tasks, s, now)
	r.dispatch(tasks, s, now)

	r.cordon(s)
	r.running = slices.DeleteFunc(r.running, func(j *job) bool { return r.conclude(j, tasks, s, now) })
}

// A snapshot is the inventory's, with the hosts of every drain closed even if
// the ledger does not show that yet.
type snapshot struct {
	inventory.Snapshot
	uncordoned []string // those that it does not

	// configured is the Fleet before any host's link is taken for slow. Nothing is
	// refused or given up by a mere suspicion.
	configured plan.Fleet
}

func (r *Runner) snapshot(extra *job) snapshot {
	jobs := r.running
	if extra != nil {
		jobs = append(slices.Clip(jobs), extra)
	}
	names, places := slices.Collect(maps.Keys(r.moving)), []string(nil)
	for _, j := range jobs {
		names = slices.AppendSeq(names, maps.Keys(j.byVM))
		if j.drains() {
			places = append(places, j.order.Drain)
		}
	}
	s := snapshot{Snapshot: r.fleet.Snapshot(names, places)}
	for name, h := range s.Fleet {
		if !h.Cordoned && (slices.Contains(places, name) || slices.Contains(places, h.Rack)) {
			h.Cordoned, s.uncordoned = true, append(s.uncordoned, name)
		}
	}
	for _, j := range jobs {
		j.anticipate(s)
	}
	s.configured, s.Fleet = s.Fleet, r.allowForSlowness(s.Fleet, time.Now())
	return s
}

// in reports whether the named host is in the place.
func (s snapshot) in(host, place string) bool {
	h := s.Fleet[host]
	return h != nil && plan.In(h.Host, place)
}

// acting picks, for each VM, the one task that may move it next.
func (r *Runner) acting() map[string]*task {
	acting := map[string]*task{}
	for _, j := range r.running {
		for _, t := range j.tasks {
			if ahead := acting[t.VM.Name]; !t.over() && (ahead == nil || j.overtakes(ahead.job)) {
				acting[t.VM.Name] = t
			}
		}
	}
	return acting
}

// overtakes reports whether the job moves a VM that an earlier job also wants to.
// A drain only wants it gone, and so gives way to a move, or to a drain that is
// in more of a hurry. Moves take turns.
func (j *job) overtakes(earlier *job) bool {
	return earlier.drains() && (!j.drains() || j.due.Before(earlier.due))
}

// adopt attaches to a move that another leader began. One that no job wants is
// followed too, since it holds memory, but is asked to stop.
func (r *Runner) adopt(vm fleet.VM, t *task, s snapshot) {
	if to := s.Fleet[vm.Move.To]; t == nil || to == nil || !t.arrived(to.Host) {
		t = newJob(nil, "", time.Now()).add(vm.Spec, vm.Move.From)
		t.set(ferryv1.Aborted, "no job asks for this move")
	}
	slog.Info("attaching to a move", "vm", vm.Name, "move", vm.Move.ID, "from", vm.Move.From, "to", vm.Move.To, "job", t.job.id())
	t.VM = vm.Spec
	if !t.profiled {
		t.SetProfile(unseen(vm.Spec))
	}
	r.begin(t, vm.Move, &agentv1.SendRequest{})
}

// booked is the tasks that hold memory at a destination, or want to: oldest job
// first, and at most one for a VM.
func (r *Runner) booked(s snapshot) (tasks []*task) {
	acting := r.acting()
	counts := func(t *task) bool {
		vm, exists := s.VMs[t.VM.Name]
		// Once its move has settled a VM counts at its destination by itself.
		return exists && vm.State != ferryv1.Lost && !t.attempt.isVoid() && vm.Host == t.From && s.Fleet[t.From] != nil && (t.To == "" || s.Fleet[t.To] != nil)
	}
	for _, j := range r.running {
		for _, t := range j.tasks {
			next := acting[t.VM.Name] == t && r.moving[t.VM.Name] == nil
			if (next || t.attempt != nil) && counts(t) {
				tasks = append(tasks, t)
			}
		}
	}
	for _, t := range r.moving {
		if !slices.Contains(r.running, t.job) && counts(t) {
			tasks = append(tasks, t)
		}
	}
	return tasks
}

// equip asks for the profiles that tasks lack. Until it has one, a queued task
// is held, and a move under way is taken for a hot one.
func (r *Runner) equip(tasks []*task, s snapshot, now time.Time) {
	lacking := map[string][]*task{}
	for _, t := range tasks {
		t.Alone = t.troubled || !t.profiled && t.attempt != nil
		if t.profiled || t.over() || t.Stage == plan.Handed {
			continue
		}
		if t.Profile().Memory == 0 {
			t.SetProfile(unseen(t.VM))
		}
		if !now.Before(t.notBefore) && !s.Fleet[t.From].Silent {
			lacking[t.From] = append(lacking[t.From], t)
		}
	}
	for host, tasks := range lacking {
		r.reprofile(host, tasks)
	}
}

// dispatch starts moves and changes shares, as the schedule says.
func (r *Runner) dispatch(tasks []*task, s snapshot, now time.Time) {
	byMove := byTheirMoves(tasks)
	for _, g := range plan.Schedule(s.Fleet, movesOf(tasks)) {
		t := byMove[g.Move]
		if t.attempt != nil {
			t.grant(g.Share)
			continue
		}
		t.Share = g.Share
		t.noteForecast()
		r.begin(t, fleet.Move{ID: strings.ToLower(rand.Text()[:16]), From: t.From, To: t.To}, &agentv1.SendRequest{
			To: t.To, DeadlineNs: int64(t.job.lastCall().Sub(now)),
			PathRate: float64(g.Path), Share: wireShare(g.Share), Profile: agentv1.ProfileOf(t.Profile()),
		})
	}
}

// conclude ends the job if nothing is left to do for it, and reports whether it
// did.
func (r *Runner) conclude(j *job, booked []*task, s snapshot, now time.Time) bool {
	j.holdup = nil
	if slices.ContainsFunc(j.tasks, func(t *task) bool { return !t.over() }) {
		return false
	}
	outcome := j.result()
	if j.drains() {
		if j.holdup = j.findHoldup(booked, s); j.holdup != nil {
			if now.Before(j.lastCall()) && j.cancellation() == nil {
				return false
			}
			outcome = ferryv1.Partial
		}
	}
	j.sample(s, now, true)
	j.end(outcome, now)
	r.journal.saveJob(j)
	r.carryOn(j)
	slog.Info("a job has ended", "job", j.id(), "outcome", outcome, "took", now.Sub(j.started))
	return true
}
