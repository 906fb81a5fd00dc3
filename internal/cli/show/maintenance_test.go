package show

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

func TestAnUndrainNamesOnlyTheJobThatItStops(t *testing.T) {
	before := []*ferryv1.Maintenance{
		{Name: "tonight", Place: "r0", Stage: "draining", Job: "tonight", Opens: timestamppb.Now()},
		{Name: "ended", Place: "r0", Stage: "draining", Job: "ended"},
		{Name: "other", Place: "r1", Stage: "draining", Job: "other", Opens: timestamppb.Now()},
	}
	var out strings.Builder
	CalledOff(&out, []string{"tonight", "ended"}, before)
	if want := "  job tonight was still trying to drain r0, and no longer does\n"; out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}
