package reach

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/ledger"
)

// firstYield plays a busy leader that asks every second, and says when it yields: on
// lasting evidence, and if one finding were enough. Zero stands for never.
func firstYield(seconds int, lacks func() (leader, standby []string)) (lasting, hasty int) {
	var e evidence
	for second := 1; second <= seconds; second++ {
		now := time.Unix(1e9+int64(second), 0)
		leader, standby := lacks()
		e.noteSilent(leader, now)
		found := finding{}
		if standbyIsBetter(leader, standby, nil) {
			found = finding{ledger.Leader{Name: "c1"}, leader, standby}
			if hasty == 0 {
				hasty = second
			}
		}
		e.add(found, nil, now)
		if e.lasting(true, now) {
			return second, hasty
		}
	}
	return 0, hasty
}

func TestALeaderYieldsSoonAfterACut(t *testing.T) {
	if at, _ := firstYield(60, func() (leader, standby []string) { return []string{"a", "dead"}, []string{"dead"} }); at != 3 {
		t.Errorf("the leader yielded after %d s", at)
	}
}

func TestALeaderDoesNotYieldForLossThatBothControllersSuffer(t *testing.T) {
	for _, hosts := range []int{4, 40, 400} {
		random := rand.New(rand.NewPCG(1, uint64(hosts)))
		unlucky := func() (names []string) {
			for i := range hosts {
				if random.Float64() < 0.2 {
					names = append(names, fmt.Sprint("h", i))
				}
			}
			return names
		}
		lasting, hasty := firstYield(3600, func() (leader, standby []string) { return unlucky(), unlucky() })
		if lasting != 0 || hasty == 0 {
			t.Errorf("with %d hosts the leader yielded after %d s, and one finding would have done after %d s", hosts, lasting, hasty)
		}
	}
}

func TestAHostThatSomePacketsReachNeedsLongEvidence(t *testing.T) {
	var e evidence
	start := time.Unix(1e9, 0)
	for after := time.Duration(0); after <= longEvidence; after += time.Second {
		now := start.Add(after)
		e.noteSilent([]string{"a"}, now)
		e.add(finding{ledger.Leader{Name: "c1"}, []string{"a"}, nil}, nil, now)
		e.noteLossy(now)
		if yields := e.lasting(true, now); yields != (after == longEvidence) {
			t.Errorf("after %v, whether the leader yields is %v", after, yields)
		}
	}
}

func TestOneHostChangesTheLeaderOnlyOnce(t *testing.T) {
	causes, start := loneCauses{}, time.Unix(1e9, 0)
	tests := []struct {
		hosts    []string
		after    time.Duration
		believed bool
	}{
		{[]string{"liar"}, 0, true},
		{[]string{"liar"}, time.Hour, false},
		{[]string{"another"}, time.Hour, true},
		{[]string{"liar", "another"}, time.Hour, true},
		{[]string{Reflectors}, time.Hour, true},
		{[]string{Reflectors}, time.Hour, true},
		{[]string{"liar"}, loneCauseMemory + 1, true},
	}
	for _, test := range tests {
		if got := causes.admit(test.hosts, start.Add(test.after)); got != test.believed {
			t.Errorf("%v after %v: believed is %v", test.hosts, test.after, got)
		}
	}
}
