package job

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Only the hosts can tell a new leader how long it is since the last one led. Until they have, its
// clock may be wrong by any step, so it lets no move finish for a job that it has taken over.
// A schedule goes by the wall clock, and is not concerned.

// GuessTime is for a leader that has resumed the jobs before the hosts have told it the time. It
// reports whether that holds any of them up. Its clock may be too fast by doubt, so it gives them that much longer to wait.
func (s *State) GuessTime(doubt time.Duration) (holdsUp bool) {
	s.guessesTime = true
	for _, j := range s.Live() {
		if j.Order.At == nil && !j.byGuessedClock {
			j.windowInDoubt, j.reprieve, holdsUp = true, doubt, true
		}
	}
	return holdsUp
}

// LearnTime takes in how far the hosts have put the leader's clock forward since it read the jobs.
func (s *State) LearnTime(correction time.Duration) {
	s.guessesTime = false
	for _, task := range fleet.InOrder(s.moving) {
		if task.Parent.windowInDoubt {
			s.out.add(InstructSource{task.Attempt})
		}
	}
	for _, j := range s.Live() {
		if j.windowInDoubt {
			p := &j.Preparation
			for _, t := range []*time.Time{&j.Started, &j.Opens, &j.Due, &p.Begins, &p.Ready, &p.Answered, &p.Expires} {
				if !t.IsZero() {
					*t = t.Add(-correction)
				}
			}
		}
		if j.byGuessedClock {
			s.out.add(SaveJob{j})
		}
		j.windowInDoubt, j.byGuessedClock, j.reprieve = false, false, 0
	}
	s.PlaceAgain()
}
