package events

import (
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/move/trace"
)

func TestAMoveWhoseMemoryCheckHasFailedSaysSoInItsEvent(t *testing.T) {
	notice := &ferryv1.Event{Subjects: []string{"db-0"}, Details: map[string]string{"move": "1"}}
	for frozen, damaged := range map[uint64]bool{0: false, 7: false, 8: true} {
		event := outcomeEvent(notice, trace.Report{Outcome: trace.Moved, Digest: 7, Frozen: frozen})
		if event.Details["memory"] == "damaged" != damaged || event.Reason != "" != damaged {
			t.Errorf("with the digests 7 and %d, the event is %v", frozen, event)
		}
	}
}
