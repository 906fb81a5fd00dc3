package job

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Summary describes the job without its tasks.
func (j *Job) Summary(now time.Time) *ferryv1.Job {
	out := &ferryv1.Job{
		Order: j.Order, User: j.User, Serial: j.serial, Started: byPresentClock(j.Started, now), Opens: byPresentClock(j.Opens, now), Due: byPresentClock(j.Due.Add(j.extension), now),
		Outcome: string(j.Outcome), Plan: j.Plan, Progress: j.progress(now), Holdup: j.Holdup,
		Bandwidth: float64(j.Limit), Paused: j.Paused && j.Outcome == "", Interventions: slices.Clip(j.Interventions),
		CopiedAhead: j.copiedAhead, AtRisk: j.atRisk(), Excluded: j.excluded, Replaces: j.replaces, ByGuessedClock: j.byGuessedClock,
	}
	for _, m := range j.maintenances {
		out.Maintenances = append(out.Maintenances, m.Name)
	}
	if j.Ahead {
		out.Preparation = j.describePreparation()
		out.Outcome = string(cmp.Or(j.Outcome, j.Preparation.Answer))
	}
	if j.Outcome != "" {
		out.Ended = byPresentClock(j.Ended, now)
	}
	return out
}

// byPresentClock corrects a time by the monotonic clock for the steps of the wall clock since.
func byPresentClock(t, now time.Time) *timestamppb.Timestamp {
	return timestamppb.New(t.Add(fleet.ClockSteps(t, now)))
}

// ChangesSince describes the job, and the tasks that have changed since it had that
// Version. At version zero, that is all of them.
func (j *Job) ChangesSince(version int, now time.Time) *ferryv1.Job {
	out := j.Summary(now)
	for _, t := range j.Tasks {
		if t.version > version {
			out.Moves = append(out.Moves, t.Describe())
		}
	}
	return out
}

// Describe tells all there is to tell about the job.
func (j *Job) Describe(now time.Time) *ferryv1.Job {
	out := j.ChangesSince(0, now)
	out.Samples = slices.Clip(j.samples)
	return out
}

// Describe tells all there is to tell about the task.
func (t *Task) Describe() *ferryv1.Task {
	m := &ferryv1.Task{
		Vm: t.VM.Name, From: t.Origin, To: t.To, Memory: int64(t.VM.Memory), Within: t.Within, Policy: ferryv1.PolicyOf(t.VM.Policy),
		State: string(t.State), Reason: t.Reason, Restart: t.Stuck, Forecast: t.forecast, Attempts: slices.Clip(t.attempts), MemoryCheck: t.memoryCheck(),
		MakesRoom: t.MakesRoom, Wave: int32(t.Wave), Overridden: t.Overridden(),
	}
	if t.VM.Hypervisor == fleet.Libvirt {
		m.Domain = &ferryv1.Libvirt{Bridged: int32(t.VM.Domain.Bridged), Relayed: !t.Piped()}
	}
	m.To = cmp.Or(m.To, m.LastAttempt().GetTo())
	if a := t.Attempt; a != nil && !t.Over() {
		m.Sent = int64(a.SentForJob())
		m.Left = int64(a.Progress.Left)
		m.Round = a.Progress.Round
		m.Rate = float64(a.Progress.Rate)
		m.Started = timestamppb.New(a.Started)
		m.InDoubt = t.InDoubt
		m.AtDisks = t.Attempt != nil && t.Attempt.Progress.AtDrive
	}
	return m
}

func (j *Job) progress(now time.Time) *ferryv1.Progress {
	p := &ferryv1.Progress{Sent: int64(j.Preparation.PassedOn)}
	var done, all float64
	for _, t := range j.Tasks {
		bytes := float64(cmp.Or(t.forecast.GetBytes(), int64(t.VM.Memory)))
		t.showDisks(p)
		p.RestartsVms = p.RestartsVms || t.headsForRestart()
		movedByAnother := j.Ahead && t.State == TaskCommitted
		if t.State != TaskSkipped && !movedByAnother {
			p.Vms++
			all += bytes
		}
		for _, a := range t.attempts {
			p.Sent += a.Sent
		}
		if t.Attempt != nil {
			p.Sent += int64(t.Attempt.SentForJob())
		}
		switch {
		case movedByAnother:
		case j.Ahead && (t.State == TaskPrepared || t.State == TaskTakenOver): // a drain has all of such a move before it
			done += bytes
		case t.State == TaskCommitted:
			p.Moved++
			done += bytes
		case t.State == TaskCopying && t.Attempt != nil:
			p.Moving++
			done += min(float64(t.Sent), maxDoneWhileCopying*bytes)
			if t.Stage == plan.Copying || t.Stage == plan.Converging {
				p.Rate += float64(t.Attempt.Progress.Rate)
			}
		}
	}
	if all > 0 {
		j.fractionDone = max(j.fractionDone, done/all)
	}
	p.Done = j.fractionDone
	for _, known := range j.stopped { // any order
		p.CopiesStoppedDisks = p.CopiesStoppedDisks || known.copying != ""
	}
	if j.Outcome == "" {
		p.Left = durationpb.New(max(j.Expected.Sub(now), 0))
	}
	return p
}

// Restore is the inverse of Describe. Attempts that were under way are not restored:
// the ledger says which moves are open.
func Restore(record *ferryv1.Job, book *maintenance.Book) *Job {
	j := New(record.Order, record.User, record.Started.AsTime())
	if record.Order.At == nil {
		j.Due = record.Due.AsTime()
	} else if record.Opens != nil {
		j.Due = latest(j.Due, j.Opens.Add(record.Due.AsTime().Sub(record.Opens.AsTime()))) // it may have been extended
	}
	j.serial = record.Serial
	j.byGuessedClock = record.ByGuessedClock
	j.Plan = record.Plan
	j.Expected = j.Opens.Add(record.Plan.GetEstimate().AsDuration())
	j.Interventions = record.Interventions
	j.Paused = record.Paused
	j.Limit = fleet.Rate(record.Bandwidth)
	j.excluded = record.Excluded
	j.replaces = record.Replaces
	j.copiedAhead = record.CopiedAhead
	j.fractionDone = record.Progress.GetDone()
	j.samples = record.Samples

	var served []*maintenance.Maintenance
	for _, name := range record.Maintenances {
		if m := book.Named(name); m != nil && !m.Ended() {
			served = append(served, m)
		}
	}
	j.serve(served)

	j.Ahead = j.Ahead && record.Preparation != nil
	j.Preparation = Preparation{}
	if j.Ahead {
		j.restorePreparation(record)
	}
	if j.Ahead && len(served) == 0 {
		j.Preparation.Ending = JobCancelled
	}
	if !j.Paused {
		j.risk = record.AtRisk
	}
	for _, m := range record.Moves {
		t := j.Add(fleet.Spec{Name: m.Vm, Memory: fleet.Bytes(m.Memory)}, m.From)
		if m.Domain != nil {
			t.VM.Hypervisor = fleet.Libvirt
			t.VM.Domain.Bridged = int(m.Domain.Bridged)
			t.Relayed = m.Domain.Relayed
		}
		t.To, t.Wave, t.MakesRoom = m.To, int(m.Wave), m.MakesRoom
		j.HasExtraMoves = j.HasExtraMoves || m.MakesRoom
		t.restoreOverrides(m.Overridden)
		t.Within = m.Within
		t.forecast = m.Forecast
		t.restoreAttempts(m)
		for _, a := range m.Attempts {
			if len(a.Rounds) > 1 { // it came to its hot passes, and the task needs another attempt or is over
				t.Setbacks++
			}
		}
		if m.Policy != nil {
			t.VM.Policy, _ = m.Policy.Apply(fleet.Policy{}) // only for the report; a move obeys the policy in the ledger
		}
		if m.Restart != "" {
			t.planRestart(m.Restart)
		}
		if m.Over() {
			t.restoreOutcome(m)
		}
	}
	if record.Over() {
		j.Holdup = record.Holdup
		j.End(Outcome(record.Outcome), record.Ended.AsTime())
	}
	return j
}

// SampleIfDue calls Sample if enough time has passed. The older the job, the further
// apart its samples are.
func (j *Job) SampleIfDue(links *plan.Book, now time.Time) {
	age := j.age(now)
	n := len(j.samples)
	if n == 0 || age-j.samples[n-1].At.AsDuration() >= max(minSampleInterval, 2*age/maxSamples) {
		j.Sample(links, now)
	}
}

// Sample notes how much the job has sent over its bottleneck so far, for its report.
func (j *Job) Sample(links *plan.Book, now time.Time) {
	crosses := links.Crosses(&j.Job, j.Plan.GetBottleneck())
	var carried int64
	for _, t := range j.Tasks {
		for _, a := range t.attempts {
			if crosses(a.From, a.To) {
				carried += a.Sent
			}
		}
		if t.Attempt != nil && crosses(t.From, t.To) {
			carried += int64(t.Attempt.SentForJob())
		}
	}
	if len(j.samples) >= maxSamples {
		var thinned []*ferryv1.Sample // a new slice, since readers may hold the old one
		for pair := range slices.Chunk(j.samples, 2) {
			thinned = append(thinned, pair[0])
		}
		j.samples = thinned
	}
	j.samples = append(j.samples, &ferryv1.Sample{At: durationpb.New(j.age(now)), Carried: carried})
}

// age counts from when the job began to do what it does now.
func (j *Job) age(now time.Time) time.Duration {
	if j.Ahead {
		return now.Sub(j.Started)
	}
	return now.Sub(j.Opens)
}
