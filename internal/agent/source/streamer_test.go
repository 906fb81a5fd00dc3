package source

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/domain"
)

// Bug 178. The first hot pass has taken 20 minutes, so a pause fits the policy already.
func TestADomainThatQEMUCopiesAsksToPauseIfAnotherPassWouldEndTooLate(t *testing.T) {
	policy := fleet.Policy{MaxSilence: time.Hour}
	for left, want := range map[time.Duration]control.Stage{80 * time.Minute: control.Ready, 5 * time.Hour: control.Converging} {
		s := &streamer{Outbound: &Outbound{spec: fleet.Spec{Policy: policy}}, sending: &migration{limits: domain.Limits{Watchdog: precopy.Watchdog(policy)}}}
		s.progress.now.Grant = control.Grant{Mode: control.Finish, Rate: fleet.Gbit, Deadline: time.Now().Add(left)}
		must.Do(t, s.steer(precopy.NewDowntimeRule(0, time.Hour), 20*time.Minute))
		if now, _ := s.progress.read(); now.Stage != want {
			t.Errorf("with %v left the move is %v, want %v", left, now.Stage, want)
		}
	}
}
