package reach

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

func TestWhoShouldLead(t *testing.T) {
	needed := map[string]bool{"source1": true, "source2": true}
	tests := []struct {
		name, leaderLacks, standbyLacks string
		yields                          bool
	}{
		{"only the standby reaches the rack", "source1 source2", "", true},
		{"neither does", "source1 source2", "source1 source2", false},
		{"each reaches half of it", "source1", "source2", false},
		{"a dead host changes nothing", "source1 dead", "dead", true},
		{"the sources count for more than any other hosts", "source1", "a b c", true},
		{"and are not given up for them", "a b c", "source1", false},
		{"the standby reaches more destinations", "a b", "c", true},
		{"or as many", "a", "b", false},
	}
	for _, test := range tests {
		leader, standby := strings.Fields(test.leaderLacks), strings.Fields(test.standbyLacks)
		if got := standbyIsBetter(leader, standby, needed); got != test.yields {
			t.Errorf("%s: the leader yields: %v", test.name, got)
		}
		if test.yields && standbyIsBetter(standby, leader, needed) {
			t.Errorf("%s: the new leader would yield back", test.name)
		}
	}
}

func TestEachYieldHoldsAControllerDownForLonger(t *testing.T) {
	var h holdDown
	now := time.Unix(1e9, 0)
	for _, seconds := range []time.Duration{10, 20, 40, 80, 160, 300, 300} {
		h.noteYield(now)
		if now = now.Add(seconds * time.Second); !h.active(now.Add(-1)) || h.active(now) {
			t.Fatalf("want %d s, got %v", seconds, h.length)
		}
	}
	if h.noteYield(now.Add(time.Hour)); h.length != firstHoldDown {
		t.Errorf("after a quiet hour the hold-down is %v", h.length)
	}
}

func TestWhenTheLeaderAsks(t *testing.T) {
	last := schedule{asked: []string{"dead"}, ended: time.Unix(1e9, 0), took: time.Second}
	tests := []struct {
		name, lacks string
		busy        bool
		after       time.Duration
		due         bool
	}{
		{"every host answers", "", true, time.Hour, false},
		{"another host falls silent", "dead new", false, time.Second, true},
		{"but a standby that was slow gets as long to rest", "dead new", false, time.Second - 1, false},
		{"a job may be waiting", "dead", true, busyAskInterval, true},
		{"nothing is waiting", "dead", false, busyAskInterval, false},
		{"the standby's own cut may have healed", "dead", false, idleAskInterval, true},
	}
	for _, test := range tests {
		if got := last.due(strings.Fields(test.lacks), test.busy, last.ended.Add(test.after)); got != test.due {
			t.Errorf("%s: due is %v", test.name, got)
		}
	}
}

func TestAQuestionNamesTheNeededHostsFirst(t *testing.T) {
	lacks := append(slices.Repeat([]string{"dead"}, 1000), "source")
	if got := sample(lacks, map[string]bool{"source": true}); len(got) != maxHostsInQuestion || got[0] != "source" {
		t.Errorf("the question names %v", got)
	}
}

// A view is the fleet as one controller sees it.
type view struct {
	lacks []string
	calls atomic.Int32
}

func (v *view) Hosts() []string  { return []string{"a", "b", "c"} }
func (v *view) Silent() []string { return slices.Clone(v.lacks) }
func (v *view) Probe(_ context.Context, hosts []string) []string {
	v.calls.Add(int32(len(hosts)))
	return slices.DeleteFunc(slices.Clone(hosts), func(h string) bool { return !slices.Contains(v.lacks, h) })
}

func (*view) AnyPacketPasses(context.Context, []string) bool { return false }

type noJobs struct{}

func (noJobs) Busy() bool              { return false }
func (noJobs) Needed() map[string]bool { return nil }

func TestTheLeaderAsksTheStandbyThroughTheLedger(t *testing.T) {
	tests := []struct {
		name, leaderLacks, standbyLacks string // the leader has found "a" silent
		heldDown                        bool
		successor                       string
		standbyCalls                    int32
	}{
		{"the standby reaches the host", "a", "", false, "c1", 4},
		{"a dead host costs the standby one call", "a", "a", false, "", 1},
		{"the host has come back for both", "", "", false, "", 4},
		{"the standby lacks another", "a", "b", false, "", 4},
		{"the standby has just yielded", "a", "", true, "", 0},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			store := storetest.Start(t)
			candidate := func(name string, v *view) *Candidate {
				return &Candidate{Self: ledger.Leader{Name: name}, Ledger: store.Client(pki.Controller, name), Fleet: v}
			}
			standbyView := &view{lacks: strings.Fields(test.standbyLacks)}
			leader, standby := candidate("c0", &view{lacks: strings.Fields(test.leaderLacks)}), candidate("c1", standbyView)
			if test.heldDown {
				standby.holdDown.noteYield(time.Now().Add(time.Hour))
			}
			must.Do(t, wait.Until(t.Context(), func() error { _, err := leader.Ledger.Incarnation(t.Context()); return err }))
			go standby.AnswerLeader(t.Context())

			found, _ := leader.findBetterStandby(t.Context(), []string{"a"}, noJobs{})
			if calls := standbyView.calls.Load(); found.standby.Name != test.successor || calls != test.standbyCalls {
				t.Errorf("the successor is %q, after %d calls by the standby", found.standby.Name, calls)
			}
		})
	}
}

func TestTheNextLeaderKnowsWhichHostCausedTheChange(t *testing.T) {
	store := storetest.Start(t)
	for i, name := range []string{"c0", "c1"} {
		leader := &Candidate{Ledger: store.Client(pki.Controller, name)}
		if got := leader.believes(t.Context(), []string{"liar"}); got != (i == 0) {
			t.Errorf("%s believes the host: %v", name, got)
		}
	}
}
