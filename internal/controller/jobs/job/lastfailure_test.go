package job

import (
	"strings"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// Bug 1217. A task loses its reason when it is placed again, and keeps its last failure.
func TestATaskThatRunsOutOfTimeSaysWhyItsAttemptsFailed(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0h0"})
	s.task.LastFailure = "the domain has more memory"
	s.turn(time.Minute)
	if !s.task.Over() || !strings.Contains(s.task.Reason, "more memory") {
		t.Errorf("the task is %s: %s", s.task.State, s.task.Reason)
	}
}
