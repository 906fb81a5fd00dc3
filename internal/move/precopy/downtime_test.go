package precopy

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestADomainIsThrottledOnlyIfItMustBeAndWithinItsPolicy(t *testing.T) {
	const workingSet = 2 * time.Second // of the path
	for _, test := range []struct {
		writes, maxSlowdown  float64 // the first as a multiple of the path's rate
		throttled, converges bool
	}{
		{0.5, 0.9, false, true},
		{3, 0.9, true, true},
		{3, 0.5, true, false},
		{3, 0, false, false},
	} {
		rule, policy := NewDowntimeRule(15*time.Millisecond, time.Second), fleet.Policy{MaxSilence: 100 * time.Millisecond, MaxSlowdown: test.maxSlowdown}
		var downtime time.Duration
		var err error
		for took := workingSet; downtime == 0 && err == nil; took = min(scale(took, test.writes*(1-rule.Slowdown())), workingSet) {
			downtime, err = rule.After(took, policy)
		}
		if (rule.Slowdown() > 0) != test.throttled || rule.Slowdown() > test.maxSlowdown || (err == nil) != test.converges {
			t.Errorf("%+v: the slowdown is %v, and the error %v", test, rule.Slowdown(), err)
		}
	}
}
