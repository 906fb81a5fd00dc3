package judge

import (
	"testing"
	"time"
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
