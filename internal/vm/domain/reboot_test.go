package domain

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/knownbug"
)

func TestMovesWaitForARebootButNotForEver(t *testing.T) {
	var w rebootWait
	now := time.Now()
	for _, step := range []struct {
		what    string
		after   time.Duration
		pending bool
		want    time.Duration
	}{
		{"no reboot is pending", 0, false, 0},
		{"one is ordered", time.Second, true, rebootGrace},
		{"the guest is shutting down", time.Second, true, rebootGrace - time.Second},
		{"it has rebooted", time.Second, false, 0},
		{"another is ordered", time.Second, true, rebootGrace},
		{"the guest has ignored it", rebootGrace, true, 0},
		{"that attempt has failed", time.Minute, true, 0},
		{"a reboot is pending much later", rebootMemory, true, rebootGrace},
	} {
		now = now.Add(step.after)
		if left := w.left(step.pending, now); left != step.want {
			t.Errorf("%s: a move waits %v, want %v", step.what, left, step.want)
		}
	}
}

// Nothing tells such a guest from one that ignores its power button.
func TestNoMoveLosesTheRebootOfAGuestThatShutsDownSlowly(t *testing.T) {
	bug := knownbug.Expect(t, 144, "is moved without its reboot")
	defer bug.End()
	var w rebootWait
	ordered := time.Now()
	w.left(true, ordered)
	if w.left(true, ordered.Add(5*time.Minute)) == 0 {
		bug.Error("a guest that takes five minutes to shut down is moved without its reboot")
	}
}
