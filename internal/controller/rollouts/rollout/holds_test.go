package rollout

import (
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// These tests show which of an operator's holds a rollout may count on.

// Bug 1090.
func TestAMaintenanceWhoseReturnIsOrderedKeepsNoHostOfARolloutClosed(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.command = func(string) string { return "" }
	w.start(&order{}).reachRack("r0", ferryv1.RackRunning)
	w.submit(&ferryv1.Order{Id: "dimm", Drain: "r0h0"})
	host, dimm := &w.v.Hosts[0], w.v.Maintenances[1]
	host.SetHolds([]fleet.Hold{{Maintenance: w.Rack("r0").Job, Place: "r0"}, {Maintenance: "dimm", Place: "r0h0"}})
	reopened := func(claim string) string { return w.WillReopen("r0h0", claim, w.view()) }

	w.expect("with no return", reopened(""), "")
	dimm.Stage = "returning"
	w.expect("once the return is ordered", reopened(""), "r0h0")
	host.Holds[1].AwaitsReturn = true
	w.expect("once the host's record shows it", reopened(""), "r0h0")
	w.expect("for the rollout's own command", reopened("mine"), "")
	dimm.Stage, host.Holds[1].AwaitsReturn = "draining", false
	w.expect("once it is called off", reopened(""), "")
	w.undrain("r0h0")
	w.expect("after an undrain that the record has yet to show", reopened(""), "r0h0")
}

// Bug 1091.
func TestAHostThatIsLeftOutStaysClosedWhenItsRackIsUncordoned(t *testing.T) {
	for name, earlier := range map[string]fleet.Hold{
		"its rack's cordon":      {Place: "r1", Owner: "bob"},
		"a cordon with no owner": {Place: "r1h1"},
		"a cordon by name":       {Place: "r1h1", Owner: "bob"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4, 2)
			w.command = func(rack string) string { return w.reboot(map[string]string{"r0": "r0", "r1": "r1h0"}[rack]) }
			late := w.view().host("r1h1")
			late.Cordon(earlier)
			w.start(&order{Racks: []string{"r0", "r1"}}).until("the end", w.Over)
			w.expect("leftovers", w.leftovers(), "[r1h1]")
			late.Uncordon("r1")
			w.expect("the host's holds", len(late.Holds), "1")
		})
	}
}
