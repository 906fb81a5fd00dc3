package recovery

import (
	"testing"
	"time"
)

func TestARestartHidesNoEarlierRestore(t *testing.T) {
	var s State
	history := []string{"founded", "restored", "restarted", "restarted again", "restored again", "last"}
	lastRestore := 0
	for now, name := range history {
		restored := name == "restored" || name == "restored again"
		if s.Begin(name, restored, time.Unix(1, 0)); restored {
			lastRestore = now
		}
		s.Recover()
		for then, written := range history[:now+1] {
			if got := s.ForgotSince(written); got != (then < lastRestore) {
				t.Errorf("under %q, ForgotSince(%q) is %t", name, written, got)
			}
		}
	}
}
