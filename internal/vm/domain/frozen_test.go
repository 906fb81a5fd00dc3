package domain

import (
	"context"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

func TestNoGuestAgentHoldsItsMoveUpForLong(t *testing.T) {
	for _, tt := range []struct {
		name        string
		attempt     time.Duration // from its start to its pause
		frozenFirst bool          // the answer at the start; that before the pause is always yes
		err         error
		least, most time.Duration
	}{
		{"it is always frozen", time.Second, true, nil, freezePatience, freezePatience + 5*time.Second},
		{"it is frozen only before each pause", time.Second, false, nil, freezePatience, freezePatience + 5*time.Second},
		{"and each attempt is long", time.Hour, false, nil, 2 * time.Hour, 2*time.Hour + 5*time.Second},
		{"it is always busy", time.Second, false, context.DeadlineExceeded, freezePatience, freezePatience + 5*time.Second},
		{"it never answers", time.Second, false, libvirt.ErrSilentAgent, time.Second, time.Second},
	} {
		var w freezeWait
		now := time.Now()
		givesWay := func(newAttempt, frozen bool) bool { return w.mustAsk(newAttempt, now) && w.note(frozen, tt.err, now) }
		for drain := range 2 { // the guest has its time again on the next day
			began := now
			for ; now.Sub(began) <= tt.most; now = now.Add(time.Second) {
				if givesWay(true, tt.frozenFirst) {
					continue
				}
				if now = now.Add(tt.attempt); !givesWay(false, true) {
					break
				}
			}
			if took := now.Sub(began); took < tt.least || took > tt.most {
				t.Errorf("%s: drain %d takes %v, want %v to %v", tt.name, drain, took, tt.least, tt.most)
			}
			now = now.Add(24 * time.Hour)
		}
	}
}
