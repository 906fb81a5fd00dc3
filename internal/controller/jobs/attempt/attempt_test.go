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

// permit is the serial of the move's permit.
const permit = 100

// unopened is a record on the source that does not show the move, and has a permit with that serial.
func unopened(serial int64) fleet.VM {
	return fleet.VM{Spec: fleet.Spec{Name: "a"}, Host: "src", Permit: fleet.Permit{Serial: serial}}
}

func TestReview(t *testing.T) {
	var (
		open, settled = record("src", fleet.Open), record("dst", fleet.Settled)
		polled        = start.Add(time.Second)
		hasCopy       = Destination{HasCopy: true, PolledAt: polled}
		empty         = Destination{PolledAt: polled}
		runs          = func(at time.Duration) Destination {
			return Destination{HasCopy: true, Gate: fleet.Running, PolledAt: start.Add(at)}
		}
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
		{name: "never opened, and the source is gone", lost: errUnreachable, record: unopened(permit - 1), want: UnderWay},
		{name: "never opened, and the permit is revoked", lost: errUnreachable, record: unopened(permit + 1), want: Closed},
		{name: "never opened, and the source has said so", report: &trace.Report{}, record: unopened(permit - 1), want: Closed},
		{name: "never opened, and the VM is deleted", lost: errUnreachable, want: Closed},
		{name: "only the controller has lost the source", lost: errUnreachable, record: open, destination: hasCopy, want: UnderWay},
		{name: "the destination was polled before the last pages", lost: errUnreachable, record: open, want: UnderWay},
		{name: "the source is gone, and the destination has nothing", lost: errUnreachable, record: open, destination: empty, want: Stuck, orphaned: true},
		{name: "both hosts are silent", lost: errUnreachable, record: open, destination: Destination{Silent: true}, want: Stuck},
		{name: "reported, and still open in the ledger", report: &trace.Report{}, record: open, destination: hasCopy, want: Stuck},
		{name: "resumed a moment ago", resumed: true, record: open, at: time.Second, want: UnderWay},
		{name: "resumed long ago", resumed: true, record: open, destination: runs(11 * time.Second), at: 11 * time.Second, want: Unsettled},
		{name: "resumed, and the destination was last heard long ago", resumed: true, record: open, destination: runs(time.Second), at: time.Minute, want: UnderWay},
		{name: "resumed, and the destination is silent", resumed: true, record: open, destination: Destination{Silent: true, Gate: fleet.Running, PolledAt: start.Add(time.Minute)}, at: time.Minute, want: UnderWay},
		{name: "a live source is given a little overtime", record: open, at: 61 * time.Second, want: UnderWay},
		{name: "but only a little", record: open, at: 62 * time.Second, want: Overdue},
		{name: "a lost source is given none", lost: errUnreachable, record: open, destination: Destination{HasCopy: true, Gate: fleet.Staged, PolledAt: start.Add(time.Minute)}, at: time.Minute, want: Overdue},
		{name: "unless its destination has yet to be asked", lost: errUnreachable, record: open, destination: hasCopy, at: time.Minute, want: UnderWay},
	}
	for _, test := range tests {
		a := New(move, start)
		a.PermitSerial = permit
		stage := control.Copying
		if test.resumed {
			stage = control.Resumed
		}
		a.RecordProgress(Progress{Stage: stage, Sent: 1}, start)
		a.RecordEnd(test.report, test.lost)
		evidence := Evidence{Record: test.record, Destination: test.destination, Cutoff: start.Add(59 * time.Second), Due: start.Add(time.Minute)}
		if got := a.Review(evidence, start.Add(test.at)); got != test.want || a.Orphaned() != test.orphaned {
			t.Errorf("%s: got status %d and orphaned %t, want %d and %t", test.name, got, a.Orphaned(), test.want, test.orphaned)
		}
	}
}

// "Aborted" tells the operator that the VM runs where it was, so it must never be a guess.
func TestLikelyOutcome(t *testing.T) {
	cutoff := start.Add(time.Minute)
	var (
		silent     = Destination{Silent: true, PolledAt: cutoff.Add(time.Second)}
		empty      = Destination{PolledAt: start.Add(time.Second)}
		discarded  = Destination{Discarded: []string{move.ID}, PolledAt: start.Add(time.Second)}
		emptyLate  = Destination{Discarded: []string{"another"}, PolledAt: cutoff.Add(time.Second)}
		staged     = Destination{HasCopy: true, Gate: fleet.Staged, PolledAt: start.Add(time.Second)}
		stagedLate = Destination{HasCopy: true, Gate: fleet.Staged, PolledAt: cutoff.Add(time.Second)}
		runsLate   = Destination{HasCopy: true, Gate: fleet.Running, PolledAt: cutoff.Add(time.Second)}
	)
	tests := []struct {
		name          string
		stage         control.Stage
		report        *trace.Report
		ledger        fleet.MoveState
		destination   Destination
		vmState, want string
	}{
		{"the source vanished while copying, and its copy was discarded", control.Copying, nil, fleet.Open, discarded, ferryv1.Moving, ferryv1.Aborted},
		{"the source vanished before it had told of the copy that was discarded", control.Staging, nil, fleet.Open, discarded, ferryv1.Moving, ferryv1.Aborted},
		{"the source vanished in its pause, and its copy was discarded", control.Paused, nil, fleet.Open, discarded, ferryv1.Moving, ferryv1.Aborted},
		{"the source vanished while copying, and its copy is missing", control.Copying, nil, fleet.Open, empty, ferryv1.Moving, ferryv1.Unknown},
		{"the copy is still missing after the cutoff", control.Copying, nil, fleet.Open, emptyLate, ferryv1.Moving, ferryv1.Unknown},
		{"the source vanished before it had staged a copy", control.Staging, nil, fleet.Open, empty, ferryv1.Moving, ferryv1.Unknown},
		{"both hosts are silent", control.Copying, nil, fleet.Open, silent, ferryv1.Moving, ferryv1.Unknown},
		{"the copy is still staged", control.Copying, nil, fleet.Open, staged, ferryv1.Moving, ferryv1.Unknown},
		{"the copy is still staged after the cutoff", control.Copying, nil, fleet.Open, stagedLate, ferryv1.Moving, ferryv1.Aborted},
		{"the source has paused, and the copy runs", control.Paused, nil, fleet.Open, runsLate, ferryv1.Moving, ferryv1.Committed},
		{"only the destination says that the copy runs", control.Copying, nil, fleet.Open, runsLate, ferryv1.Moving, ferryv1.Unknown},
		{"the source vanished after the last page", control.Paused, nil, fleet.Open, empty, ferryv1.Moving, ferryv1.InDoubt},
		{"the destination vanished after it had resumed", control.Resumed, nil, fleet.Open, silent, ferryv1.Moving, ferryv1.InDoubt},
		{"the source's keeper is in doubt", control.Converging, nil, fleet.Open, empty, ferryv1.InDoubt, ferryv1.InDoubt},
		{"the source has reported doubt", control.Paused, &trace.Report{Outcome: trace.InDoubt}, fleet.Open, silent, ferryv1.Moving, ferryv1.InDoubt},
		{"the source has aborted, and the store is down", control.Copying, &trace.Report{Outcome: trace.Aborted}, fleet.Open, silent, ferryv1.Moving, ferryv1.Aborted},
		{"the ledger has settled", control.Copying, nil, fleet.Settled, silent, ferryv1.Running, ferryv1.Committed},
		{"no host has a copy", control.Paused, nil, fleet.Open, empty, ferryv1.Lost, ferryv1.Lost},
	}
	for _, test := range tests {
		a := New(move, start)
		a.RecordProgress(Progress{Stage: test.stage}, start)
		a.RecordLastWord(test.report)
		e := Evidence{Record: record("src", test.ledger), State: test.vmState, Destination: test.destination, Cutoff: cutoff}
		a.Review(e, start)
		if got := a.Outcome(e); got.State != test.want {
			t.Errorf("%s: got %v, want %s", test.name, got, test.want)
		}
	}
}

// outcomeAfter is that of a move whose source was cut off while it copied, after these polls of its destination.
func outcomeAfter(polls ...Destination) Outcome {
	a := New(move, start)
	a.RecordProgress(Progress{Stage: control.Converging}, start)
	a.RecordEnd(nil, errUnreachable)
	e := Evidence{Record: record("src", fleet.Open), Cutoff: start.Add(time.Minute), Due: start.Add(time.Minute)}
	for i, poll := range polls {
		poll.PolledAt = start.Add(time.Duration(1+i) * time.Second)
		e.Destination = poll
		a.Review(e, poll.PolledAt)
	}
	return a.Outcome(e)
}

func TestADestinationThatHasBeenAwayProvesNothingByHavingNoCopy(t *testing.T) {
	if got := outcomeAfter(Destination{HasCopy: true, Gate: fleet.Staged}, Destination{Silent: true}, Destination{}); got.State != ferryv1.Unknown {
		t.Errorf("the destination may have run the VM and lost power, and the move is %v", got)
	}
}

// The hosts hand the VM over between the two polls, and its new copy dies before it has told the ledger.
func TestAMoveIsNotAbortedIfItsCopyRanAndDiedBetweenTwoPolls(t *testing.T) {
	if got := outcomeAfter(Destination{HasCopy: true, Gate: fleet.Staged}, Destination{}); got.State == ferryv1.Aborted {
		t.Errorf("the VM is in doubt, and the move is %s", got.State)
	}
}

func TestTheLedgerCorrectsTheFinalReport(t *testing.T) {
	var (
		open, settled, aborted = record("src", fleet.Open), record("dst", fleet.Settled), record("src", fleet.Aborted)
		bootedOn               = func(host string) fleet.VM {
			vm := unopened(permit + 1)
			vm.Host = host
			return vm
		}
		says = func(outcome trace.Outcome) *trace.Report { return &trace.Report{Outcome: outcome} }
	)
	tests := []struct {
		name    string
		report  *trace.Report
		records []fleet.VM // as the ledger shows them, in order
		stale   bool
		want    trace.Outcome
	}{
		{"both say moved", says(trace.Moved), []fleet.VM{settled}, false, trace.Moved},
		{"the source is gone, and the VM has arrived", nil, []fleet.VM{settled}, false, trace.Moved},
		{"the source is gone, and the VM has not", nil, []fleet.VM{aborted}, false, trace.Aborted},
		{"the VM was recovered on its source", says(trace.InDoubt), []fleet.VM{aborted}, false, trace.Aborted},
		{"a restored record is from before the move", says(trace.Moved), []fleet.VM{bootedOn("src")}, true, trace.Moved},
		{"a restored record is of an earlier stay", says(trace.Aborted), []fleet.VM{bootedOn("dst")}, true, trace.Aborted},
		{"the VM moved, and was then booted elsewhere", says(trace.Moved), []fleet.VM{settled, bootedOn("src")}, false, trace.Moved},
		{"the VM stayed, and was then booted on the destination", nil, []fleet.VM{aborted, bootedOn("dst")}, false, trace.Aborted},
		{"the VM died in the move, and was booted on the destination", nil, []fleet.VM{open, bootedOn("dst")}, false, trace.Lost},
		{"the VM was in doubt, and was booted afresh", says(trace.InDoubt), []fleet.VM{open, bootedOn("src")}, false, trace.Lost},
		{"the permit was revoked", nil, []fleet.VM{unopened(permit - 1), unopened(permit + 1)}, false, trace.Aborted},
		{"the source boasts of a move that never began", says(trace.Moved), []fleet.VM{unopened(permit - 1)}, false, trace.Aborted},
		{"only the source says moved, and the VM is deleted", says(trace.Moved), []fleet.VM{{}}, false, trace.Unknown},
		{"nothing shows what happened", nil, []fleet.VM{bootedOn("dst")}, false, trace.Unknown},
	}
	for _, test := range tests {
		a := New(move, start)
		a.PermitSerial = permit
		a.RecordEnd(test.report, errUnreachable)
		var e Evidence
		for _, record := range test.records {
			e = Evidence{Record: record, Stale: test.stale}
			a.Review(e, start)
		}
		if got := a.FinalReport(e, start); got.Outcome != test.want {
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
		{"reading a domain's zeros", Progress{Stage: control.Copying, AtMemory: true, Left: fleet.GiB}, 2 * time.Second, true, false},
		{"slow to set up", Progress{Stage: control.Staging}, 4 * time.Second, true, false},
		{"stuck in setting up", Progress{Stage: control.Staging}, 6 * time.Second, true, true},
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

func TestTheGapsBetweenFramesOnASmallShareAreNoCrawl(t *testing.T) {
	const frame, share, step = 256 * fleet.KiB, fleet.MBps / 10, 100 * time.Millisecond
	a, now := New(move, start), start
	var lagRate fleet.Rate
	report := func(sent fleet.Bytes) (restart bool) {
		now = now.Add(step)
		a.RecordProgress(Progress{Stage: control.Copying, Sent: sent, Rate: (sent - a.Progress.Sent).Per(step), Left: fleet.GiB}, now)
		lagRate = a.Measure(share, now)
		return a.WorthRestarting(fleet.Gbit, now)
	}
	for now.Sub(start) < time.Minute {
		if report((share.In(now.Sub(start))/frame+1)*frame) || lagRate > 0 {
			t.Fatalf("after %v, a move that keeps to its share is taken to lag or crawl", now.Sub(start))
		}
	}
	for !report(a.Progress.Sent) {
		if now.Sub(start) > 2*time.Minute {
			t.Fatal("a move that has stood still for a minute is left alone")
		}
	}
}
