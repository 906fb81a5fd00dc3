package jobs_test

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// Bug 922. The host cannot measure all its VMs within one call.
func TestAHostThatIsShortOfCPUIsAskedForAFewProfilesAtATime(t *testing.T) {
	const count, callLimit = 15, 3 * time.Second
	vms := map[string]string{}
	for i := range count {
		vms[string(rune('a'+i))] = "r0h0"
	}
	onStage(t, vms, func(t *testing.T, s *stage) {
		s.with(func() { s.profileTime = callLimit / (count - 1) })
		began := time.Now()
		s.submit(&ferryv1.Order{Id: "drain", Drain: "r0h0"})
		s.expect("drain", ferryv1.Drained)
		if took := time.Since(began); took > 5*callLimit {
			t.Errorf("the drain took %v of virtual time, so its moves have waited for profiles in vain", took)
		}
	})
}
