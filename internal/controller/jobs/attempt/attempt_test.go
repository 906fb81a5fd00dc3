package attempt

import (
	"errors"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
)

var (
	start          = time.Unix(1e9, 0)
	move           = fleet.Move{ID: "m", From: "src", To: "dst"}
	errUnreachable = errors.New("no route to host")
)

// record is the ledger's record of a VM on that host, whose move is in that state.
func record(host string, state fleet.MoveState) fleet.VM {
	vm := fleet.VM{Host: host, Move: move}
	vm.Move.State = state
	return vm
}

func TestReview(t *testing.T) {
	var (
		open, settled = record("src", fleet.Open), record("dst", fleet.Settled)
		polled        = start.Add(time.Second)
		hasCopy       = Destination{HasCopy: true, PolledAt: polled}
		empty         = Destination{PolledAt: polled}
	)
	tests := []struct {
		name        string
		resumed     bool
		report      *trace.Report
		lost        error
		record      fleet.VM
		destination Destination
		at          time.Duration // the job's cutoff is at 59s, and its deadline at 60s
		want        Status
		orphaned    bool
	}{
		{name: "copying", record: open, destination: hasCopy, want: UnderWay},
		{name: "settled, and the source is still checking", record: settled, destination: hasCopy, want: UnderWay},
		{name: "settled and reported", report: &trace.Report{}, record: settled, want: Closed},
		{name: "never opened, and the source is gone", lost: errUnreachable, want: Closed},
		{name: "only the controller has lost the source", lost: errUnreachable, record: open, destination: hasCopy, want: UnderWay},
		{name: "the destination was polled before the last pages", lost: errUnreachable, record: open, want: UnderWay},
		{name: "the source is gone, and the destination has nothing", lost: errUnreachable, record: open, destination: empty, want: Stuck, orphaned: true},
		{name: "both hosts are silent", lost: errUnreachable, record: open, destination: Destination{Silent: true}, want: Stuck},
		{name: "reported, and still open in the ledger", report: &trace.Report{}, record: open, destination: hasCopy, want: Stuck},
		{name: "resumed a moment ago", resumed: true, record: open, at: time.Second, want: UnderWay},
		{name: "resumed long ago", resumed: true, record: open, at: 11 * time.Second, want: Unsettled},
		{name: "a live source is given a little overtime", record: open, at: 61 * time.Second, want: UnderWay},
		{name: "but only a little", record: open, at: 62 * time.Second, want: Overdue},
		{name: "a lost source is given none", lost: errUnreachable, record: open, destination: hasCopy, at: time.Minute, want: Overdue},
	}
	for _, test := range tests {
		a := New(move, start)
		stage := control.Copying
		if test.resumed {
			stage = control.Resumed
		}
		a.RecordProgress(Progress{Stage: stage, Sent: 1}, start)
		a.RecordEnd(test.report, test.lost)
		evidence := Evidence{test.record, test.destination, start.Add(59 * time.Second), start.Add(time.Minute)}
		if got := a.Review(evidence, start.Add(test.at)); got != test.want || a.Orphaned() != test.orphaned {
			t.Errorf("%s: got status %d and orphaned %t, want %d and %t", test.name, got, a.Orphaned(), test.want, test.orphaned)
		}
	}
}

// "Aborted" tells the operator that the VM runs where it was, so it must never be a guess.
func TestLikelyOutcome(t *testing.T) {
	tests := []struct {
		name          string
		stage         control.Stage
		report        *trace.Report
		ledger        fleet.MoveState
		vmState, want string
	}{
		{"the source vanished while copying", control.Copying, nil, fleet.Open, ferryv1.Moving, ferryv1.Aborted},
		{"the source vanished after the last page", control.Paused, nil, fleet.Open, ferryv1.Moving, ferryv1.InDoubt},
		{"the source's keeper is in doubt", control.Converging, nil, fleet.Open, ferryv1.InDoubt, ferryv1.InDoubt},
		{"the source has reported doubt", control.Paused, &trace.Report{Outcome: trace.InDoubt}, fleet.Open, ferryv1.Moving, ferryv1.InDoubt},
		{"the ledger has settled", control.Copying, nil, fleet.Settled, ferryv1.Running, ferryv1.Committed},
		{"no host has a copy", control.Paused, nil, fleet.Open, ferryv1.Lost, ferryv1.Lost},
	}
	for _, test := range tests {
		a := New(move, start)
		a.RecordProgress(Progress{Stage: test.stage}, start)
		a.RecordEnd(test.report, nil)
		if got := a.LikelyOutcome(record("src", test.ledger), test.vmState); got.State != test.want {
			t.Errorf("%s: got %v, want %s", test.name, got, test.want)
		}
	}
}

func TestTheLedgerCorrectsTheFinalReport(t *testing.T) {
	tests := []struct {
		name   string
		report *trace.Report
		host   string // in the ledger
		stale  bool
		want   trace.Outcome
	}{
		{"both say moved", &trace.Report{Outcome: trace.Moved}, "dst", false, trace.Moved},
		{"the source is gone, and the VM has arrived", nil, "dst", false, trace.Moved},
		{"the source is gone, and the VM has not", nil, "src", false, trace.Aborted},
		{"the VM was recovered on its source", &trace.Report{Outcome: trace.InDoubt}, "src", false, trace.Aborted},
		{"a restored record is from before the move", &trace.Report{Outcome: trace.Moved}, "src", true, trace.Moved},
		{"a restored record is of an earlier stay", &trace.Report{Outcome: trace.Aborted}, "dst", true, trace.Aborted},
	}
	for _, test := range tests {
		a := New(move, start)
		a.RecordEnd(test.report, errUnreachable)
		if got := a.FinalReport(fleet.VM{Host: test.host}, test.stale, start); got.Outcome != test.want {
			t.Errorf("%s: got %s (%s), want %s", test.name, got.Outcome, got.Reason, test.want)
		}
	}
}

func TestSpeed(t *testing.T) {
	const share = fleet.Gbit
	tests := []struct {
		name          string
		progress      Progress // reported ten times a second
		span          time.Duration
		lags, restart bool
	}{
		{"at its share", Progress{Stage: control.Copying, Rate: share, Left: fleet.GiB}, 2 * time.Second, false, false},
		{"at half", Progress{Stage: control.Copying, Rate: share / 2, Left: fleet.GiB}, 2 * time.Second, true, false},
		{"at a tenth, while ramping up", Progress{Stage: control.Copying, Rate: share / 10, Left: fleet.GiB}, 200 * time.Millisecond, false, false},
		{"at a tenth, briefly", Progress{Stage: control.Copying, Rate: share / 10, Left: fleet.GiB}, time.Second, true, false},
		{"at a tenth, for long", Progress{Stage: control.Copying, Rate: share / 10, Left: fleet.GiB}, 2 * time.Second, true, true},
		{"stuck in setting up", Progress{Stage: control.Staging}, 2 * time.Second, true, true},
		{"with much to lose", Progress{Stage: control.Copying, Rate: share / 10, Sent: fleet.GiB, Left: fleet.GiB}, 2 * time.Second, true, false},
		{"nearly done", Progress{Stage: control.Copying, Rate: share / 10, Sent: 10 * fleet.MiB, Left: fleet.MiB}, 2 * time.Second, true, false},
		{"prepared, and sending small patches", Progress{Stage: control.CatchingUp, Rate: share / 10, Sent: 10 * fleet.MiB}, 2 * time.Second, false, false},
		{"prepared, and stalled", Progress{Stage: control.CatchingUp, Sent: 10 * fleet.MiB}, 2 * time.Second, true, true},
		{"later passes have gaps", Progress{Stage: control.Converging, Rate: share / 10, Left: fleet.GiB}, 2 * time.Second, false, false},
	}
	for _, test := range tests {
		a, now, lagRate := New(move, start), start, fleet.Rate(0)
		for now.Sub(start) < test.span {
			now = now.Add(100 * time.Millisecond)
			a.RecordProgress(test.progress, now)
			lagRate = a.Measure(share, now)
		}
		if restart := a.WorthRestarting(share, now); lagRate > 0 != test.lags || restart != test.restart {
			t.Errorf("%s: the move lags at %v, and restarting is %t", test.name, lagRate, restart)
		}
	}
}

// An instruction that is sent before the source knows the move is lost.
func TestInstructionsAreSentOnceTheSourceKnowsTheMove(t *testing.T) {
	a := New(move, start)
	if a.ChangeShare(0, fleet.Gbit, start) {
		t.Error("a share was sent before the first report")
	}
	for i, want := range []bool{true, false} {
		if _, instruct := a.RecordProgress(Progress{}, start); instruct != want {
			t.Errorf("after report %d, instruct is %t", i, instruct)
		}
	}
	if !a.Cancel("first") || a.Cancel("second") || a.CancelReason() != "first" {
		t.Errorf("the move should be cancelled once, for the first reason, not %q", a.CancelReason())
	}
}

func TestTheWaitToBeStagedDoesNotCountAgainstThePath(t *testing.T) {
	const share = 10 * fleet.Gbit
	now := time.Unix(1e9, 0)
	a := New(fleet.Move{}, now)
	for _, stage := range []control.Stage{control.Staging, control.Staging, control.Copying} {
		now = now.Add(3 * time.Second)
		a.RecordProgress(Progress{Stage: stage, Left: fleet.GiB}, now)
		a.Measure(share, now)
	}
	if a.WorthRestarting(share, now) {
		t.Error("a move that has only just begun to copy is to be restarted")
	}
}
