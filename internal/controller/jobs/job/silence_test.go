package job

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// Bug 1240.
func TestAVMWhosePausesKeepBreakingItsSilenceIsTriedSeldom(t *testing.T) {
	tries := func(calledOff time.Duration) int {
		s := newStory(&ferryv1.Order{Drain: "r0"})
		for range 240 {
			s.SetProfile(s.task, s.task.Profile())
			if s.turn(time.Second); s.task.Attempt != nil {
				s.ends(trace.Report{Outcome: trace.Aborted, Sent: 1, Pauses: 2, CalledOff: trace.Pause{Total: calledOff}})
			}
		}
		return s.task.Failures
	}
	if inTime, tooLate := tries(time.Millisecond), tries(time.Minute); tooLate > 8 || tooLate < 4 || inTime <= 8 {
		t.Errorf("in four minutes it was tried %d times, and %d times if its pauses kept to its max_silence", tooLate, inTime)
	}
}
