package steps

import (
	"strings"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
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
		if got := overallOutcome(resultsOf(job, nil, time.Time{})); got != tt.want {
			t.Errorf("%s (%s): got %s, want %s", tt.job, tt.moves, got, tt.want)
		}
	}
}

func TestAMoveWhoseOutcomeFerryCouldNotLearnIsJudgedByItsHosts(t *testing.T) {
	asked := time.Unix(1e9, 0)
	job := &ferryv1.Job{Outcome: ferryv1.Unknown, Moves: []*ferryv1.Task{{State: ferryv1.Unknown}}}
	tests := []struct {
		name string
		last trace.Event
		want scenario.Outcome
	}{
		{"only an earlier move was handed over", trace.Event{Phase: trace.Resumed, At: asked.Add(-time.Second)}, scenario.Aborted},
		{"the move stands still", trace.Event{Phase: trace.Copying, At: asked}, scenario.Aborted},
		{"the VM was handed over", trace.Event{Phase: trace.Resumed, At: asked}, scenario.Committed},
		{"the VM died", trace.Event{Phase: trace.Ended, At: asked, Report: &trace.Report{Outcome: trace.Lost}}, scenario.Failed},
	}
	for _, tt := range tests {
		if got := overallOutcome(resultsOf(job, func(string) trace.Event { return tt.last }, asked)); got != tt.want {
			t.Errorf("%s: got %s, want %s", tt.name, got, tt.want)
		}
	}
}
