package job

import (
	"maps"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Forecast is a copy of the booked moves, which can be simulated while the state goes on changing.
type Forecast struct {
	hosts plan.Fleet
	moves []*plan.Transfer
	jobs  []*Job // of each move
	asOf  time.Time

	copies map[*Job]time.Duration // see timeForCopies
	left   map[*Job]time.Duration // without the jobs of which no move can end
	drains map[*Job]plan.Drain    // what each preparation's drain would take if it began now
}

// Forecast copies what Simulate needs. The view must be of Scope, and pace is the handovers a
// second that the reflectors allow.
func (s *State) Forecast(v *View, pace float64, now time.Time) Forecast {
	for _, j := range s.running {
		j.Pace = pace
	}
	s.showHolds(v)
	booked := s.booked(v)
	f := Forecast{hosts: v.Fleet, moves: plan.Clone(Moves(booked)), asOf: now, copies: s.timeForCopies(v, now)}
	for _, t := range booked {
		f.jobs = append(f.jobs, t.Parent)
	}
	return f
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
	f.drains = map[*Job]plan.Drain{}
	for j, moves := range ahead { // any order
		f.drains[j] = plan.DrainNow(f.hosts, moves) // by the configured rates, as the drain's own estimate will be
	}
}

// Apply gives each job what Simulate has found.
func (f *Forecast) Apply() {
	for j, left := range f.left { // any order
		j.Expect(left, f.asOf)
	}
	for j, drain := range f.drains { // any order
		j.Preparation.ExpectDrain(drain, f.asOf)
	}
}

// A pace is the first forecast since a job last changed course. The simulator knows only the
// links, so later forecasts are stretched by how slowly they have been coming true.
type pace struct {
	since time.Time
	left  time.Duration
}

// Expect takes in a forecast of how long the job's moves have left.
func (j *Job) Expect(left time.Duration, asOf time.Time) {
	if j.pace.since.IsZero() || j.Ahead || j.Paused {
		j.pace = pace{asOf, left}
	}
	if elapsed := asOf.Sub(j.pace.since); elapsed >= minPaceTime {
		gained := min(max(j.pace.left-left, elapsed/maxStretch), elapsed)
		left = time.Duration(float64(left) * float64(elapsed) / float64(gained))
	}
	j.Expected = latest(asOf, j.Preparation.Begins).Add(left)
}
