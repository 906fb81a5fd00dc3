package job

import (
	"fmt"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
)

// A plan goes by the links' configured rates, and knows nothing of hosts that are short of
// processors. Earlier jobs do. What they show puts a job at risk, and never refuses it: one slow
// drain must not keep the next from being tried. See also measured.go.

// An overrun is how long a job's moves really took.
type overrun struct {
	job            string
	estimate, took time.Duration
	hadFault       bool
}

// Experience is the overruns of the latest jobs.
type Experience []overrun

// ExperienceOf leaves out the jobs that an operator has steered, whose estimates were of something else.
// A job that had a fault counts only beside another, since it may show nothing but that fault.
func ExperienceOf(newestFirst []*Job) (e Experience) {
	for _, j := range newestFirst {
		if j.Outcome == "" || j.Ahead || len(j.Interventions) > 0 {
			continue
		}
		if o := (overrun{j.ID(), j.Plan.PlannedTime(), j.busyTime(), j.hadFault()}); o.estimate > 0 && o.took > 0 {
			if e = append(e, o); len(e) == jobsOfExperience {
				break
			}
		}
	}
	if len(e) == 1 && e[0].hadFault {
		return nil
	}
	return e
}

// hadFault reports whether any of the job's moves had to be made again, or lost track of its VM.
func (j *Job) hadFault() bool {
	return slices.ContainsFunc(j.Tasks, func(t *Task) bool {
		return len(t.attempts) > 1 || t.State == TaskLost || t.State == TaskInDoubt || t.State == TaskUnknown
	})
}

// busyTime is for how long a job that has ended had any move under way. So it leaves out a wait for a dead host.
func (j *Job) busyTime() time.Duration {
	return min(timeCovered(j.attempts(), 0), j.age(j.Ended)) // the sources' clocks may differ
}

// attempts returns those that have ended.
func (j *Job) attempts() (attempts []*ferryv1.Attempt) {
	for _, t := range j.Tasks {
		attempts = append(attempts, t.attempts...)
	}
	return attempts
}

// timeCovered is for how long any of the attempts was under way, with the gaps that are no longer than that. It sorts them.
func timeCovered(attempts []*ferryv1.Attempt, longestGap time.Duration) (covered time.Duration) {
	slices.SortFunc(attempts, func(a, b *ferryv1.Attempt) int { return a.Started.AsTime().Compare(b.Started.AsTime()) })
	var counted time.Time
	for _, a := range attempts {
		start := a.Started.AsTime()
		if !counted.IsZero() && start.Sub(counted) <= longestGap {
			start = counted
		}
		if end := endOf(a); end.After(start) {
			covered += end.Sub(start)
			counted = end
		}
	}
	return covered
}

func endOf(a *ferryv1.Attempt) time.Time { return a.Started.AsTime().Add(a.Took.AsDuration()) }

// stretch is how long moves with that estimate would take, if they went as this job's did.
func (o overrun) stretch(estimate time.Duration) time.Duration {
	size := min(estimate.Seconds()/o.estimate.Seconds(), maxExtrapolation)
	return estimate + time.Duration(size*float64(max(o.took-o.estimate, 0)))
}

// typical is the median overrun, for moves with that estimate. Of two, it is the milder.
func (e Experience) typical(estimate time.Duration) overrun {
	sorted := slices.SortedFunc(slices.Values(e), func(a, b overrun) int { return int(a.stretch(estimate) - b.stretch(estimate)) })
	return sorted[(len(sorted)-1)/2]
}

// riskOfLateness says why moves whose estimate fits their window may yet not end in it, or returns nil.
func (e Experience) riskOfLateness(moves []*plan.Transfer, estimate, window time.Duration) *ferryv1.Blocker {
	if len(moves) == 0 || estimate > window {
		return nil
	}
	const step = 100 * time.Millisecond
	risk := &ferryv1.Blocker{Kind: string(plan.Deadline), Cure: "raise --deadline"}
	likely := estimate
	if len(e) > 0 {
		o := e.typical(estimate)
		likely = o.stretch(estimate)
		risk.Detail = fmt.Sprintf("job %s took %v, where its estimate was %v", o.job, o.took.Round(step), o.estimate.Round(step))
	}
	if likely > window {
		risk.Reason = fmt.Sprintf("earlier jobs suggest that the moves will take %v, and their window has only %v", likely.Round(step), window.Round(step))
		return risk
	}
	for _, m := range moves {
		if m.To != "" && likely+m.VM.Policy.MaxSilence > window {
			risk.Subject = m.VM.Name
			risk.Reason = fmt.Sprintf("the moves may take %v, and %s cannot be paused in the last %v of their %v", likely.Round(step), m.VM.Name, m.VM.Policy.MaxSilence, window.Round(step))
			risk.Detail = "no pause begins that could outlast the deadline"
			risk.Cure = fmt.Sprintf("raise --deadline, or lower the limit with `ferry vm policy %s --max-silence`", m.VM.Name)
			return risk
		}
	}
	return nil
}
