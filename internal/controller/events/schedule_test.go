package events

import (
	"slices"
	"strings"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestTheVMsThatAScheduleHasYetToMoveHearOfItsNewWindowAndOfItsEnd(t *testing.T) {
	r := newRig(t, capacity)
	s := Schedule{ID: "night", Opens: time.Unix(2e9, 0), Closes: time.Unix(2e9+3600, 0)}
	note := func(vms ...string) {
		s.Tenants = func() map[string]string {
			tenants := map[string]string{}
			for _, vm := range vms {
				tenants[vm] = "bank"
			}
			return tenants
		}
		r.NoteSchedules([]Schedule{s})
		must.Do(t, r.flush(t.Context()))
	}
	note("a", "b", "c")
	s.Begun = true
	note("b", "c")
	r.elect()
	s.Closes = s.Closes.Add(time.Hour)
	note("b", "c")
	note("c")
	s.Ended = true
	note("c")
	note("c")

	var told []string
	for _, event := range must.Get(r.List(t.Context(), &ferryv1.ListEventsRequest{})).Events {
		if kind, isOfMove := strings.CutPrefix(event.Kind, "move."); isOfMove {
			told = append(told, event.Subjects[0]+" "+kind)
		}
	}
	if want := []string{"a scheduled", "b scheduled", "c scheduled", "b scheduled", "c scheduled", "c unscheduled"}; !slices.Equal(told, want) {
		t.Errorf("got %q, want %q", told, want)
	}
}
