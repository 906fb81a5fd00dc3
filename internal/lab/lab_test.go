package lab

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

func TestTheControlIsWhereMovesArriveAndNothingStrikes(t *testing.T) {
	tests := []struct{ story, want string }{
		{"steps: [{drain: r0}]", "r1h0"},
		{"steps: [{move: db, to: r1h1}]", "r1h1"},
		{"steps: [{bounce: db-0, via: [r1h1, r0h0], moves: 2}, {power_off: r1}]", "r0h0"},
		{"steps: [{drain: r0}, {undrain: r0}, {drain: r1}]", controlHost},
		{"steps: [{drain: r0}]\nfaults: [{when: {at: 1s}, do: crash, target: r1h0}]", "r1h1"},
		{"steps: [{drain: r0}]\nfaults: [{when: {phase: paused}, do: kill, target: destination}]", "r1h0"},
		{"steps: [{drain: r0}]\nfaults: [{when: {phase: paused}, do: cut, target: destination}]", controlHost},
	}
	for _, tt := range tests {
		s, err := scenario.Parse([]byte("fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB}\nvms: [{group: db, at: r0, memory: 1GiB}]\n" + tt.story))
		if err != nil {
			t.Fatal(err)
		}
		if got := placeControl(s); got != tt.want {
			t.Errorf("%s: got %s, want %s", tt.story, got, tt.want)
		}
	}
}

func TestOutcomeOfAMoveStep(t *testing.T) {
	tests := []struct {
		job, moves string
		want       scenario.Outcome
	}{
		{"committed", "committed committed", scenario.Committed},
		{"aborted", "in-doubt", scenario.Committed},
		{"partial", "committed refused aborted", scenario.Aborted},
		{"refused", "queued refused", scenario.Refused},
		{"aborted", "aborted lost", scenario.Failed},
	}
	for _, tt := range tests {
		job := &ferryv1.Job{Outcome: tt.job}
		for state := range strings.FieldsSeq(tt.moves) {
			job.Moves = append(job.Moves, &ferryv1.Move{State: state})
		}
		if got := summary(resultsOf(job)); got != tt.want {
			t.Errorf("%s (%s): got %s, want %s", tt.job, tt.moves, got, tt.want)
		}
	}
}

func TestLeaks(t *testing.T) {
	holds := func(gate fleet.Gate, inDoubt bool, taps int) map[string]holding {
		return map[string]holding{"A": {copies: []*agentv1.Copy{{Vm: "db", Gate: string(gate), InDoubt: inDoubt, To: "B"}}, taps: taps}}
	}
	moving := func(state fleet.MoveState) map[string]fleet.VM {
		return map[string]fleet.VM{"db": {Move: fleet.Move{From: "A", To: "B", State: state}}}
	}
	released, b := holds(fleet.Released, false, 1), []string{"B"}
	tests := []struct {
		name  string
		stock stocktaking
		want  []string
	}{
		{"a move that aborted", stocktaking{records: moving(fleet.Aborted), hosts: holds(fleet.Running, false, 1), settling: true}, nil},
		{"a VM in doubt", stocktaking{records: moving(fleet.Open), hosts: holds(fleet.Released, true, 1), settling: true}, nil},
		{"no store to settle with", stocktaking{records: moving(fleet.Open), hosts: holds(fleet.Released, false, 1)}, nil},
		{"a destination that cannot reach it", stocktaking{records: moving(fleet.Open), hosts: released, harmed: b, storeless: b, settling: true}, nil},
		{"but has settled", stocktaking{records: moving(fleet.Settled), hosts: released, harmed: b, storeless: b, settling: true}, []string{"A still holds a released copy of db"}},
		{"a dead destination, and no doubt", stocktaking{records: moving(fleet.Open), hosts: released, harmed: b, settling: true}, []string{"A still holds a released copy of db"}},
		{"a source that is gone for good", stocktaking{records: moving(fleet.Open), harmed: []string{"A"}, settling: true}, nil},
		{"a VM that died with its source", stocktaking{records: moving(fleet.Open), settling: true}, nil},
		{"a staged copy", stocktaking{hosts: holds(fleet.Staged, false, 1), settling: true}, []string{"A still holds a staged copy of db"}},
		{"a forgotten keeper", stocktaking{hosts: holds(fleet.Running, false, 2)}, []string{"A has 2 TAPs for 1 copies"}},
		{"an open move", stocktaking{records: moving(fleet.Open), hosts: holds(fleet.Running, false, 1), settling: true}, []string{"the ledger still has db's move to B as open"}},
		{"a job", stocktaking{jobs: []string{"x"}}, []string{"job x has not ended, and keeps its bookings"}},
	}
	for _, tt := range tests {
		if got := tt.stock.leaks(); !slices.Equal(got, tt.want) {
			t.Errorf("%s: got %q, want %q", tt.name, got, tt.want)
		}
	}
}

func TestADirectoryThatIsNoLabsIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	if err := os.Mkdir(LogDir(dir), 0o755); err != nil {
		t.Fatal(err)
	}
	if _, err := claimDir(dir); err == nil {
		t.Error("a lab would overwrite it")
	}
	if _, err := Down(dir); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(LogDir(dir)); err != nil {
		t.Error("down has removed it")
	}
}

func TestACopyWithHolesIsTheSame(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	want := slices.Concat(make([]byte, 200<<10), []byte("between zeros"), make([]byte, 200<<10))
	if err := os.WriteFile(filepath.Join(from, "wal"), want, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := copyTree(to, from); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(filepath.Join(to, "wal")); !bytes.Equal(got, want) {
		t.Errorf("%d bytes were copied as %d others", len(want), len(got))
	}
}
