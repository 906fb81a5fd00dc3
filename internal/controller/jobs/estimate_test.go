package jobs_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/system/knownbug"
)

func TestAnEstimateAllowsForWhatEarlierDrainsHaveShown(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		bug := knownbug.Expect(t, 48, `accepted a deadline of 2s`)
		defer bug.End()
		const took, deadline = 10 * time.Second, 2 * time.Second
		time.AfterFunc(took, s.hold())
		s.submit(&ferryv1.Order{Id: "first", Drain: "r0"})
		s.expect("first", ferryv1.Drained)
		s.undrain("r0", "r0h0", "r0h1")

		again := s.submit(&ferryv1.Order{ReturnTo: "r0", Deadline: durationpb.New(deadline), DryRun: true})
		if again.Outcome == ferryv1.Planned && len(again.Moves) == 4 {
			bug.Errorf("the same moves have just taken %v, and Ferry accepted a deadline of %v, by an estimate of %v", took, deadline, again.Plan.Estimate.AsDuration())
		}
	})
}
