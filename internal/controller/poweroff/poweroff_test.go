package poweroff

import (
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
)

func TestWhichCopiesMayLosePower(t *testing.T) {
	record := func(host string, sequence uint32, state fleet.MoveState, incarnation string) fleet.VM {
		return fleet.VM{Host: host, Sequence: sequence, Incarnation: incarnation, Move: fleet.Move{From: "A", To: "B", State: state}}
	}
	tests := []struct { // the copy is on A, at sequence 1
		name   string
		gate   fleet.Gate
		vm     fleet.VM
		needed bool
	}{
		{"its move has settled", fleet.Released, record("B", 2, fleet.Settled, "now"), false},
		{"its move is still open", fleet.Released, record("A", 1, fleet.Open, "now"), true},
		{"it is being taken back", fleet.Released, record("A", 3, fleet.Aborted, "now"), true},
		{"the record is from a backup", fleet.Released, record("B", 2, fleet.Settled, "before"), true},
		{"the store has lost the record", fleet.Released, fleet.VM{}, true},
		{"it runs here, whatever the ledger says", fleet.Running, record("B", 2, fleet.Settled, "now"), true},
		{"it is on its way in", fleet.Staged, record("B", 2, fleet.Settled, "now"), true},
	}
	for _, test := range tests {
		if got := copyBlocker("A", "A", &agentv1.Copy{Vm: "db", Gate: string(test.gate), Sequence: 1}, test.vm, "now"); (got != nil) != test.needed {
			t.Errorf("%s: the blocker is %v", test.name, got)
		}
	}
}
