package attempt

import (
	"strings"
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 171. A leader that is starved of CPU loses its term before its order has reached the source.
func TestOnlyASourceThatKnewItsMoveIsSaidToHaveRestarted(t *testing.T) {
	open := Evidence{Record: record("src", fleet.Open), RunsOnHost: true, Cutoff: start}
	steps := map[string]func(*Attempt){
		"reports": func(a *Attempt) { a.RecordProgress(Progress{}, start) },
		"opens":   func(a *Attempt) { a.Review(open, start) },
		"denies":  func(a *Attempt) { a.RecordEnd(nil, ErrUnknownMove) },
	}
	for story, restarted := range map[string]bool{
		"denies denies":       false,
		"denies opens":        false, // the order has come late
		"opens denies":        false, // likewise, and the answer was slower than the ledger
		"reports denies":      true,
		"opens denies denies": true,
	} {
		a := &Attempt{Move: move, PermitSerial: permit}
		for step := range strings.FieldsSeq(story) {
			steps[step](a)
		}
		if got := a.Outcome(open); !restarted && got.State == ferryv1.Aborted {
			t.Errorf("the source %s, so its move may go on, but that is %+v", story, got)
		}
		if got := a.FinalReport(Evidence{Record: unopened(permit + 1)}, start).Reason; strings.Contains(got, "restarted") != restarted {
			t.Errorf("the source %s, and the reason is %q", story, got)
		}
	}
}
