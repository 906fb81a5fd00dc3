package jobs_test

import (
	"strings"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// Bug 2014.
func TestAnIDOutlivesItsJobsPlaceInTheHistory(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.run(&ferryv1.Order{Id: "weekly", Move: []string{"a"}, To: "r1h0"}, ferryv1.Committed)
		s.run(&ferryv1.Order{Move: []string{"a"}, To: "r0h0"}, ferryv1.Committed)
		s.cordon("r2h0")
		fillHistory := func(to string) {
			for range 1001 {
				s.submit(&ferryv1.Order{Move: []string{"a"}, To: to})
			}
			time.Sleep(time.Minute)
		}
		s.run(&ferryv1.Order{Id: "refused", Move: []string{"a"}, To: "r2h0"}, ferryv1.Refused)
		fillHistory("r2h0")
		s.expect("weekly", ferryv1.Committed)
		fillHistory("r0h0")
		if _, err := s.Get("weekly"); err == nil {
			t.Fatal("the history has no bound")
		}
		s.elect()
		for _, dryRun := range []bool{true, false, false} {
			order := &ferryv1.Order{Id: "weekly", Move: []string{"a"}, To: "r1h0", DryRun: dryRun}
			if job, err := s.Submit(t.Context(), &ferryv1.SubmitJobRequest{Order: order}, "tester"); err == nil || !strings.Contains(err.Error(), "another --id") {
				t.Fatalf("the repeat is answered with %v and %v", job, err)
			}
		}
		s.run(&ferryv1.Order{Id: "refused", Move: []string{"a"}, To: "r1h0"}, ferryv1.Committed)
	})
}
