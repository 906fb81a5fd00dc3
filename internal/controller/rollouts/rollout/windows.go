package rollout

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// This file keeps a rollout's work after its start time, and inside its daily windows.
//
//	window opens                              cutoff              window closes
//	     │  drains run, and commands start      │  commands end, hosts return  │

// windowAt returns the window that is open at t, or else the next. No window opens before the
// rollout's start time. A rollout without windows has one, which lasts beyond its deadline.
func (s *State) windowAt(t time.Time) (opens, closes time.Time) {
	start := cmp.Or(s.Opens, s.Started).AsTime()
	if s.windows.IsAlwaysOpen() {
		return start, s.Due.AsTime().Add(longestDeadline)
	}
	opens, closes = s.windows.Next(later(t, start).Add(-s.view.ClockAhead))
	return later(opens.Add(s.view.ClockAhead), start), closes.Add(s.view.ClockAhead)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// turnaround is how long before a window's end a rack must be empty. Until a rack is done, that is
// as long as hosts may take to return.
func (s *State) turnaround() time.Duration {
	if s.SlowestTurnaround == nil {
		return s.Order.ReturnWithin.AsDuration()
	}
	return max(time.Duration(turnaroundMargin*float64(s.SlowestTurnaround.AsDuration())), leastTurnaround)
}

// noteTurnaround is for a rack that is done. One that has failed on the way says nothing about the next.
func (s *State) noteTurnaround(rack *ferryv1.RolloutRack) {
	if rack.WorkBegan != nil {
		took := min(s.now.Sub(rack.WorkBegan.AsTime()), s.windows.Longest())
		s.SlowestTurnaround = durationpb.New(max(took, s.SlowestTurnaround.AsDuration()))
	}
}

// timeToCutoff is how long VMs may still be paused, and commands started. It is zero outside a window.
func (s *State) timeToCutoff() time.Duration {
	opens, closes := s.windowAt(s.now)
	if s.Opens != nil && s.now.Before(s.Opens.AsTime()) || !s.windows.IsAlwaysOpen() && s.now.Before(opens) {
		return 0
	}
	return max(closes.Sub(s.now)-s.turnaround(), 0)
}

func (s *State) isPastCutoff() bool { return s.timeToCutoff() == 0 }

// fitsInWindow reports whether a rack that began now could be back by the window's end. Its drain's own
// admission has the last word, since the estimate is from the rollout's start.
func (s *State) fitsInWindow(rack *ferryv1.RolloutRack) bool {
	return !s.isPastCutoff() && (s.windows.IsAlwaysOpen() || s.timeToCutoff() >= rack.Estimate.AsDuration() || !s.mayHaveMoreTimeLater())
}

// longestDrain is the time from the opening of the longest window to its cutoff.
func (s *State) longestDrain() time.Duration { return s.windows.Longest() - s.turnaround() }

// mayHaveMoreTimeLater reports whether a later window gives a drain clearly more time than is left now.
func (s *State) mayHaveMoreTimeLater() bool {
	return !s.windows.IsAlwaysOpen() && s.timeToCutoff() < time.Duration(wholeWindow*float64(s.longestDrain()))
}

// drainDeadline is that of a drain which is ordered now.
func (s *State) drainDeadline() time.Duration {
	return min(s.Due.AsTime().Sub(s.now), s.timeToCutoff())
}

// postpone gives up a rack's try until the next window. That is no fault of the rack's.
func (s *State) postpone(rack *ferryv1.RolloutRack) {
	_, s.notes[rack.Name].notBefore = s.windowAt(s.now)
	if rack.Retried { // which nothing may reopen
		s.beginDrain(rack)
	} else {
		s.giveBack(rack, "")
	}
}

// noteNextWindow says when work will go on, if nothing but the time holds it up. It stops a rollout
// whose racks have taken so long to return that no window leaves time for a drain.
func (s *State) noteNextWindow() {
	s.NextWindow = nil
	queue := s.queue()
	if !s.mayBeginWork() || len(queue) == 0 || len(s.inProgress()) > 0 {
		return
	}
	opens, closes := s.windowAt(s.now)
	for _, rack := range queue {
		if s.fitsInWindow(rack) && s.notes[rack.Name].notBefore.Before(closes) {
			return
		}
	}
	if !s.now.Before(opens) {
		opens, _ = s.windowAt(closes)
	}
	if !s.windows.IsAlwaysOpen() && s.longestDrain() <= 0 {
		s.stop(fmt.Sprintf("a rack's command and reboot have taken %v or more, which leaves no window any time for a drain", s.SlowestTurnaround.AsDuration().Round(time.Second)))
		s.SlowestTurnaround = nil // an operator who resumes takes that for an exception
		return
	}
	s.NextWindow = timestamppb.New(opens)
}

// timeForDrains adds up the windows until the deadline, each as far as its cutoff.
func (s *State) timeForDrains() (total time.Duration) {
	due := s.Due.AsTime()
	for at := s.now; at.Before(due); {
		opens, closes := s.windowAt(at)
		begin := later(opens, at)
		total += max(min(closes.Sub(begin)-s.turnaround(), due.Sub(begin)), 0)
		at = closes
	}
	return total
}
