package judge

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
)

func TestAModelledRunIsHeldToThePromisesThatNeedNoVM(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*story)
		want   string // in the first failure
	}{
		"nothing is wrong":          {func(*story) {}, ""},
		"two gates are open":        {func(s *story) { s.runs("r0h0", -500, 2010) }, "ran on both"},
		"the VM vanishes":           {func(s *story) { s.dies("r1h0", 2005, 3000) }, "no fault accounts for it"},
		"an unwatched host is late": {func(s *story) { s.converge(2600, "r0h0") }, "to reach r0h0"},
	} {
		s := newStory(t)
		test.change(s)
		unwatched := s.addr("r0h0")
		s.Installs = slices.DeleteFunc(s.Installs, func(in record.Install) bool { return in.Endpoint == unwatched && in.Sequence == 1 })
		s.Scenario.Fleet.Modelled, s.Unwatched, s.Hosts = true, s.Hosts[:1], s.Hosts[1:]
		r := Judge(&s.Run, Options{}) // which has no clients
		if r.Passed() != (test.want == "") || !r.Passed() && !strings.Contains(r.Failures[0].Text, test.want) || r.Promises[Silence] != Unchecked {
			t.Errorf("%s:\n%s", name, r.Table())
		}
	}
}

// Bug 493. A modelled move has no digest.
func TestAModelledDestinationMayDieBetweenItsTransferAndItsCommit(t *testing.T) {
	s := newStory(t)
	s.fault(2003, 3000, "crash r1h0")
	s.stopAfter(2003)
	s.holds("r0h0", record.Copy{VM: "db-0", Gate: fleet.Released, InDoubt: true})
	for i := range s.Trace {
		s.Trace[i].Digest = 0
	}
	s.Scenario.Fleet.Modelled = true
	if r := Judge(&s.Run, Options{}); r.failed[NeverLost] > 0 {
		t.Error(r.Table())
	}
}
