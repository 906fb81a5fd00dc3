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
