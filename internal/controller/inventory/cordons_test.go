package inventory

import (
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

var cordonOfR0 = fleet.Hold{Place: "r0", Owner: "ann", Reason: "pdu"}

func heldBy(h fleet.Host, holds ...fleet.Hold) fleet.Host {
	h.SetHolds(holds)
	return h
}

func loaded(hosts ...fleet.Host) ledger.Update {
	return ledger.Update{Reset: true, Incarnation: firstIncarnation, Hosts: hosts}
}

// recorded adds the record of r0's cordon to an update.
func recorded(u ledger.Update, serial int64, except ...string) ledger.Update {
	u.Cordons = &fleet.RackCordons{Serial: serial, All: []fleet.RackCordon{{Hold: cordonOfR0, Except: except}}}
	return u
}

// owedToR0h1 returns the holds that the jobs are to add to r0h1's record after the updates.
func owedToR0h1(updates ...ledger.Update) []fleet.Hold {
	inv := New(nil, nil)
	for _, u := range updates {
		inv.apply(u)
	}
	return inv.Views.View(job.Scope{}).LostHolds["r0h1"]
}

func TestAHostThatJoinsACordonedRackIsCordoned(t *testing.T) {
	written := func(hosts ...fleet.Host) ledger.Update { return ledger.Update{Hosts: hosts} }
	closed, elsewhere := heldBy(r0h0, cordonOfR0), hostAt(2, "r0h1", "r1", fleet.GiB)
	cordoned := recorded(loaded(closed), 1)
	wiped := ledger.Update{Reset: true, Incarnation: "second"}
	tests := []struct {
		name    string
		updates []ledger.Update
		owed    bool
	}{
		{"a new host", []ledger.Update{cordoned, written(r0h1)}, true},
		{"it registers twice", []ledger.Update{cordoned, written(r0h1), written(r0h1)}, true},
		{"a removed host", []ledger.Update{loaded(r0h0, r0h1), {RemovedHosts: []string{"r0h1"}}, recorded(written(closed), 1), written(r0h1)}, true},
		{"from another rack", []ledger.Update{recorded(loaded(closed, elsewhere), 1), written(r0h1)}, true},
		{"while the mirror was cut off", []ledger.Update{cordoned, recorded(loaded(closed, r0h1), 1)}, true},
		{"before the mirror was cut off", []ledger.Update{cordoned, written(r0h1), recorded(loaded(closed, r0h1), 1)}, true},
		{"after a wipe", []ledger.Update{cordoned, wiped, written(r0h1)}, true},
		{"while no controller ran (bug 1082)", []ledger.Update{recorded(loaded(closed, r0h1), 1)}, true},

		{"to another rack", []ledger.Update{cordoned, written(elsewhere)}, false},
		{"its neighbour is cordoned by name", []ledger.Update{loaded(heldBy(r0h0, fleet.Hold{Place: "r0h0", Owner: "ann"})), written(r0h1)}, false},
		{"the rack is uncordoned", []ledger.Update{cordoned, written(r0h1), written(r0h0)}, false},
		{"the cordon's last host is removed", []ledger.Update{cordoned, {RemovedHosts: []string{"r0h0"}}, written(r0h1)}, false},
		{"it is then uncordoned by name", []ledger.Update{cordoned, written(r0h1), written(heldBy(r0h1, cordonOfR0)), recorded(written(r0h1), 2, "r0h1")}, false},
		{"it had been uncordoned by name", []ledger.Update{recorded(loaded(closed, r0h1), 2, "r0h1"), wiped, written(r0h1)}, false},
		{"it was uncordoned while the mirror was cut off (bug 997)", []ledger.Update{cordoned, recorded(loaded(closed, r0h1), 2, "r0h1")}, false},
		{"it was uncordoned before cordons had a record", []ledger.Update{loaded(closed, r0h1), written(r0h1), wiped, written(r0h1)}, false},
	}
	for _, test := range tests {
		var want []fleet.Hold
		if test.owed {
			want = []fleet.Hold{cordonOfR0}
		}
		if got := owedToR0h1(test.updates...); !slices.Equal(got, want) {
			t.Errorf("%s: r0h1 is to get the holds %v, want %v", test.name, got, want)
		}
	}
}
