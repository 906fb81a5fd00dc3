package handover

import (
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A commit that lands after the recall has left proves nothing about the copy:
// packets that were redirected on its strength once went to one already destroyed.
func TestALateCommitRedirectsNothingUntilTheDestinationSpeaks(t *testing.T) {
	opened := Record{Exists: true, Incarnation: "i", VM: fleet.VM{Host: "A", Sequence: 1, Incarnation: "i"}}
	opened.VM = Open(opened, "m", "B")
	committed := opened
	committed.VM.Host, committed.VM.Sequence, committed.VM.Move.State = "B", 2, fleet.Committed

	redirects := func(actions []Action) bool { return slices.Contains(actions, Action(Redirect{"B", 2})) }
	source := NewSource(opened)
	for _, e := range []Event{Sent{}, LetGone{true}, Overdue{}, Saw{committed}, Overdue{}, Overdue{}} {
		if redirects(source.Step(e)) {
			t.Fatalf("redirected on %#v", e)
		}
	}
	if !redirects(source.Step(Heard{Resumed})) {
		t.Error("did not redirect to a copy that runs")
	}
}
