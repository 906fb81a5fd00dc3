package job

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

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

// Bugs 815 and 776. The VM can move live only to r1h0, which is away when the drain is admitted.
func TestADrainThatIsAdmittedWithoutItsOnlyLiveDestinationWaitsForIt(t *testing.T) {
	for name, story := range map[string]struct {
		scheduled, refused bool // by r2h0, which is otherwise too slow
		deadline, away     time.Duration
		want               string
	}{
		"a window opens":              {true, false, time.Minute, 20 * time.Second, "start to r1h0"},
		"a drain is ordered":          {false, false, time.Minute, 20 * time.Second, "start to r1h0"},
		"it stays away":               {true, false, time.Minute, time.Hour, "restart"},
		"there is no time to wait":    {true, false, 8 * time.Second, time.Hour, "restart"},
		"it answers, and is full":     {false, false, time.Minute, 0, "restart"}, // bug 892
		"no other can run it":         {true, true, time.Minute, 20 * time.Second, "start to r1h0"},
		"nor does that one come back": {true, true, time.Minute, time.Hour, "restart"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(&ferryv1.Order{Drain: "r0", IfStuck: ferryv1.IfStuckRestart})
			s.vm.Hypervisor, s.hosts["r1h0"].Silent, s.job.Order.Deadline = fleet.Standin, true, durationpb.New(story.deadline)
			if story.away == 0 {
				s.hosts["r1h0"].Silent, s.hosts["r1h0"].Used = false, fleet.GiB
			}
			s.State, s.job = newState(), New(s.job.Order, "ann", s.now)
			s.task, s.job.isRedraft = s.job.Add(s.vm.Spec, "r0h0"), story.scheduled
			s.Assign(s.job, map[string][]string{"r0": {"r0h0"}}, &View{})
			if story.refused {
				s.task.setCompatibility("r2h0", "its CPU is too old")
			} else {
				s.hosts["r2h0"].Link = 100 * fleet.Mbit
			}
			hot := precopy.Profile{Memory: fleet.GiB, NonZero: fleet.GiB, Curve: []precopy.Point{{Within: 10 * time.Second, Written: fleet.GiB}}}
			for a := NewAdmission(s.job); s.job.Plan == nil; s.now = s.now.Add(500 * time.Millisecond) {
				a.AddProfiles(s.job.Tasks, map[string]precopy.Profile{"a": hot}, true)
				trial := a.NewTrial(s.State, s.view(), 0, s.now)
				if trial.Plan(); a.Next(trial, s.now).Kind == Decide {
					a.Conclude(trial, s.now)
				}
			}
			if s.job.Outcome != "" {
				t.Fatalf("the drain is %s: %v", s.job.Outcome, s.job.Plan.Blockers)
			}
			s.Accept(s.job, s.now)
			s.Start(s.job, s.now)
			did := ""
			for ; did != "restart" && !strings.Contains(did, "start to") && s.now.Before(s.job.Due); did = s.turn(100 * time.Millisecond) {
				if s.hosts["r1h0"].Silent && s.Room(s.view(), s.now)["r2h0"].Used == 0 {
					t.Fatal("a later job could take the room of the restart") // bug 891
				}
				s.hosts["r1h0"].Silent = s.now.Sub(s.job.Started) < story.away
				if did == "profile" {
					s.SetProfile(s.task, hot)
				}
			}
			if did != story.want {
				t.Errorf("after %v the drain did %q, want %q; the task is %s: %s", s.now.Sub(s.job.Started), did, story.want, s.task.State, s.task.Reason)
			}
		})
	}
}
