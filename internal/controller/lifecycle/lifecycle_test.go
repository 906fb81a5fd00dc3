package lifecycle

import (
	"encoding/json"
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A world is one VM whose hosts obey every step.
type world struct {
	goal  Goal
	facts Facts
	boots int
}

func newWorld(goal Goal, state string) *world {
	vm := fleet.VM{Host: "a", Sequence: 1, Stopped: state == ferryv1.Stopped}
	vm.MAC = fleet.MAC{2, 0, 0, 0, 0, 1}
	return &world{goal: goal.For(vm, state, "i"), facts: Facts{VM: vm, State: state, Host: fleet.Host{Name: "a"}, Runs: state == ferryv1.Running, Permitted: goal.Kind == Create}}
}

// step takes the next step, and reports whether another follows.
func (w *world) step() (step Step, more bool) {
	f := &w.facts
	switch step = Next(w.goal, *f); step {
	case ShutDown:
		if f.Told = true; f.Runs {
			f.VM.Stopped, f.State, f.Runs = true, ferryv1.Stopped, false
		}
	case NoteEnd:
		w.goal.Ended = true
	case MarkStopped:
		f.VM.Stopped, f.State = true, ferryv1.Stopped
		f.VM.Sequence++
	case Assign, Renew:
		if f.VM.Sequence++; w.goal.At != "" {
			f.VM.Host, f.Host.Name = w.goal.At, w.goal.At
		}
		f.VM.Stopped, f.State, f.Permitted = false, ferryv1.Lost, true
	case Boot:
		f.State, f.Runs, f.Permitted = ferryv1.Running, true, false
		w.boots++
	default:
		return step, false
	}
	return step, true
}

var (
	stop   = Goal{Kind: Stop}
	start  = Goal{Kind: Start}
	reboot = Goal{Kind: Reboot}
)

var stories = []struct {
	name  string
	goal  Goal
	state string
	steps string
}{
	{"create", Goal{Kind: Create}, ferryv1.Lost, "boot, done"},
	{"stop", stop, ferryv1.Running, "shut down, note end, done"},
	{"stop a stopped VM", stop, ferryv1.Stopped, "note end, done"},
	{"stop a lost VM", stop, ferryv1.Lost, "shut down, mark stopped, note end, done"},
	{"stop a moving VM", stop, ferryv1.Moving, "moving"},
	{"start", start, ferryv1.Stopped, "assign, boot, done"},
	{"start a running VM", start, ferryv1.Running, "done"},
	{"start it elsewhere", Goal{Kind: Start, At: "b"}, ferryv1.Running, "runs elsewhere"},
	{"start a lost VM elsewhere", Goal{Kind: Start, At: "b"}, ferryv1.Lost, "mark stopped, assign, boot, done"},
	{"start a VM in doubt", start, ferryv1.InDoubt, "in doubt"},
	{"create a lost VM again", Goal{Kind: Revive}, ferryv1.Lost, "renew, boot, done"},
	{"reboot", reboot, ferryv1.Running, "shut down, note end, assign, boot, done"},
	{"reboot a stopped VM", reboot, ferryv1.Stopped, "note end, assign, boot, done"},
	{"reboot a lost VM", reboot, ferryv1.Lost, "shut down, note end, mark stopped, assign, boot, done"},
	{"cold move", Goal{Kind: Reboot, At: "b"}, ferryv1.Running, "shut down, note end, assign, boot, done"},
}

func TestEachCommandIsAGoal(t *testing.T) {
	for _, story := range stories {
		var steps []string
		for w, more := newWorld(story.goal, story.state), true; more && len(steps) < 20; {
			var step Step
			step, more = w.step()
			steps = append(steps, string(step))
		}
		if got := strings.Join(steps, ", "); got != story.steps {
			t.Errorf("%s: the steps are %q, want %q", story.name, got, story.steps)
		}
	}
}

func TestAChangeOfLeaderAfterAnyStepChangesNoOutcome(t *testing.T) {
	type end struct {
		last        Step
		state, host string
		boots       int
	}
	for _, story := range stories {
		play := func(changeAfter int) end {
			w := newWorld(story.goal, story.state)
			for i := 0; i < 20; i++ {
				if i == changeAfter {
					w.goal, w.facts.Told, w.facts.Permitted = must.Get(Decode(w.goal.Encode())), false, false
				}
				if step, more := w.step(); !more {
					return end{step, w.facts.State, w.facts.VM.Host, w.boots}
				}
			}
			return end{}
		}
		for i := range 7 {
			if got, want := play(i), play(-1); got != want {
				t.Errorf("%s: with a new leader after %d steps the end is %+v, want %+v", story.name, i, got, want)
			}
		}
	}
}

func TestAStoredStopEndsNoLaterCopy(t *testing.T) {
	w := newWorld(stop, ferryv1.Running)
	w.facts.VM.Sequence += 2
	if step, _ := w.step(); step != StillRuns {
		t.Errorf("the next step is %q", step)
	}
}

func TestTheLastReleasesRebootIsAGoal(t *testing.T) {
	got := must.Get(Decode([]byte(`{"vm":"db","mac":"02:00:00:00:00:01","sequence":7,"grace":60000000000,"may_stay":true,"incarnation":"i","stopped":true}`)))
	want := Goal{Kind: Reboot, VM: "db", Grace: time.Minute, MAC: fleet.MAC{2, 0, 0, 0, 0, 1}, Sequence: 7, MayStay: true, Incarnation: "i", Ended: true}
	if got != want {
		t.Errorf("the goal is %+v", got)
	}
}

// That release's leader drops a document whose MAC is not its VM's.
func TestTheLastReleaseTakesOnlyARebootForAReboot(t *testing.T) {
	for _, story := range stories {
		w := newWorld(story.goal, story.state)
		var old struct {
			MAC fleet.MAC `json:"mac"`
		}
		must.Do(t, json.Unmarshal(w.goal.Encode(), &old))
		if finishes := old.MAC == w.facts.VM.MAC; finishes != story.goal.IsReboot() {
			t.Errorf("%s: the last release would finish it as a reboot: %v", story.name, finishes)
		}
	}
}

// These are the documents of 0.2.0, which has flags and no kinds.
func TestEachKindIsStoredAsItAlwaysWas(t *testing.T) {
	for kind, flags := range map[Kind]string{
		None:     ``,
		Stop:     `"ends":true,`,
		Start:    `"running":true,`,
		Create:   `"running":true,"new":true,`,
		Revive:   `"running":true,"in_place":true,`,
		Evacuate: `"running":true,"evacuates":true,`,
		Reboot:   `"ends":true,"running":true,"mac":"02:00:00:00:00:01",`,
		Restart:  `"ends":true,"running":true,"mac":"02:00:00:00:00:01","job":"j",`,
	} {
		document := []byte(`{` + flags + `"vm":"db","grace":0,"of_mac":"02:00:00:00:00:01","sequence":7,"incarnation":"i"}`)
		goal := must.Get(Decode(document))
		var got, want map[string]any
		must.Do(t, errors.Join(json.Unmarshal(goal.Encode(), &got), json.Unmarshal(document, &want)))
		if goal.Kind != kind || !maps.Equal(got, want) {
			t.Errorf("%s is of kind %d, want %d, and is written as %s", document, goal.Kind, kind, goal.Encode())
		}
	}
}

func TestDisksAreFoundOnlyForAVMThatIsAboutToBootFromThem(t *testing.T) {
	for _, test := range []struct {
		name   string
		goal   Goal
		state  string
		silent bool
		want   bool
	}{
		{"a start", start, ferryv1.Stopped, false, true},
		{"a start of a running VM", start, ferryv1.Running, false, false},
		{"a stop", stop, ferryv1.Lost, false, false},
		{"a new disk", Goal{Kind: Start, NewDisk: true}, ferryv1.Stopped, false, false},
		{"a restart that has yet to see the shutdown", Goal{Kind: Restart}, ferryv1.Stopped, false, false},
		{"a restart after it", Goal{Kind: Restart, Ended: true}, ferryv1.Stopped, false, true},
		{"a move", start, ferryv1.Moving, false, false},
		{"a move whose source is silent", start, ferryv1.Moving, true, true},
		{"a doubt", start, ferryv1.InDoubt, false, false},
		{"a doubt that an operator ends", Goal{Kind: Revive, Discards: true}, ferryv1.InDoubt, false, true},
	} {
		facts := Facts{State: test.state, Silent: test.silent}
		facts.VM.Hypervisor, facts.VM.Guest = fleet.QEMU, fleet.Guest{Disk: "/d", DiskID: "d"}
		if got := MustFindDisks(test.goal, facts); got != test.want {
			t.Errorf("%s: got %t", test.name, got)
		}
	}
}
