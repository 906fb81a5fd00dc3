package job

import (
	"slices"
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// Bug 542. r1h0 is the emptiest host, unless a case fills it.
func TestAStoppedVMGoesWhereItCouldStart(t *testing.T) {
	for _, test := range []struct {
		name   string
		change func(r1h0, r2h0 *plan.Host)
		want   []string // for a and b
	}{
		{"both hosts are sound", func(_, _ *plan.Host) {}, []string{"r1h0", "r1h0"}},
		{"one is full", func(_, r2h0 *plan.Host) { r2h0.Used = r2h0.Memory }, []string{"r1h0", "r1h0"}},
		{"one has room for one VM", func(r1h0, _ *plan.Host) { r1h0.Used = r1h0.Memory - 3*fleet.GiB/2 }, []string{"r1h0", "r2h0"}},
		{"one is on probation", func(r1h0, _ *plan.Host) { r1h0.Health = plan.Suspect }, []string{"r2h0", "r1h0"}},
		{"one runs a VM of a's group", func(r1h0, _ *plan.Host) { r1h0.Groups = map[string]int{"pair": 1} }, []string{"r2h0", "r1h0"}},
		{"both are full", func(r1h0, r2h0 *plan.Host) { r1h0.Used, r2h0.Used = r1h0.Memory, r2h0.Memory }, []string{"r1h0", "r2h0"}},
	} {
		s := newStory(&ferryv1.Order{Drain: "r0"})
		s.hosts["r1h0"].Memory = 4 * fleet.GiB
		test.change(s.hosts["r1h0"], s.hosts["r2h0"])
		a := s.vm
		a.State, a.Stopped, a.Hypervisor = ferryv1.Stopped, true, fleet.QEMU
		b := a
		a.Group, a.GroupSpread, b.Name = "pair", true, "b"
		v := s.view()
		v.VMs = map[string]VM{"a": a, "b": b}
		var got []string
		for _, given := range s.job.reassignments(v) {
			got = append(got, given.To)
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: the VMs go to %v, want %v", test.name, got, test.want)
		}
	}
}

// Bug 543.
func TestACordonEndsAMoveToTheHostThatItNames(t *testing.T) {
	testAHoldEndsAMove(t, fleet.Hold{Place: "r1h0", Owner: "bob"})
}

// Bug 543.
func TestADrainEndsAMoveToTheHostThatItNames(t *testing.T) {
	testAHoldEndsAMove(t, fleet.Hold{Maintenance: "dimm", Place: "r1h0", Owner: "bob"})
}

func testAHoldEndsAMove(t *testing.T, hold fleet.Hold) {
	for _, to := range []string{"r1h0", "r1"} {
		s := newStory(&ferryv1.Order{Move: []string{"a"}, To: to})
		s.turn(0)
		s.hosts["r1h0"].SetHolds([]fleet.Hold{hold})
		if did := s.turn(0); did != "cancel" {
			t.Fatalf("after the hold, the move to %s did %q", to, did)
		}
		s.ends(trace.Report{Outcome: trace.Aborted})
		if did := s.turn(0) + s.turn(2*blockedTimeout); did != "end aborted" {
			t.Errorf("the move to %s then did %q", to, did)
		}
	}
}

// Bug 543.
func TestADrainKeepsToTheExclusionsOfOneThatItOverlaps(t *testing.T) {
	hostsOf := map[string][]string{"r0": {"r0h0", "r0h1"}, "r0h0": {"r0h0"}, "r0h1": {"r0h1"}, "r1": {"r1h0"}, "r2": {"r2h0"}}
	for _, test := range []struct {
		first, second string
		hasEnded      bool
		excludes      bool
	}{
		{"r0", "r0h0", false, true}, {"r0h0", "r0", false, true}, {"r0h0", "r0h1", false, false},
		{"r0", "r0h0", true, true}, {"r0h0", "r0", true, false},
	} {
		s := newStory(&ferryv1.Order{Move: []string{"a"}})
		first := New(&ferryv1.Order{Id: "first", Drain: test.first, Exclude: []string{"r1"}}, "ann", s.now)
		s.Assign(first, hostsOf, &View{})
		s.Accept(first, s.now)
		s.Start(first, s.now)
		s.reviewMaintenances(s.now)
		if test.hasEnded {
			first.Outcome = JobPartial
		}
		second := New(&ferryv1.Order{Id: "second", Drain: test.second}, "bob", s.now)
		s.Assign(second, hostsOf, &View{})
		if slices.Contains(second.excluded, "r1h0") != test.excludes {
			t.Errorf("%+v: the second drain excludes %v", test, second.excluded)
		}
		wider := New(&ferryv1.Order{Id: "wider", Drain: "r2", Also: []string{test.second}}, "bob", s.now)
		if s.Assign(wider, hostsOf, &View{}); slices.Contains(wider.excluded, "r1h0") != test.excludes { // bug 974
			t.Errorf("%+v: a drain of another place too excludes %v", test, wider.excluded)
		}
	}
}

// Bug 543.
func TestARepeatedOrderMayOnlyLeaveTermsOut(t *testing.T) {
	first := &ferryv1.Order{Drain: "r0", Exclude: []string{"r1"}, IgnoreSpread: true}
	if len(first.Changes(first)) > 0 || len((&ferryv1.Order{Drain: "r0"}).Changes(first)) > 0 {
		t.Error("a mere repeat adds terms")
	}
	for _, changed := range []*ferryv1.Order{{Exclude: []string{"r1", "r2"}}, {Avoid: []string{"r2"}}, {IfStuck: ferryv1.IfStuckBlock}, {Partial: true}} {
		if len(changed.Changes(first)) == 0 {
			t.Errorf("%v would be ignored", changed)
		}
	}
}
