package domain

import (
	"testing"
	"time"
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

// Nothing tells a slow guest from one that ignores its power button. docs/promises.md states that limit.
func TestAGuestHasTwoMinutesToObeyAReboot(t *testing.T) {
	var w rebootWait
	ordered := time.Now()
	w.left(true, ordered)
	if w.left(true, ordered.Add(2*time.Minute-time.Second)) == 0 {
		t.Error("a guest is moved without its reboot before its two minutes are over")
	}
	if w.left(true, ordered.Add(2*time.Minute)) != 0 {
		t.Error("a guest that ignores its power button holds its drain up for over two minutes")
	}
}
