package job

import (
	"strings"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// Bug 776. Only r1h0's link can be fast enough for the VM, and the drain has a minute.
func TestAVMWaitsForItsOnlyFastDestinationBeforeItIsRestarted(t *testing.T) {
	for name, story := range map[string]struct {
		link         fleet.Rate
		away, within time.Duration
		want         string
	}{
		"it returns":                 {10 * fleet.Gbit, 25 * time.Second, 35 * time.Second, "start to r1h0"},
		"it stays away":              {10 * fleet.Gbit, time.Hour, 40 * time.Second, "restart"},
		"it would be too slow again": {100 * fleet.Mbit, time.Hour, 15 * time.Second, "restart"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(&ferryv1.Order{Drain: "r0", IfStuck: ferryv1.IfStuckRestart})
			s.vm.Hypervisor, s.task.VM.Hypervisor = fleet.Standin, fleet.Standin
			s.hosts["r1h0"].Link, s.hosts["r2h0"].Link = story.link, 100*fleet.Mbit
			hot := precopy.Profile{Memory: fleet.GiB, NonZero: fleet.GiB, Curve: []precopy.Point{{Within: 10 * time.Second, Written: fleet.GiB}}}
			s.SetProfile(s.task, hot)
			did := ""
			for ; did != "restart" && !strings.Contains(did, "start to") && s.now.Sub(s.job.Started) < story.within; did = s.turn(100 * time.Millisecond) {
				s.hosts["r1h0"].Silent = s.now.Sub(s.job.Started) < story.away
				if did == "profile" {
					s.SetProfile(s.task, hot)
				}
			}
			if did != story.want {
				t.Errorf("after %v the drain did %q, want %q", s.now.Sub(s.job.Started), did, story.want)
			}
		})
	}
}
