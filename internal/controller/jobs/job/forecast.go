package job

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Forecast is a copy of the booked moves, which can be simulated while the state goes on changing.
type Forecast struct {
	hosts     plan.Fleet
	slowHosts plan.Fleet // the same, as their links have lately carried; nil if none has fallen short
	moves     []*plan.Transfer
	jobs      []*Job // of each move
	asOf      time.Time

	done     map[*Job]float64       // the share of its bytes
	copies   map[*Job]time.Duration // see timeForCopies
	left     map[*Job]time.Duration // without the jobs of which no move can end
	leftSlow map[*Job]time.Duration // among the slowHosts
	drains   map[*Job]plan.Drain    // what each preparation's drain would take if it began now
}

// Forecast copies what Simulate needs. The view must be of Scope, and pace is the handovers a
// second that the reflectors allow.
func (s *State) Forecast(v *View, pace float64, now time.Time) Forecast {
	for _, j := range s.running {
		j.Pace = pace
	}
	s.showHolds(v)
	v.Fleet.SetStorage(s.Storage.Rate(now))
	booked := s.booked(v)
	f := Forecast{hosts: v.Fleet, moves: plan.Clone(Moves(booked)), asOf: now, done: map[*Job]float64{}, copies: s.timeForCopies(v, now)}
	for _, t := range booked {
		f.jobs = append(f.jobs, t.Parent)
	}
	for _, j := range s.running {
		if f.copies[j] == 0 { // which its progress leaves out
			f.done[j] = j.progress(now).Done
		}
	}
	slow := v.copyHosts().Fleet
	s.health.ShowRates(slow, now)
	if slices.ContainsFunc(booked, func(t *Task) bool { return t.fallsShortIn(slow) }) {
		f.slowHosts = slow
	}
	return f
}

// fallsShortIn reports whether either of the task's hosts has a shortfall there.
func (t *Task) fallsShortIn(hosts plan.Fleet) bool {
	from, to := hosts[t.From], hosts[t.To]
	return from != nil && to != nil && (from.ShortOut != plan.Shortfall{} || to.ShortIn != plan.Shortfall{})
}

// Moves is how many moves the forecast covers.
func (f *Forecast) Moves() int { return len(f.moves) }

// Simulate works the forecast out. It touches no job, so the caller need hold no lock.
func (f *Forecast) Simulate() {
	f.left = maps.Clone(f.copies)
	ahead := map[*Job][]*plan.Transfer{}
	for i, end := range plan.Simulate(f.hosts, f.moves) {
		j := f.jobs[i]
		if end < fleet.Forever {
			f.left[j] = max(f.left[j], end)
		}
		if f.moves[i].Job.Ahead {
			ahead[j] = append(ahead[j], f.moves[i])
		}
	}
	if f.leftSlow = map[*Job]time.Duration{}; f.slowHosts != nil {
		for i, end := range plan.Simulate(f.slowHosts, f.moves) {
			if end < fleet.Forever {
				f.leftSlow[f.jobs[i]] = max(f.leftSlow[f.jobs[i]], end)
			}
		}
	}
	f.drains = map[*Job]plan.Drain{}
	for j, moves := range ahead { // any order
		f.drains[j] = plan.DrainNow(f.hosts, moves) // by the configured rates, as the drain's own estimate will be
	}
}

// Apply gives each job what Simulate has found.
func (f *Forecast) Apply() {
	for j, left := range f.left { // any order
		j.Expect(prospect{left, f.leftSlow[j], f.done[j]}, f.asOf)
	}
	for j, drain := range f.drains { // any order
		j.Preparation.ExpectDrain(drain, f.asOf)
	}
}

// A prospect is what one forecast has found of a job.
type prospect struct {
	left     time.Duration // at the links' configured rates
	leftSlow time.Duration // at the rates that they have lately carried; zero if none has fallen short
	done     float64       // the share of its bytes
}

// A pace is the first forecast since a job last changed course. The simulator knows only the
// links, so later forecasts are stretched by how slowly they have been coming true.
type pace struct {
	since time.Time
	prospect
}

// Expect takes in a forecast of how long the job's moves have left.
func (j *Job) Expect(p prospect, asOf time.Time) {
	if j.pace.since.IsZero() || j.Ahead || j.Paused {
		j.pace = pace{asOf, p}
	}
	j.Expected = latest(asOf, j.Preparation.Begins).Add(j.pace.stretch(p, asOf))
	j.compareWithDeadline(asOf)
}

// stretch goes by how slowly the last move's end has come nearer. But that end also recedes whenever a move gets another
// destination, while the job goes on as before. So the pace of all its bytes, or a slow link, must bear the result out.
func (first pace) stretch(p prospect, asOf time.Time) time.Duration {
	elapsed := asOf.Sub(first.since)
	if elapsed < minPaceTime {
		return p.left
	}
	havingGained := func(gained time.Duration) time.Duration {
		return time.Duration(float64(p.left) * float64(elapsed) / float64(min(max(gained, elapsed/maxStretch), elapsed)))
	}
	var shareSent float64
	if p.done > first.done {
		shareSent = (p.done - first.done) / (1 - first.done)
	}
	byBytes := havingGained(time.Duration(shareSent * float64(first.left)))
	return min(havingGained(first.left-p.left), max(byBytes, p.leftSlow))
}
