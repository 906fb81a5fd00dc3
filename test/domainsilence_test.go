package test

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/judge"
	"github.com/tallowmere/ferry/internal/system/knownbug"
)

func TestNoDomainIsSilentForLongWhileItIsCopied(t *testing.T) {
	l := newLab(t, shipped(t, "local-disks.yaml"))
	bug := knownbug.Expect(t, 331, "^silence: ")
	defer bug.End()
	report, _ := l.judged("--judge", "all")
	for _, failure := range report.Failures {
		if failure.Check == judge.Silence && strings.Contains(failure.Text, "domain-") {
			bug.Errorf("silence: %+v", failure)
		} else {
			t.Errorf("%+v", failure)
		}
	}
}
