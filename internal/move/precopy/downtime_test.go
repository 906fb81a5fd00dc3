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

// Bug 1240.
func TestADomainIsForecastNoScanOfItsPageTables(t *testing.T) {
	small, large := even(fleet.GiB, fleet.GiB, 0), even(64*fleet.GiB, fleet.GiB, 0)
	for _, p := range []*Profile{&small, &large} {
		p.Relayed, p.Devices = true, 15*time.Millisecond
	}
	if f := Estimate(large, fleet.DefaultPolicy, link); !f.Fits || f.Pause != Estimate(small, fleet.DefaultPolicy, link).Pause {
		t.Errorf("the forecast for 64 GiB is %+v", f)
	}
}

func TestADomainIsNotPausedAgainAndAgainBeyondItsSilence(t *testing.T) {
	rule := NewDowntimeRule(0, 0)
	rule.Obey(fleet.DefaultPolicy)
	limit := fleet.DefaultPolicy.MaxSilence
	for i, took := range []time.Duration{limit, 2 * limit, limit, 2 * limit} {
		rule.CalledOff()
		rule.NoteSilence(took)
		if err := rule.CheckPausesLeft(); (err != nil) != (i == 3) {
			t.Errorf("after %d pauses: %v", i+1, err)
		}
	}
}
