package steps

import (
	"strings"
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

func TestOutcomeOfAMoveStep(t *testing.T) {
	tests := []struct {
		job, moves string
		want       scenario.Outcome
	}{
		{"committed", "committed committed", scenario.Committed},
		{"aborted", "in-doubt", scenario.Committed},
		{"partial", "committed refused aborted", scenario.Aborted},
		{"refused", "queued refused", scenario.Refused},
		{"aborted", "aborted lost", scenario.Failed},
	}
	for _, tt := range tests {
		job := &ferryv1.Job{Outcome: tt.job}
		for state := range strings.FieldsSeq(tt.moves) {
			job.Moves = append(job.Moves, &ferryv1.Task{State: state})
		}
		if got := overallOutcome(resultsOf(job)); got != tt.want {
			t.Errorf("%s (%s): got %s, want %s", tt.job, tt.moves, got, tt.want)
		}
	}
}
