package jobs

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// A task is one VM's part in a job. It takes as many attempts as it needs.
type task struct {
	plan.Move
	job    *job
	origin string // where the job found the VM; empty until a host has vouched for it

	state    string // in the API's words
	reason   string
	forecast *ferryv1.Forecast
	attempts []*ferryv1.Attempt // that have ended
	attempt  *attempt           // under way
	version  int                // the job's, when this last changed

	profiled  bool
	seen      []precopy.Profile // while its job was weighed, calmest first
	troubled  bool              // it has failed in company, and is to have its path to itself
	obstacles map[string]string // hosts that cannot run the VM, and why
	notBefore time.Time
	failures  int       // attempts that ended badly by themselves
	stuck     time.Time // since when it has been unable even to try; zero if it has not
}

func (j *job) add(vm fleet.Spec, from string) *task {
	t := &task{Move: plan.Move{Job: &j.Job, VM: vm, From: from, Within: j.order.GetTo()}, job: j, origin: from}
	t.set(ferryv1.Queued, "")
	j.tasks, j.byVM[vm.Name] = append(j.tasks, t), t
	return t
}

func movesOf(tasks []*task) []*plan.Move {
	moves := make([]*plan.Move, len(tasks))
	for i, t := range tasks {
		moves[i] = &t.Move
	}
	return moves
}

func byTheirMoves(tasks []*task) map[*plan.Move]*task {
	byMove := make(map[*plan.Move]*task, len(tasks))
	for _, t := range tasks {
		byMove[&t.Move] = t
	}
	return byMove
}

func (t *task) over() bool { return t.state != ferryv1.Queued && t.state != ferryv1.Copying }

// arrived reports whether the task is done if its VM is on that host.
func (t *task) arrived(h fleet.Host) bool {
	switch {
	case t.job.drains():
		return !plan.In(h, t.job.order.Drain)
	case t.Within != "":
		return plan.In(h, t.Within)
	}
	return t.origin != "" && h.Name != t.origin
}

func (t *task) set(state, reason string) {
	if t.state != state || t.reason != reason {
		t.state, t.reason = state, reason
		t.touch()
	}
}

// touch has watchers hear of the task again.
func (t *task) touch() {
	t.job.version++
	t.version = t.job.version
}

// noteForecast keeps what the plan expects of the task, for the record.
func (t *task) noteForecast() {
	c := t.Cost()
	t.forecast = &ferryv1.Forecast{
		WriteRate: float64(t.Profile().WriteRate()), PathRate: float64(c.Path), Bytes: int64(c.Bytes()),
		Time: durationpb.New(c.Time), Pause: durationpb.New(c.Silence), Slowdown: c.Slowdown,
	}
}

func (t *task) describe() *ferryv1.Move {
	m := &ferryv1.Move{
		Vm: t.VM.Name, From: t.origin, To: t.To, Memory: int64(t.VM.Memory), Within: t.Within, Policy: ferryv1.PolicyOf(t.VM.Policy),
		State: t.state, Reason: t.reason, Forecast: t.forecast, Attempts: slices.Clip(t.attempts),
	}
	m.To = cmp.Or(m.To, m.LastAttempt().GetTo())
	if a := t.attempt; a != nil && !t.over() {
		m.Sent, m.Left, m.Round, m.Rate = a.progress.GetSent(), a.progress.GetLeft(), a.progress.GetRound(), a.progress.GetRate()
		m.Started = timestamppb.New(a.started)
	}
	return m
}

// hinder notes why the task cannot even try.
func (t *task) hinder(reason string, now time.Time) {
	if t.stuck.IsZero() {
		t.stuck = now
	}
	t.set(t.state, reason)
}
