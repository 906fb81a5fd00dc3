package show

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

func TestADryRunWarnsOnlyOfLinksThatAreTooSlowForOneRoute(t *testing.T) {
	for takes, want := range map[time.Duration]bool{0: false, 200 * time.Millisecond: false, 2 * time.Second: true} {
		var out strings.Builder
		dryRun(&out, &ferryv1.Job{Order: &ferryv1.Order{Drain: "r0", DryRun: true}, Plan: &ferryv1.Plan{RouteTime: durationpb.New(takes)}})
		if strings.Contains(out.String(), "the reflectors' links need up to") != want {
			t.Errorf("with routes that take %v, the dry run says:\n%s", takes, &out)
		}
	}
}
