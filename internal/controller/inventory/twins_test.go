package inventory

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 6.
func TestACloneAtAHostsAddressDoesNotPassForItsReboot(t *testing.T) {
	db := vmOn("r0h0", "db")
	withRig(t, allHosts, []fleet.VM{db}, func(t *testing.T, r *rig) {
		answers := func(a answer, want string) {
			t.Helper()
			r.says("r0h0", a)
			r.awaitPoll()
			r.wantState("db", want)
		}
		boot := func(id string, copies ...*agentv1.Copy) answer {
			return answer{incarnation: firstIncarnation, copies: copies, boot: id, started: time.Now()}
		}
		host, clone := boot("host", copyOf(db)), boot("clone")
		time.Sleep(time.Minute)
		answers(host, ferryv1.Running)
		answers(clone, ferryv1.Unknown)
		answers(boot("clone"), ferryv1.Unknown) // its agent has restarted
		answers(host, ferryv1.Running)

		// This clone starts just as the host falls silent, so it is known only once the host is back.
		late := boot("late clone")
		answers(late, ferryv1.Lost)
		answers(host, ferryv1.Running)
		answers(late, ferryv1.Unknown)

		answers(boot("host, after a crash"), ferryv1.Lost)
	})
}

// Bug 2132. The new leader polls the clone before it has read what the last has left.
func TestANewLeaderKnowsOfAClone(t *testing.T) {
	db := vmOn("r0h0", "db")
	var left Vouched
	for _, isNew := range []bool{false, true} {
		withRig(t, allHosts, []fleet.VM{db}, func(t *testing.T, r *rig) {
			clone := answer{incarnation: firstIncarnation, boot: "clone", started: time.Now()}
			time.Sleep(time.Minute)
			if !isNew {
				r.says("r0h0", answer{incarnation: firstIncarnation, copies: []*agentv1.Copy{copyOf(db)}, boot: "host", started: clone.started})
				r.awaitPoll()
			}
			r.says("r0h0", clone)
			if r.awaitPoll(); isNew {
				r.Vouching.InheritVouched(left)
			}
			r.wantState("db", ferryv1.Unknown)
			r.awaitPoll()
			r.wantState("db", ferryv1.Unknown)
			if left = r.Vouching.Vouched(); r.Poller.CloneOf("r0h0") != "clone" {
				t.Error("calls to the host do not name its clone")
			}
		})
	}
}
