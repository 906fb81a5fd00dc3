package precopy

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// untilPause plays a move's passes against its stop rule, and returns how far into the move the rule
// does anything but ask for another. The pause must begin by latest.
func untilPause(p Profile, policy fleet.Policy, path fleet.Rate, latest time.Duration) (time.Duration, Verdict) {
	forecast, rule := Estimate(p, policy, path), NewStopRule(policy, 0, path.Time(p.Memory))
	rule.Follow(forecast)
	var sentAt [64]time.Duration
	now, verdict := path.Time(forecast.Cold), Again
	for verdict == Again {
		began := now
		for part, at := range sentAt {
			sentAt[part] = now
			now += path.Time(p.Written(now-at) / fleet.Bytes(len(sentAt)))
		}
		now += roundCost
		rule.SetTimeLeft(latest - now)
		verdict = rule.After(now - began)
	}
	return now, verdict
}

func TestTheStopRulePausesWhenTheForecastSays(t *testing.T) {
	const path = 123 * fleet.MBps
	policy := fleet.Policy{MaxSilence: time.Minute}
	for _, memory := range []fleet.Bytes{64 * fleet.MiB, 256 * fleet.MiB, fleet.GiB} {
		for _, writes := range []fleet.Rate{0, 0.3, 0.8, 1.5, 2, 3, 10} {
			p := even(memory, memory, writes*path)
			f := Estimate(p, policy, path)
			slack := f.Time/20 + 100*time.Millisecond
			if at, verdict := untilPause(p, policy, path, time.Hour); verdict != Pause || at > f.Time-f.Pause+slack {
				t.Errorf("%v written at %v: verdict %d comes after %v, and the forecast is %+v", memory, writes*path, verdict, at, f)
			}
			if at, verdict := untilPause(p, policy, path, f.EarliestPause+slack); verdict != Pause || at > f.EarliestPause+slack {
				t.Errorf("%v written at %v, in a hurry: verdict %d comes after %v, and the forecast is %+v", memory, writes*path, verdict, at, f)
			}
		}
	}
}

// Another move may have taken the link for a moment.
func TestAVMThatShouldConvergeIsNotPausedForOneSlowPass(t *testing.T) {
	policy := fleet.Policy{MaxSilence: time.Minute}
	rule := NewStopRule(policy, 0, time.Second)
	rule.Follow(Estimate(even(fleet.GiB, fleet.GiB, 300*fleet.MBps), policy, link))
	if first, second := rule.After(300*time.Millisecond), rule.After(400*time.Millisecond); first != Again || second != Again {
		t.Errorf("the verdicts are %d and %d", first, second)
	}
}

func TestAGenerousMaxSilenceIsNotSpentWhereAThrottleShortensThePause(t *testing.T) {
	const path = 123 * fleet.MBps
	tests := []struct {
		writes      fleet.Rate
		maxSlowdown float64
		throttled   bool
	}{
		{0.3 * path, 0.9, false}, // its pause is short anyway
		{2 * path, 0.9, true},
		{2 * path, 0.1, false}, // too little to help
		{50 * path, 0.9, false},
	}
	for _, test := range tests {
		f := Estimate(even(256*fleet.MiB, 256*fleet.MiB, test.writes), fleet.Policy{MaxSilence: time.Minute, MaxSlowdown: test.maxSlowdown}, path)
		if !f.Fits || (f.Slowdown > 0) != test.throttled || test.throttled && f.Pause > longLastPass {
			t.Errorf("at %v and a max_slowdown of %g, the forecast is %+v", test.writes, test.maxSlowdown, f)
		}
	}
}

func TestALargeEmulatedGuestFitsTheDefaultPolicyOnFiveCores(t *testing.T) {
	p := even(64*fleet.GiB, 64*fleet.MiB, 20*fleet.MBps)
	p.Channels, p.Scanners, p.Devices, p.WarmUp = 4, 5, 8*time.Millisecond, 30*time.Millisecond
	if f := Estimate(p, fleet.DefaultPolicy, link); !f.Fits {
		t.Errorf("the forecast is %+v", f)
	}
}
