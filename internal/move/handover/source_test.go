package handover

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestAReleasedCopyGoesOnlyWhenItsVMWasDeletedOrBootedAfresh(t *testing.T) {
	label := Label{Sequence: 5, Incarnation: "i", Move: fleet.Move{ID: "m", From: "A", To: "B"}}
	namesake := fleet.VM{Host: "C", Sequence: 1, Incarnation: "i"}
	namesake.VNI = 7
	open := fleet.VM{Host: "A", Sequence: 5, Incarnation: "i", Move: fleet.Move{ID: "m", From: "A", To: "B", State: fleet.Open}}
	for _, story := range []struct {
		name   string
		record Record
		want   SourceStage
	}{
		{"its record is gone", Record{Incarnation: "i"}, SourceSettled},
		{"another VM has its name", Record{namesake, true, "i"}, SourceSettled},
		{"an operator has had it booted afresh", Record{Reboot(Record{open, true, "i"}), true, "i"}, Superseded},
		{"it was booted afresh after a restore", Record{Reboot(Record{open, true, "j"}), true, "j"}, Superseded},
		{"a wiped store has only forgotten it", Record{Incarnation: "j"}, SourceReleased},
		{"a rewound store has an earlier VM of that name", Record{namesake, true, "j"}, SourceReleased},
	} {
		source := AdoptSource(fleet.Spec{}, label)
		if source.Step(Saw{story.record}); source.Stage() != story.want {
			t.Errorf("%s: stage %d, want %d", story.name, source.Stage(), story.want)
		}
	}
}

// A source that hears Committed installs the destination's route on its own host. Tables never forget a route.
func TestASourceNeverResumesBelowARouteThatItHasInstalled(t *testing.T) {
	opened := Record{fleet.VM{Host: "A", Sequence: 5, Incarnation: "i", Move: fleet.Move{ID: "m", From: "A", To: "B", State: fleet.Open}}, true, "i"}
	source, destination := NewSource(opened, 1), NewDestination(opened)
	var installed uint32
	hear := func(word Word) {
		for _, action := range source.Step(Heard{word, 1}) {
			switch action := action.(type) {
			case LetGo:
				source.Step(LetGoResult{InTime: true})
			case Redirect:
				installed = action.Sequence
			case Resume:
				if action.Label.Sequence <= installed {
					t.Errorf("the source resumes under sequence %d, and its own table has B at %d", action.Label.Sequence, installed)
				}
			}
		}
	}
	destination.Step(Heard{Paused, 1})
	destination.Step(Checked{})
	hear(Transferred)
	committed := destination.Step(Heard{Released, 1})[0].(Commit).Label
	hear(Committed)

	// The destination's agent dies before the resume, and the copy dies under the next agent.
	destination = AdoptDestination(committed)
	for _, action := range destination.Step(Failed{}) {
		if tell, ok := action.(Tell); ok {
			hear(tell.Word)
		}
	}
}
