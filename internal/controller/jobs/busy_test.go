package jobs_test

import (
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/jobs"
	"github.com/tallowmere/ferry/internal/system/knownbug"
)

// With ten racks draining, a report waits over 2 s for the runner's lock. scenarios/ten-racks.yaml
// shows what follows from that, in several minutes.
func TestABusyControllerDoesNotHangUpOnAHealthySource(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		bug := knownbug.Expect(t, 179, `hung up on a source that reported every 100ms: canceled`)
		defer bug.End()
		time.AfterFunc(5*time.Second, s.hold())
		request := &agentv1.SendRequest{Vm: "a", Move: "m", To: "r1h0", Grant: &agentv1.Grant{Mode: agentv1.Mode_MODE_FINISH}}
		awaitLock := sync.OnceFunc(func() { time.Sleep(2300 * time.Millisecond) })
		if _, err := jobs.Listen(t.Context(), s.fleet, "r0h0", request, func(*agentv1.Progress) { awaitLock() }); err != nil {
			bug.Errorf("the controller hung up on a source that reported every 100ms: %v", err)
		}
	})
}
