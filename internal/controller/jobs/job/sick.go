package job

import (
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file keeps moves away from hosts that are slow, or have failed lately.

// ProbePath asks a host to probe its path to another: see State.RecordProbe.
type ProbePath struct{ health.Probe }

func (ProbePath) action() {}

// reviewHealth shows the hosts' health in the picture.
func (s *State) reviewHealth(now time.Time) {
	s.health.PardonSharedFailures(now)
	changed := s.healthVersion != s.health.Version()
	if s.healthVersion = s.health.Version(); changed || s.routine {
		for _, host := range s.health.ShowHealth(s.view.Fleet, now) {
			s.touchArrivals(host)
		}
	}
}

// examineHosts orders the polls and probes that are due for hosts whose health is in question.
func (s *State) examineHosts(t turn) {
	for _, host := range s.health.WatchList(t.now) {
		s.out.add(PollHost{host})
	}
	for _, probe := range s.health.WitnessProbes(t.view.Fleet, t.now) {
		s.out.add(ProbePath{probe})
	}
}

// awaitsProbe reports whether the task must wait for a probe of its destination, and orders that
// probe. A host that the order names is not probed, because it is used however slow it is.
func (s *State) awaitsProbe(task *Task, path fleet.Rate, t turn) bool {
	if task.To == task.Within {
		return false
	}
	mayBegin, probe := s.health.MayBegin(t.view.Fleet[task.From], task.To, path, t.now)
	if probe != nil {
		s.out.add(ProbePath{*probe})
	}
	if !mayBegin {
		s.Touch(task.VM.Name) // it is held once the probe has taken long
	}
	return !mayBegin
}

// RecordProbe records the result of a ProbePath. rate is zero if the probe got no answer.
func (s *State) RecordProbe(p health.Probe, rate fleet.Rate, now time.Time) {
	s.touchArrivals(p.Subject)
	wasSlow := s.health.IsSlow(p.Subject)
	if s.health.NoteProbe(p, rate, now); !wasSlow && s.health.IsSlow(p.Subject) {
		s.out.add(WarnOfSlowHost{p.Subject, fleet.Rate(s.health.Describe(p.Subject, now).MeasuredRate)})
	}
}

// leaveIfSick cancels a move whose destination's health has become worse, if a healthier host would
// take the VM. A single failure of the host does not cancel a copy that has begun. Slowness does
// not cancel a copy that is half done.
func (s *State) leaveIfSick(task *Task, t turn) {
	to := t.view.Fleet[task.To]
	if to == nil || to.Health <= task.toHealth || task.To == task.Within || task.Stage == plan.Paused {
		return
	}
	limit := restartsOnAHint
	if to.Health == plan.Failing || s.health.IsSlow(task.To) {
		limit = restartsOnEvidence
	}
	if task.restarts >= limit || s.health.HasOnlyStalled(task.To) {
		return
	}
	task.toHealth = to.Health
	cost := task.Cost()
	nothingToLose := task.Sent == 0 && !task.Prepared()
	earlyAndSlow := s.health.IsSlow(task.To) && !task.Prepared() && float64(task.Sent) <= maxSentToLeaveSlowHost*float64(cost.Bytes())
	hasTime := task.Parent.Ahead || cost.Path == 0 || cost.Path.Time(task.Profile().NonZero) < task.Parent.Cutoff().Sub(t.now)/2
	if !nothingToLose && !earlyAndSlow && (to.Health != plan.Failing || !hasTime) {
		return
	}
	if other := s.alternative(task, t); other != nil && other.Health < to.Health {
		s.restart(task, fmt.Sprintf("%s %s, so another destination is tried", task.To, s.health.Reason(task.To, t.now)))
	}
}

// restartElsewhere cancels a move that crawls or does not begin, if another destination might do better.
func (s *State) restartElsewhere(task *Task, t turn) {
	limit := restartsOnACrawl
	switch {
	case task.Stage == plan.Staging:
		limit = restartsOnAHint
	case s.health.IsSlow(task.To):
		limit = restartsOnEvidence
	case !task.Prepared() && float64(task.Sent) > maxSentToLeaveSlowHost*float64(task.Cost().Bytes()):
		limit = 0
	}
	if task.restarts >= limit && task.Attempt.CrawlTime(t.now) < restartAnywayAfter {
		return
	}
	if from := t.view.Fleet[task.From]; task.Stage != plan.Staging && from != nil && !s.health.ExamineCrawl(from, task.To, task.Cost().Path, t.now) {
		return
	}
	if s.health.BlameSource(pathOf(task), t.now) {
		return
	}
	if other := s.alternative(task, t); !s.isWorthTrying(other, task, t.now) {
		s.health.NoteNoAlternative(pathOf(task), t.now)
		task.Attempt.RestartCrawl(t.now)
		return
	}
	var intake fleet.Rate // of the destination, from all the moves that crawl to it
	reason := fmt.Sprintf("%s and %s had not set the move up after %v; either may be overloaded, or waiting for the store",
		task.From, task.To, t.now.Sub(task.Attempt.Started).Round(time.Second))
	if task.Stage != plan.Staging {
		for _, other := range s.arrivals([]string{task.To}) {
			if a := other.Attempt; a != nil && a.Crawling() {
				intake += a.CrawlRate(t.now)
			}
		}
		reason = fmt.Sprintf("moves to %s ran at only %v; a link may be slow, or a host short of CPU", task.To, intake)
	}
	s.health.Suspect(pathOf(task), intake, reason, t.now)
	s.restart(task, reason)
}

func (s *State) restart(task *Task, reason string) {
	if task.Attempt.CancelReason() == "" {
		task.restarts++
	}
	s.out.cancel(task.Attempt, reason)
}

// isWorthTrying reports whether a host, which may be nil, promises more than the task's crawling attempt.
func (s *State) isWorthTrying(other *plan.Host, task *Task, now time.Time) bool {
	rate := task.Attempt.CrawlRate(now)
	if other == nil || s.health.IsSlow(other.Name) && other.CopyLink()*fleet.Rate(1-other.ShortIn.Link) < 2*rate {
		return false
	}
	return other.Health != plan.Failing || rate.Time(task.Cost().Bytes()-task.Sent) > task.Parent.Cutoff().Sub(now)
}
