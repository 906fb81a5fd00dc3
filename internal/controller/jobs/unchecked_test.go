package jobs_test

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 218.
func TestAVMIsUncheckedUntilItsCheckIsReportedOrItBoots(t *testing.T) {
	for name, end := range map[string]func(*stage){
		"its source reports": func(s *stage) { s.with(func() { s.dead["r0h0"] = false }) },
		"it boots":           func(s *stage) { s.edit("a", func(vm *fleet.VM) { vm.Move, vm.Sequence = fleet.Move{}, vm.Sequence+1 }) },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
				want := func(unchecked bool, when string) {
					t.Helper()
					if time.Sleep(time.Minute); s.Unchecked()["a"] != unchecked {
						t.Fatalf("%s, unchecked is %v", when, !unchecked)
					}
				}
				s.with(func() { s.state = func(held *agentv1.Copy) { held.Gate = string(fleet.Running) } })
				want(false, "before any move")
				s.commitUnheard()
				want(true, "while its source is silent")
				s.run(&ferryv1.Order{Id: "on", Move: []string{"a"}, To: "r1h1"}, ferryv1.Committed)
				want(true, "after a second move")
				s.elect()
				want(true, "under the next leader")
				end(s)
				want(false, "in the end")
			})
		})
	}
}
