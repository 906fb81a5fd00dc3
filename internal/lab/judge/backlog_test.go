package judge

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/knownbug"
)

// The VM answers at half the rate of its requests for part of its copy, and then catches up. Its replies never stop.
func TestAVMThatFallsBehindInItsMoveBreaksItsMaxSilence(t *testing.T) {
	s := newStory(t)
	s.behind = func(ms int) time.Duration {
		return max(min(time.Duration(ms-1000)*time.Millisecond, time.Duration(1900-ms)*time.Millisecond/2), 0)
	}
	switch found := findings(s.judge(Options{})); found {
	case "silence broken":
	case "":
		t.Errorf("a client waited %v for its reply, and the judge finds nothing wrong", s.behind(1300))
	default:
		t.Errorf("the judge finds %q", found)
	}
}

// The VM's host is cut off for 100 ms, and the replies of that time are lost.
func TestAFaultExcusesTheRepliesThatItTookFromAVMThatWasBehind(t *testing.T) {
	bug := knownbug.Expect(t, 67, "blames Ferry")
	defer bug.End()
	const cutAt, mendedAt = 4500, 4600
	passes := func(behind int) bool {
		s := newStory(t)
		s.fault(cutAt, mendedAt, "cut r1h0")
		s.behind = func(ms int) time.Duration { return time.Duration(min(max(ms-2500, 0), behind)) * time.Millisecond }
		s.lose = func(_ string, ms int) bool { return ms+behind >= cutAt && ms+behind < mendedAt }
		return s.judge(Options{SafetyOnly: true}).Passed()
	}
	if !passes(0) {
		t.Fatal("the cut excuses no loss")
	}
	if !passes(1000) {
		bug.Error("the judge blames Ferry for replies that a cut took, because their requests were sent a second before it")
	}
}
