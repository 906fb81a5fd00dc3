package enroll

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/pki/enroll/enrollv1"
)

func TestObstaclesToARotation(t *testing.T) {
	tests := []struct {
		story, role, issuers, trusted, error string
		down                                 bool
		oldPermits                           int32
		reaches                              Stage
	}{
		{story: "untouched", issuers: "old", trusted: "old", reaches: NotBegun},
		{story: "restarted with both", issuers: "old", trusted: "old new", reaches: Trusted},
		{story: "renewed", issuers: "new", trusted: "old new", reaches: Renewed},
		{story: "retired", issuers: "new", trusted: "new", reaches: Retired},
		{story: "a controller with a new certificate and the old key", role: "controller", issuers: "new old", trusted: "old new", reaches: Trusted},
		{story: "a VM has an old permit", issuers: "new", trusted: "old new", oldPermits: 1, reaches: Trusted},
		{story: "the operator has not heard of the next authority", issuers: "new", trusted: "new newer", reaches: NotBegun},
		{story: "silent", error: "timeout", reaches: NotBegun},
		{story: "silent, and declared down", error: "timeout", down: true, reaches: Retired},
		{story: "declared down, but it answers", issuers: "old", trusted: "old", down: true, reaches: NotBegun},
	}
	for _, test := range tests {
		daemon := &enrollv1.DaemonTrust{Role: test.role, Issuers: strings.Fields(test.issuers), Trusted: strings.Fields(test.trusted), Error: test.error, Down: test.down}
		survey := &enrollv1.SurveyResponse{Daemons: []*enrollv1.DaemonTrust{daemon}, OldPermits: test.oldPermits}
		for name, stage := range Stages {
			if obstacles := Obstacles(survey, "new", stage); (len(obstacles) == 0) != (stage <= test.reaches) {
				t.Errorf("%s: the obstacles to %s are %q", test.story, name, obstacles)
			}
		}
	}
}
