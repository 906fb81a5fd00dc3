package job

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
)

// A Preparation is the state of a job that copies ahead of a drain.
//
// A schedule has one until its moves begin.
//
// Each of its attempts is an ordinary move that is not allowed to finish. The job answers its
// operator once every VM has a copy, and then goes on holding the copies. It ends when a
// later job has taken them over, when it is cancelled, or when it expires.
type Preparation struct {
	Begins   time.Time // no copy is made before this
	Ready    time.Time // when every VM first had a copy; zero until then
	Answered time.Time // when it first had an Answer; zero until then
	Expires  time.Time

	Answer Outcome // JobPrepared or JobPartial
	Ending Outcome // the outcome with which it will end, once it has freed its copies

	Copies   int         // how many VMs have one
	Drain    plan.Drain  // if it began now, as last forecast
	PassedOn fleet.Bytes // sent by attempts that other jobs have taken over

	drainAsOf time.Time
}

// ExpectDrain takes in a forecast of a drain that begins at that time, unless there is a later one.
func (p *Preparation) ExpectDrain(d plan.Drain, asOf time.Time) {
	if !asOf.Before(p.drainAsOf) {
		p.Drain = d
		p.drainAsOf = asOf
	}
}

// ForecastSinceReady reports whether Drain was forecast after every VM had its copy.
func (p *Preparation) ForecastSinceReady() bool { return !p.drainAsOf.Before(p.Ready) }

// PlanPreparation completes the plan of a preparation that has just been admitted. One that is
// for a set time begins as late as is safe, since every hour of waiting costs refreshes.
func (j *Job) PlanPreparation(now, oncePrepared plan.Drain) {
	j.Plan.DrainEstimate = durationpb.New(oncePrepared.Time)
	j.Plan.DrainBytes = int64(oncePrepared.Bytes)
	j.Preparation.Drain = now
	estimate := j.Plan.Estimate.AsDuration()
	j.Preparation.Begins = j.beginsFor(estimate)
	j.Expected = j.Preparation.Begins.Add(estimate)
}

// beginsFor is when a preparation should begin, if copying will take that long.
func (j *Job) beginsFor(estimate time.Duration) time.Time {
	if j.Order.At == nil {
		return j.Started
	}
	return latest(j.Started.Round(0), j.Opens.Add(-leadFactor*estimate-leadMargin))
}

// MeanCopyAge is how old a preparation's copies will be when its drain begins, if copying takes
// that long. A drain that has no set time is taken to begin as soon as it can.
func (j *Job) MeanCopyAge(estimate time.Duration) time.Duration {
	if j.Order.At == nil {
		return estimate / 2
	}
	return max(j.Opens.Sub(j.beginsFor(estimate)), estimate) - estimate/2
}

// GiveUpAt is when the job stops waiting for its moves.
func (j *Job) GiveUpAt() time.Time { return latest(j.Due.Add(j.reprieve), j.Cutoff()) }

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// covers reports whether the job moves all the VMs that the other does, and the same way.
func (j *Job) covers(other *Job) bool {
	lacks := func(host string) bool { return !j.Has(host) }
	return !j.byHand() && j.IsReturn() == other.IsReturn() && !slices.ContainsFunc(other.hosts, lacks)
}

// CanTakeOver reports whether the task can go on with the attempt of an earlier task of the
// same VM, which may be nil. Only a preparation's attempts are ever taken over.
func (t *Task) CanTakeOver(earlier *Task, v *View) bool {
	if earlier == nil || earlier == t || !earlier.Parent.Ahead || earlier.Evicted {
		return false
	}
	if breaksSpread := earlier.Overrides.SharesHost || earlier.Overrides.SharesRack; breaksSpread && !t.Parent.Emergency.IgnoreSpread {
		return false
	}
	a := earlier.Attempt
	chosenAnother := t.To != "" && t.To != a.To
	return a.CancelReason() == "" && !chosenAnother && v.Fleet.MayGoTo(&t.Transfer, a.To) && !v.joinsItsGroup(earlier) && t.mayCarryOn(a.Move, v)
}

// TakeOver moves a preparation's attempt to the task, and accounts for what it has cost so far.
func (t *Task) TakeOver(earlier *Task, now time.Time) {
	a := earlier.Attempt
	preparation := earlier.Parent
	before := t.Parent.copiedAhead
	p := preparation.Preparation
	ready := cmp.Or(p.Ready, now)
	older := preparation.copiedAhead // the preparation may itself have taken over from another
	copiedFor := older.GetCopiedFor().AsDuration() + max(ready.Sub(p.Begins), 0)
	refreshedFor := older.GetRefreshedFor().AsDuration() + now.Sub(ready)
	t.Parent.copiedAhead = &ferryv1.CopiedAhead{
		Job: cmp.Or(preparation.ID(), t.Parent.ID()), CopiedFor: durationpb.New(copiedFor), RefreshedFor: durationpb.New(refreshedFor),
		Vms: before.GetVms() + 1, Sent: before.GetSent() + int64(a.Progress.Sent), NotIdentical: slices.Clip(before.GetNotIdentical()),
	}
	for _, ended := range earlier.attempts {
		t.Parent.copiedAhead.Sent += ended.Sent
		if ended.NotIdentical() {
			t.Parent.copiedAhead.NotIdentical = append(t.Parent.copiedAhead.NotIdentical, ended)
		}
	}
	preparation.Preparation.PassedOn += a.SentForJob()
	a.Inherited = a.Progress.Sent

	if !t.Profiled {
		t.SetProfile(earlier.Profile())
		t.Profiled = earlier.Profiled
	}
	t.Transfer.TakeOver(&earlier.Transfer)
	t.Attempt = a
	t.Origin = cmp.Or(t.Origin, a.From)
	t.ClearBlocked()

	earlier.Attempt = nil
	earlier.Requeue()
	earlier.SetState(TaskQueued, "")
}

// plannedStages is each of a source's stages as the planner sees it.
var plannedStages = map[control.Stage]plan.Stage{
	control.Staging: plan.Staging, control.Staged: plan.Staged, control.Copying: plan.Copying, control.Comparing: plan.Copying,
	control.Prepared: plan.Copying, control.CatchingUp: plan.Copying,
	control.Copied: plan.Copied, control.Converging: plan.Converging, control.Ready: plan.Converging,
	control.Paused: plan.Paused, control.Resumed: plan.Paused,
}

// Advance brings the task up to date with its source's latest report.
func (t *Task) Advance(p attempt.Progress, sentPages bool) {
	// A prepared move that may not finish yet only refreshes its copy, or waits. One that
	// has just been allowed to finish may not have heard of that.
	stage := plannedStages[p.Stage]
	waits := t.Attempt.WasPrepared() && stage <= plan.Copied && (!t.Share.Finish || stage != plan.Copying)
	if waits {
		t.SetPrepared(p.Left)
	} else {
		t.Stage = stage
		t.Left, t.LeftOnDisk = p.Left, p.LeftOnDisk
		t.Sent = p.Sent
		if t.Prepared() {
			t.Sent = t.Attempt.SentForJob()
		}
	}

	switch {
	case t.Over():
	case waits && !t.Share.Finish:
		t.SetState(TaskPrepared, "")
	case sentPages:
		t.SetState(TaskCopying, "")
		t.MarkChanged()
	}
}

func (j *Job) describePreparation() *ferryv1.Preparation {
	p := j.Preparation
	return &ferryv1.Preparation{
		Holding: j.Outcome == "", Begins: timestampOf(p.Begins), Ready: timestampOf(p.Ready), Answered: timestampOf(p.Answered), Expires: timestampOf(p.Expires),
		Copies: int32(p.Copies), DrainEstimate: durationpb.New(p.Drain.Time), DrainBytes: int64(p.Drain.Bytes), PassedOn: int64(p.PassedOn),
	}
}

func (j *Job) restorePreparation(record *ferryv1.Job) {
	p := record.GetPreparation()
	expires := timeOf(p.GetExpires())
	if j.Scheduled() {
		expires = j.AnswerBy()
	}
	j.Preparation = Preparation{
		Begins: timeOf(p.GetBegins()), Ready: timeOf(p.GetReady()), Answered: timeOf(p.GetAnswered()), Expires: expires,
		Answer: Outcome(record.Outcome), Copies: int(p.GetCopies()), PassedOn: fleet.Bytes(p.GetPassedOn()),
		Drain: plan.Drain{Time: p.GetDrainEstimate().AsDuration(), Bytes: fleet.Bytes(p.GetDrainBytes())},
	}
}

// timestampOf and timeOf turn the zero time into nil, and back.
func timestampOf(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}

func timeOf(t *timestamppb.Timestamp) time.Time {
	if t == nil {
		return time.Time{}
	}
	return t.AsTime()
}
