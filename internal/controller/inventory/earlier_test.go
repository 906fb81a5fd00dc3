package inventory

import (
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// Bug 279. A long list reads its records first, and their states later.
func TestAVMThatHasMovedSinceItsRecordWasReadIsNotLost(t *testing.T) {
	withRig(t, allHosts, []fleet.VM{vmOn("r0h0", "db")}, func(t *testing.T, r *rig) {
		earlier, _ := r.VM("db")
		moved := vmOn("r1h0", "db")
		moved.Sequence++
		r.says("r0h0", answer{incarnation: firstIncarnation})
		r.says("r1h0", answer{incarnation: firstIncarnation, copies: []*agentv1.Copy{copyOf(moved)}})
		r.apply(ledger.Update{Incarnation: firstIncarnation, VMs: []fleet.VM{moved}})
		r.awaitPoll()
		r.wantState("db", ferryv1.Running)
		if r.State(earlier) == ferryv1.Lost {
			t.Error("db is called lost")
		}
	})
}
