package test

import (
	"regexp"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/judge"
	"github.com/tallowmere/ferry/internal/system/knownbug"
)

// passingSilence is that of a domain which answers again.
var passingSilence = regexp.MustCompile(`domain-\d+ (was silent for|waited longer than) `)

func TestNoDomainIsSilentForLongWhileItIsCopied(t *testing.T) {
	l := newLab(t, shipped(t, "local-disks.yaml"))
	bug := knownbug.Expect(t, 331, "^silence: ")
	defer bug.End()
	report, _ := l.judged("--judge", "all")
	for _, failure := range report.Failures {
		if failure.Check == judge.Silence && passingSilence.MatchString(failure.Text) {
			bug.Errorf("silence: %+v", failure)
		} else {
			t.Errorf("%+v", failure)
		}
	}
}
