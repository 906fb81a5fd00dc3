package winddown

import (
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/machine"
)

func TestLeaks(t *testing.T) {
	holds := func(gate fleet.Gate, inDoubt bool, taps int) map[string]hostContents {
		return map[string]hostContents{"A": {copies: []*agentv1.Copy{{Vm: "db", Gate: string(gate), InDoubt: inDoubt, To: "B"}}, Resources: machine.Resources{TAPs: taps}}}
	}
	moving := func(state fleet.MoveState) map[string]fleet.VM {
		return map[string]fleet.VM{"db": {Move: fleet.Move{From: "A", To: "B", State: state}}}
	}
	released, b := holds(fleet.Released, false, 1), []string{"B"}
	tests := []struct {
		name  string
		state snapshot
		want  []string
	}{
		{"a move that aborted", snapshot{records: moving(fleet.Aborted), hosts: holds(fleet.Running, false, 1), storeUp: true}, nil},
		{"a VM in doubt", snapshot{records: moving(fleet.Open), hosts: holds(fleet.Released, true, 1), storeUp: true}, nil},
		{"no store to settle with", snapshot{records: moving(fleet.Open), hosts: holds(fleet.Released, false, 1)}, nil},
		{"a move that has settled", snapshot{records: moving(fleet.Settled), hosts: released, struck: b, storeUp: true}, []string{"A still holds a released copy of db"}},
		{"a dead destination, and no doubt", snapshot{records: moving(fleet.Open), hosts: released, struck: b, storeUp: true}, []string{"A still holds a released copy of db"}},
		{"a source that is gone for good", snapshot{records: moving(fleet.Open), struck: []string{"A"}, storeUp: true}, nil},
		{"a VM that died with its source", snapshot{records: moving(fleet.Open), storeUp: true}, nil},
		{"a staged copy", snapshot{hosts: holds(fleet.Staged, false, 1), storeUp: true}, []string{"A still holds a staged copy of db"}},
		{"a forgotten keeper", snapshot{hosts: holds(fleet.Running, false, 2)}, []string{"A has 2 TAPs for 1 copies"}},
		{"memory with no copy", snapshot{hosts: map[string]hostContents{"A": {Resources: machine.Resources{Memories: []fleet.Bytes{fleet.MiB}}}}},
			[]string{"A has not freed a guest's memory: it holds [1MiB] for 0 copies"}},
		{"an open move", snapshot{records: moving(fleet.Open), hosts: holds(fleet.Running, false, 1), storeUp: true}, []string{"the ledger still has db's move to B as open"}},
		{"a job", snapshot{jobs: []string{"x"}}, []string{"job x has not ended, and keeps its bookings"}},
	}
	for _, tt := range tests {
		if got := tt.state.leaks(); !slices.Equal(got, tt.want) {
			t.Errorf("%s: got %q, want %q", tt.name, got, tt.want)
		}
	}
}
