package show

import (
	"strings"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

func TestAJobSaysThatNoPortDroppedAFrameOnlyIfEveryMoveWasCounted(t *testing.T) {
	job := new(ferryv1.Job)
	add := func(vm string, frames *fleet.Frames) string {
		job.Moves = append(job.Moves, &ferryv1.Task{
			Vm: vm, State: ferryv1.Committed, Attempts: []*ferryv1.Attempt{{Outcome: ferryv1.Committed, Frames: ferryv1.FramesOf(frames)}},
		})
		var said strings.Builder
		frameCosts(&said, job)
		return said.String()
	}
	if said := add("web", &fleet.Frames{LongestWait: time.Second}); !strings.Contains(said, "no port dropped any") {
		t.Errorf("with every move counted, the job says %q", said)
	}
	if said := add("db", nil); strings.Contains(said, "no port dropped any") || !strings.Contains(said, "db") {
		t.Errorf("with no count for db, the job says %q", said)
	}
}
