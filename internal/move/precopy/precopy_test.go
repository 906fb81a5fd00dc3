package precopy

import (
	"math"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

const link = 10 * fleet.Gbit * Goodput

// even is the profile of a VM that writes evenly into a working set.
func even(memory, workingSet fleet.Bytes, rate fleet.Rate) Profile {
	p := Profile{Memory: memory, NonZero: memory}
	for within := 16 * time.Millisecond; within <= 256*time.Millisecond; within *= 2 {
		share := -math.Expm1(-float64(rate.In(within)) / float64(workingSet))
		p.Curve = append(p.Curve, Point{within, fleet.Bytes(share * float64(workingSet))})
	}
	return p
}

func policy(slowdown float64) fleet.Policy {
	return fleet.Policy{MaxSilence: 50 * time.Millisecond, MaxSlowdown: slowdown}
}

func TestEstimate(t *testing.T) {
	const gib = fleet.GiB
	tests := []struct {
		name            string
		profile         Profile
		maxSlowdown     float64
		fits, throttled bool
		least, most     float64 // times its memory, on the wire
	}{
		{"a sleeper is sent once", even(gib, gib, 0), 0, true, false, 1, 1.001},
		// -ln(1 - r/B) / (r/B) is the least that any order of pages can send.
		{"a writer at three quarters of the link", even(gib, gib, 900*fleet.MBps), 0, true, false, 1.78, 1.95},
		{"a fast writer of a few pages", even(gib, 4*fleet.MiB, 3000*fleet.MBps), 0, true, false, 1, 1.05},
		{"faster than the link, and strict", even(gib, gib, 1800*fleet.MBps), 0, false, false, 0, math.Inf(1)},
		{"faster than the link, and patient", even(gib, gib, 1800*fleet.MBps), 0.7, true, true, 1.5, 2.2},
		{"not patient enough", even(gib, gib, 1800*fleet.MBps), 0.2, false, true, 0, math.Inf(1)},
	}
	for _, test := range tests {
		f := Estimate(test.profile, policy(test.maxSlowdown), link)
		times := float64(f.Cold+f.Hot) / float64(gib)
		if f.Fits != test.fits || f.Slowdown > 0 != test.throttled || f.Slowdown > test.maxSlowdown || times < test.least || times > test.most {
			t.Errorf("%s: %+v, which is %.2f times its memory", test.name, f, times)
		}
	}
}

func TestAWarmUpCountsAsSilenceAndNotAsPause(t *testing.T) {
	p := even(fleet.GiB, fleet.GiB, 0)
	for warmUp, fits := range map[time.Duration]bool{30 * time.Millisecond: true, 45 * time.Millisecond: false, 49 * time.Millisecond: false} {
		p.WarmUp = warmUp
		if f := Estimate(p, policy(0), link); f.Fits != fits || f.Silence != usualHold+f.Pause+warmUp {
			t.Errorf("with a warm-up of %v: %+v", warmUp, f)
		}
	}
}

func TestAMoveIsRefusedOnlyIfItsWholeSlowdownWouldNotDo(t *testing.T) {
	stalled := even(fleet.GiB, fleet.GiB, 1800*fleet.MBps)
	for i := range stalled.Curve[2:] {
		stalled.Curve[2+i].Within += 40 * time.Millisecond
	}
	stalled.Curve[2] = Point{64 * time.Millisecond, stalled.Curve[1].Written * 9 / 8}
	if f := Estimate(stalled, policy(0.7), link); !f.Fits || f.Slowdown > 0.7 {
		t.Errorf("the forecast is %+v", f)
	}
}

func TestStopRule(t *testing.T) {
	tests := []struct {
		name        string
		maxSlowdown float64
		passes      []float64 // in milliseconds; all but the last are answered with Again
		want        Verdict
	}{
		{"a tiny pass is enough", 0, []float64{40, 0.4}, Pause},
		{"shrinking passes go on, although each would fit", 0, []float64{16, 8, 4, 2, 1}, Again},
		{"a floor is accepted", 0, []float64{4, 2, 2, 2}, Pause},
		{"a high one only after more tries", 0, []float64{16, 8, 8, 8, 8, 8, 8, 8, 8, 8}, Pause},
		{"not right after a slow pass", 0, []float64{4, 2, 2, 15}, Again},
		{"never past the limit", 0, []float64{30, 30, 30, 30, 30}, Again},
		{"a burst is waited out", 0.5, []float64{200, 250, 250, 250, 100, 20, 0.5}, Pause},
		{"then the VM is throttled", 0.5, []float64{500, 500, 500, 500}, Throttle},
		{"unless it may not be", 0, []float64{500, 500, 500, 500}, Wait},
	}
	for _, test := range tests {
		rule := NewStopRule(policy(test.maxSlowdown), 0, time.Second)
		for i, ms := range test.passes {
			want := Again
			if i == len(test.passes)-1 {
				want = test.want
			}
			if got := rule.After(time.Duration(ms * float64(time.Millisecond))); got != want {
				t.Errorf("%s: verdict %d after pass %d, want %d", test.name, got, i, want)
			}
		}
	}
}

func TestAVMWhosePauseRanLateIsThrottledBeforeItIsPausedAgain(t *testing.T) {
	rule := NewStopRule(policy(0.5), 0, time.Second)
	decide := func() (verdict Verdict) {
		for verdict == Again {
			verdict = rule.After(20 * time.Millisecond)
		}
		return verdict
	}
	first := decide()
	rule.CalledOff()
	if second := decide(); first != Pause || second != Throttle {
		t.Errorf("the verdicts were %d and %d", first, second)
	}
}

func TestALongCopyIsNotGivenUpForAShortSpell(t *testing.T) {
	const copyTime, pass = 30 * time.Second, 30 * time.Millisecond
	rule, spent := NewStopRule(policy(0), 0, copyTime), time.Duration(0)
	for rule.After(pass) != GiveUp {
		spent += pass
	}
	if spent < copyTime/3 || spent > copyTime {
		t.Errorf("it gave up after %v", spent)
	}
}

// The last VM of a full rack was given up although one of its passes had been short enough.
func TestAMoveThatHasBeenStuckTakesTheFirstChanceToPause(t *testing.T) {
	rule := NewStopRule(policy(0), 0, 0)
	for rule.After(40*time.Millisecond) != Wait {
	}
	for _, ms := range []time.Duration{300, 90, 45, 30} {
		if verdict := rule.After(ms * time.Millisecond); verdict != Again {
			t.Fatalf("after a pass of %dms the verdict is %v", ms, verdict)
		}
	}
	if verdict := rule.After(18 * time.Millisecond); verdict != Pause {
		t.Errorf("the verdict is %v", verdict)
	}
}

func TestMoreChannelsLetALargerVMFit(t *testing.T) {
	p := even(256*fleet.GiB, fleet.GiB, 0)
	for channels, fits := range map[int]bool{0: false, 4: false, 16: true} {
		p.Channels = channels
		if f := Estimate(p, policy(0), link); f.Fits != fits {
			t.Errorf("on %d channels: %+v", channels, f)
		}
	}
}

func TestOutlookNoticesASlowLinkAndNotASharedOne(t *testing.T) {
	needs := func(gets fleet.Rate) (d time.Duration) {
		o := NewOutlook(even(8*fleet.GiB, fleet.GiB, 0), policy(0), link)
		for second := range time.Duration(5) {
			d = o.Needs(time.Second, gets.In((second+1)*time.Second), 0, link, 30*time.Second)
		}
		return d
	}
	if shared, slow := needs(link/3), needs(link/10); shared > 8*time.Second || slow < time.Minute {
		t.Errorf("it needs %v on a shared link, and %v on a slow one", shared, slow)
	}
}

// The stop rule takes a pass for the length of the pause. A VM that outruns its path leaves
// less dirty than a pass carries, so a forecast of the pause alone would promise too much.
func TestAForecastFitsOnlyIfTheStopRuleWouldPause(t *testing.T) {
	const measuredPass = 1900 * time.Millisecond
	p, path := even(256*fleet.MiB, 256*fleet.MiB, 300*fleet.MBps), 123*fleet.MBps
	for _, maxSilence := range []time.Duration{3 * time.Second, 3400 * time.Millisecond, 5 * time.Second} {
		policy := fleet.Policy{MaxSilence: maxSilence}
		rule, verdict := NewStopRule(policy, 0, 0), Again
		for verdict != Pause && verdict != GiveUp {
			verdict = rule.After(measuredPass)
		}
		if f := Estimate(p, policy, path); f.Fits != (verdict == Pause) {
			t.Errorf("with a max_silence of %v the stop rule pauses: %v, but the forecast is %+v", maxSilence, verdict == Pause, f)
		}
	}
}

func TestAPauseChecksTheMemoryOnlyIfThePolicyHasTheTime(t *testing.T) {
	const ms, untimed = time.Millisecond, fleet.Forever
	tests := []struct {
		story                      string
		memory, allocated          fleet.Bytes
		timed, pause, warmUp, most time.Duration
		want                       bool
	}{
		{"an ordinary VM", fleet.GiB, fleet.GiB, 60 * ms, 5 * ms, 0, 50 * ms, false},
		{"the same with a generous policy", fleet.GiB, fleet.GiB, untimed, 5 * ms, 0, 10 * time.Second, true},
		{"or one that has just the time, as measured", fleet.GiB, fleet.GiB, 60 * ms, 5 * ms, 0, 130 * ms, true},
		{"a large one that has touched little", 16 * fleet.GiB, 8 * fleet.MiB, untimed, 5 * ms, 0, 50 * ms, true},
		{"a tiny one", 8 * fleet.MiB, 8 * fleet.MiB, untimed, 5 * ms, 0, 50 * ms, true},
		{"whose host was busy when it was timed", 8 * fleet.MiB, 8 * fleet.MiB, time.Second, 5 * ms, 0, 50 * ms, true},
		{"whose last pages need the time", 8 * fleet.MiB, 8 * fleet.MiB, untimed, 22 * ms, 0, 50 * ms, false},
		{"or whose warm-up does", 8 * fleet.MiB, 8 * fleet.MiB, untimed, 15 * ms, 33 * ms, 50 * ms, false},
	}
	for _, test := range tests {
		rule := NewCheckRule(test.memory, test.allocated)
		rule.Timed(test.timed)
		if got := rule.Fits(test.pause, LeftForPause(fleet.Policy{MaxSilence: test.most, CheckSilence: time.Hour}, 0, test.warmUp)); got != test.want {
			t.Errorf("%s: %v, want %v", test.story, got, test.want)
		}
		usual := rule.Fits(test.pause, LeftForPause(fleet.DefaultPolicy, 0, test.warmUp))
		if generous := rule.Fits(test.pause, LeftForPause(fleet.Policy{MaxSilence: time.Hour}, 0, test.warmUp)); generous != usual || test.most == 50*ms && usual != test.want {
			t.Errorf("%s, without a check_silence: %v by default, and %v with a generous max_silence", test.story, usual, generous)
		}
	}
}
