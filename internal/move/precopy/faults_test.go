package precopy

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A vCPU meets a fault for each page that a pass protects, and the passes never end. It is also throttled as far as the governor allows.
func TestFaultsAndStallsTogetherKeepToThePolicy(t *testing.T) {
	const step, faultsPerStep = 5 * time.Millisecond, 650
	tests := []struct {
		story       string
		busy        float64
		maxSlowdown float64
		throttled   bool
		rests       bool
	}{
		{"a busy vCPU with a strict policy", 1, 0.05, false, true},
		{"one that must not be throttled", 1, 0, false, true},
		{"one that is throttled too", 1, 0.1, true, true},
		{"one with the default policy", 1, 0.9, false, false},
		{"a vCPU with time to spare", 0.15, 0.05, false, false},
	}
	for _, test := range tests {
		policy := fleet.Policy{MaxSlowdown: test.maxSlowdown}
		governor := NewGovernor(policy, 1)
		var budget FaultBudget
		var use ThreadUse
		var lost []time.Duration
		rested, protected := false, 0
		for at := step; at < 10*time.Second; at += step {
			budget.Note(at, map[string]ThreadUse{"vCPU": use, "idle": {}})
			var stalls float64
			if test.throttled {
				stalls = governor.Steer(Sample{At: at, Faults: budget.Lost(at)})
			}
			budget.Stall(at, stalls)
			var faults time.Duration
			if budget.MayProtect(at, policy) {
				use.Faults, faults = use.Faults+faultsPerStep, faultsPerStep*faultCost
				protected++
			} else {
				rested = true
			}
			has, needs := scale(step, 1-stalls), scale(step, test.busy)+faults
			use.Ran += min(has, needs)
			lost = append(lost, max(needs-has, 0))

			var inSecond time.Duration
			for _, d := range lost[max(len(lost)-int(time.Second/step), 0):] {
				inSecond += d
			}
			if inSecond.Seconds() > TrackingShare(policy)+(faultsPerStep*faultCost).Seconds() {
				t.Fatalf("%s has lost %v in the second up to %v", test.story, inSecond, at)
			}
		}
		if rested != test.rests || protected < 100 {
			t.Errorf("%s: pages were protected %d times, and rested is %v", test.story, protected, rested)
		}
	}
}

func TestPagesCountAsFaultsUntilTheFaultsHaveBeenCounted(t *testing.T) {
	var budget FaultBudget
	policy := fleet.Policy{MaxSlowdown: 0.05}
	if budget.Protected(100_000); budget.MayProtect(0, policy) {
		t.Error("more may be protected while 0.3 s of faults is to come")
	}
	if budget.Counted(); !budget.MayProtect(0, policy) {
		t.Error("pages that the VM does not write are held against it")
	}
}
