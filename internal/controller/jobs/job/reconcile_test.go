package job

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/limits"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// A story is one job for the VM "a", which is on r0h0 and can go to r1h0 or r2h0.
type story struct {
	*State
	now   time.Time
	hosts map[string]*plan.Host
	vm    VM
	job   *Job
	task  *Task

	pollsHang   bool                 // no poll of the VM's host ends
	destination *attempt.Destination // what the polls of its move's destination find

	booting map[string]string     // see View
	probed  map[string]fleet.Rate // what probes find, by destination; without it they cannot be made
}

func newState() *State {
	moves := 0
	return NewState(&maintenance.Book{}, health.NewTracker(), func() string { moves++; return fmt.Sprint("move", moves) })
}

// begin runs a job without admission. Its place, if it has one, is the given hosts.
func (s *State) begin(j *Job, hosts ...string) {
	s.Assign(j, map[string][]string{j.Order.Drain: hosts}, &View{})
	j.NoteSurvey(j.Order.Drain, nil, true)
	s.Accept(j, j.Started)
	s.Start(j, j.Started)
}

// holdIfClosed gives a closed host's record the hold of the drain that has begun, as the store would have it.
func (s *State) holdIfClosed(h *plan.Host) {
	if holds := s.book.Holds()[h.Name]; h.Cordoned && len(holds) > 0 {
		h.SetHolds(holds)
	}
}

func newStory(order *ferryv1.Order) *story {
	s := &story{now: time.Unix(1e9, 0), hosts: map[string]*plan.Host{}}
	s.State = newState()
	for _, name := range []string{"r0h0", "r1h0", "r2h0"} {
		s.hosts[name] = &plan.Host{Host: fleet.Host{Name: name, Rack: name[:2], Memory: fleet.GiB, Link: 10 * fleet.Gbit}}
	}
	s.vm = VM{VM: fleet.VM{Spec: fleet.Spec{Name: "a", Memory: fleet.GiB, Policy: fleet.DefaultPolicy}, Host: "r0h0"}, State: ferryv1.Running}
	s.hosts["r0h0"].Cordoned = order.Drain != "" && !order.Prepare

	order.Id, order.Deadline = "j", durationpb.New(time.Minute)
	s.job = New(order, "ann", s.now)
	s.task = s.job.Add(s.vm.Spec, s.vm.Host)
	s.task.AssumeIdle()
	s.task.Profiled = true
	s.begin(s.job, "r0h0")
	s.holdIfClosed(s.hosts["r0h0"])
	return s
}

func (s *story) view() *View {
	if !s.pollsHang {
		s.vm.HostAskedAt = s.now
	}
	v := &View{Fleet: plan.Fleet{}, VMs: map[string]VM{"a": s.vm}, SilentSince: map[string]time.Time{}, Restarting: map[string]string{}, Booting: s.booting}
	if to := s.hosts[s.vm.Move.To]; to != nil && to.Silent {
		v.Destinations = map[string]attempt.Destination{"a": {Silent: true, PolledAt: s.now}}
	} else if s.destination != nil {
		s.destination.PolledAt = s.now
		v.Destinations = map[string]attempt.Destination{"a": *s.destination}
	}
	for name, h := range s.hosts {
		if v.Fleet[name] = new(*h); h.Silent {
			v.SilentSince[name] = s.job.Started
		}
	}
	return v
}

// turn lets time pass, reconciles, and sums up the actions that an agent or a watcher would notice.
func (s *story) turn(after time.Duration) string {
	s.now = s.now.Add(after)
	var did []string
	for _, action := range s.reconcileWithProbes(s.view, s.now, func(p health.Probe) fleet.Rate { return s.probed[p.To] }) {
		switch a := action.(type) {
		case StartMove:
			s.vm.Move = a.Attempt.Move
			s.vm.Move.State = fleet.Open
			did = append(did, "start to "+a.Attempt.To)
		case Restart:
			did = append(did, "restart")
		case AttachToMove:
			did = append(did, "attach to "+a.Attempt.ID)
		case InstructSource:
			if a.Attempt.CancelReason() != "" {
				did = append(did, "cancel")
			}
		case RevokePermit:
			did = append(did, "revoke")
		case JobRevised:
			did = append(did, "revise to "+string(a.Job.Outcome))
		case OpenWindow:
			did = append(did, "open")
		case FetchProfiles:
			did = append(did, "profile")
		case WarnOfSlowHost:
			did = append(did, a.Host+" is slow")
		case JobEnded:
			did = append(did, "end "+string(a.Job.Outcome))
		}
	}
	return strings.Join(slices.Compact(did), ", ")
}

// reconcileWithProbes answers each probe and makes each placement at once, and returns the other actions.
func (s *State) reconcileWithProbes(view func() *View, now time.Time, measure func(health.Probe) fleet.Rate) (actions []Action) {
	for probed := true; probed; {
		probed = false
		s.Reconcile(view(), now)
		for _, action := range s.TakeActions() {
			if p, ok := action.(ProbePath); ok {
				s.RecordProbe(p.Probe, measure(p.Probe), now)
				probed = true
			} else if p, ok := action.(*Placement); ok {
				p.Plan()
				s.ApplyPlacement(p, now)
				probed = true
			} else {
				actions = append(actions, action)
			}
		}
	}
	return actions
}

// sends has the source report that its first pass runs at that rate, for that long.
func (s *story) sends(rate fleet.Rate, span time.Duration) {
	for end := s.now.Add(span); s.now.Before(end); {
		s.now = s.now.Add(100 * time.Millisecond)
		sent := s.task.Sent + rate.In(100*time.Millisecond)
		s.RecordProgress(s.task, s.task.Attempt, attempt.Progress{Stage: control.Copying, Round: 1, Sent: sent, Left: fleet.GiB - sent, Rate: rate}, s.now)
	}
}

// ends has the source close the move in the ledger, and report.
func (s *story) ends(report trace.Report) {
	if s.vm.Move.State = fleet.Aborted; report.Outcome == trace.Moved {
		s.vm.Move.State, s.vm.Host = fleet.Settled, s.vm.Move.To
	}
	s.task.Attempt.RecordEnd(&report, nil)
}

// A step changes the world, lets time pass, and says what the next turn must do.
type step struct {
	change func(*story)
	after  time.Duration
	want   string
}

func TestStories(t *testing.T) {
	var (
		drain = func() *ferryv1.Order { return &ferryv1.Order{Drain: "r0"} }
		named = func() *ferryv1.Order { return &ferryv1.Order{Move: []string{"a"}, To: "r1h0"} }

		starts     = step{want: "start to r1h0"}
		commits    = func(s *story) { s.ends(trace.Report{Outcome: trace.Moved}) }
		aborts     = func(s *story) { s.ends(trace.Report{Outcome: trace.Aborted, Sent: 1}) }
		breaks     = func(s *story) { s.ends(trace.Report{Outcome: trace.Aborted, DestinationFailed: true}) }
		breaksLate = func(s *story) {
			s.ends(trace.Report{Outcome: trace.Aborted, DestinationFailed: true, Sent: 8 * fleet.GiB})
		}
		breaksMidway = func(s *story) {
			s.ends(trace.Report{Outcome: trace.Aborted, DestinationFailed: true, Sent: 800 * fleet.MiB})
		}
		flaps = func(s *story) {
			s.health.NotePoll(health.Poll{Host: "r0h0", IsGap: true, Asked: s.now.Add(-2 * time.Second), Ended: s.now})
			s.ends(trace.Report{Outcome: trace.Aborted, DestinationFailed: true, Sent: 200 * fleet.MiB})
		}
		crawls   = func(s *story) { s.sends(100*fleet.Mbit, 2*time.Second) }
		runsFast = func(s *story) { s.sends(9*fleet.Gbit, 300*time.Millisecond) }
		silent   = func(host string) func(*story) { return func(s *story) { s.hosts[host].Silent = true } }
		openMove = func(to string) func(*story) {
			return func(s *story) { s.vm.Move = fleet.Move{ID: "old", From: "r0h0", To: to, State: fleet.Open} }
		}
		cancelJob = func(s *story) { s.job.Steer(&ferryv1.SteerJobRequest{Cancel: true}, "bob", s.now) }
		vanishes  = func(s *story) { s.task.Attempt.RecordEnd(nil, errors.New("no route to host")) }
		bothCut   = func(s *story) {
			s.hosts["r0h0"].Silent, s.hosts["r1h0"].Silent = true, true
			vanishes(s)
		}
		neverOpens = func(s *story) {
			s.task.Attempt.PermitSerial, s.vm.Move = 1, fleet.Move{}
			s.hosts["r0h0"].Silent = true
			vanishes(s)
		}
		probesFind = func(rate fleet.Rate) func(*story) {
			return func(s *story) {
				s.probed = map[string]fleet.Rate{"r0h0": 10 * fleet.Gbit, "r1h0": rate, "r2h0": 10 * fleet.Gbit}
			}
		}
		stages = func(span time.Duration) func(*story) {
			return func(s *story) {
				for end := s.now.Add(span); s.now.Before(end); s.now = s.now.Add(100 * time.Millisecond) {
					s.RecordProgress(s.task, s.task.Attempt, attempt.Progress{Stage: control.Staging}, s.now)
				}
			}
		}
		crashes = func(host string, times int) func(*story) {
			return func(s *story) {
				for run := range times + 1 {
					at := s.now.Add(time.Duration(run-times) * 10 * time.Second)
					s.health.NotePoll(health.Poll{Host: host, Asked: at, Ended: at, Answered: true, Run: uint64(1 + run)})
				}
			}
		}
		bootedOn = func(host string) func(*story) { return func(s *story) { s.vm.Host = host } }
	)
	tests := []struct {
		name  string
		order *ferryv1.Order
		steps []step
	}{
		{"a drain", drain(), []step{starts, {}, {change: commits, want: "end drained"}}},
		{"a failed destination is replaced at once", drain(), []step{starts, {change: breaks, want: "start to r2h0"}}},
		{"unless it has kept much that was sent, and has not failed before", drain(), []step{
			starts, {change: breaksLate}, {after: secondChanceDelay, want: "start to r1h0"}, {change: breaksLate, want: "start to r2h0"},
		}},
		{"a source that flaps keeps adding to one copy", drain(), []step{
			starts, {change: flaps}, {after: firstRetryDelay, want: "start to r1h0"}, {change: flaps}, {after: firstRetryDelay, want: "start to r1h0"},
			{change: flaps}, {after: firstRetryDelay, want: "start to r1h0"}, {change: breaksLate}, {after: secondChanceDelay, want: "start to r1h0"},
			{change: breaksLate, want: "start to r2h0"},
		}},
		{"a path that flaps keeps its copy through a retry that sends nothing", drain(), []step{
			starts, {change: breaksLate}, {after: secondChanceDelay, want: "start to r1h0"}, {change: breaksMidway}, {after: firstRetryDelay, want: "start to r1h0"},
			{change: breaks}, {after: firstRetryDelay, want: "start to r1h0"}, {change: breaks}, {after: firstRetryDelay, want: "start to r1h0"},
			{change: breaks}, {after: firstRetryDelay, want: "start to r1h0"}, {change: breaks, want: "start to r2h0"},
		}},
		{"a retry that adds to a copy rides out a cut, but not a lasting crawl", drain(), []step{
			starts, {change: breaksLate}, {after: secondChanceDelay, want: "start to r1h0"},
			{change: func(s *story) { s.sends(0, 4*time.Second) }}, {change: func(s *story) { s.sends(0, limits.Cut) }, want: "cancel"},
		}},
		{"a host that keeps refusing is no better than one that keeps crashing", drain(), []step{
			{change: crashes("r2h0", 2), want: "start to r1h0"}, {change: breaks}, {after: 2 * time.Second, want: "start to r1h0"}, {change: breaks, want: "start to r2h0"},
		}},
		{"a move that failed for its VM's sake returns to its copy", drain(), []step{
			starts, {change: func(s *story) { s.hosts["r2h0"].Memory *= 8 }}, {change: aborts}, {after: firstRetryDelay, want: "start to r1h0"},
		}},
		{"a named destination is retried after a delay", named(), []step{starts, {change: breaks}, {after: firstRetryDelay, want: "start to r1h0"}}},
		{"after two aborts the VM is profiled again", named(), []step{
			starts, {change: aborts}, {after: time.Second, want: "start to r1h0"}, {change: aborts}, {after: time.Second, want: "profile"},
		}},
		{"a move waits a while for its source", named(), []step{
			{change: silent("r0h0")}, {after: blockedTimeout}, {after: time.Second, want: "end unknown"},
		}},
		{"a drain waits for its source until its deadline", drain(), []step{
			{change: silent("r0h0")}, {after: 59 * time.Second}, {after: time.Second, want: "end partial"},
		}},
		{"a destination falls silent before any page is sent", drain(), []step{starts, {change: silent("r1h0"), want: "cancel"}}},
		{"once pages flow, the source judges the destination", drain(), []step{starts, {change: runsFast}, {change: silent("r1h0")}}},
		{"a crawl is tried elsewhere, and the destination blamed", drain(), []step{
			starts, {change: crawls, want: "cancel"}, {change: aborts, want: "start to r2h0"}, {change: runsFast, want: "r1h0 is slow"},
		}},
		{"a source that crawls everywhere is left to finish", drain(), []step{
			starts, {change: crawls, want: "cancel"}, {change: aborts, want: "start to r2h0"}, {change: crawls}, {change: crawls},
		}},
		{"nor does it go round again once its backoffs are over", drain(), []step{
			starts, {change: crawls, want: "cancel"}, {change: aborts, want: "start to r2h0"}, {change: crawls},
			{change: func(s *story) { s.sends(100*fleet.Mbit, 20*time.Second) }},
		}},
		{"after two slow destinations, a third is tried", drain(), []step{
			starts, {change: crawls, want: "cancel"}, {change: aborts, want: "start to r2h0"},
			{change: func(s *story) {
				s.hosts["r3h0"] = &plan.Host{Host: fleet.Host{Name: "r3h0", Rack: "r3", Memory: fleet.GiB, Link: 10 * fleet.Gbit}}
			}},
			{change: crawls, want: "cancel"}, {change: aborts, want: "start to r3h0"},
		}},
		{"a probe finds a slow host before a VM does", drain(), []step{{change: probesFind(fleet.Gbit), want: "r1h0 is slow, start to r2h0"}}},
		{"or confirms a crawl", drain(), []step{starts, {change: probesFind(fleet.Gbit)}, {change: crawls, want: "r1h0 is slow, cancel"}}},
		{"a crawl to a host that probes find fast is given longer", drain(), []step{
			starts, {change: probesFind(10 * fleet.Gbit)}, {change: crawls}, {change: crawls}, {change: crawls}, {change: crawls, want: "cancel"},
		}},
		{"a host that has crashed is avoided", drain(), []step{{change: crashes("r1h0", 1), want: "start to r2h0"}}},
		{"unless the order names it", named(), []step{{change: crashes("r1h0", 3), want: "start to r1h0"}, {}}},
		{"or the other is worse", drain(), []step{{change: func(s *story) { crashes("r2h0", 3)(s); s.now = s.now.Add(15 * time.Second); crashes("r1h0", 1)(s) }, want: "start to r1h0"}, {}}},
		{"a copy outlasts one failure of its destination", drain(), []step{starts, {change: runsFast}, {change: crashes("r1h0", 1)}}},
		{"but not two", drain(), []step{starts, {change: runsFast}, {change: crashes("r1h0", 2), want: "cancel"}, {change: aborts, want: "start to r2h0"}}},
		{"a move that is slow to start is tried elsewhere, but only once", drain(), []step{
			starts, {change: stages(4 * time.Second)}, {change: stages(2 * time.Second), want: "cancel"}, {change: aborts, want: "start to r2h0"},
			{change: func(s *story) { s.health = health.NewTracker() }}, {change: stages(20 * time.Second)},
		}},
		{"late answers cancel no move", drain(), []step{starts, {change: func(s *story) {
			for range 5 {
				s.now = s.now.Add(2 * time.Second)
				s.health.NotePoll(health.Poll{Host: "r1h0", Asked: s.now.Add(-900 * time.Millisecond), Ended: s.now, Answered: true})
			}
		}}}},
		{"a move does not leave one slow host for another", drain(), []step{starts, {change: func(s *story) {
			s.health.MarkSlow("r1h0", 100*fleet.Mbit, s.now)
			s.health.MarkSlow("r2h0", 100*fleet.Mbit, s.now)
		}}, {change: crawls}}},
		{"a crawl to a named destination goes on", named(), []step{starts, {change: crawls}}},
		{"another leader's move is taken over", named(), []step{{change: openMove("r1h0"), want: "attach to old"}, {}}},
		{"a move that no job wants is cancelled", named(), []step{{change: openMove("r2h0"), want: "attach to old"}, {want: "cancel"}}},
		{"a cancelled job waits for its move, which may still commit", named(), []step{
			starts, {change: cancelJob, want: "cancel"}, {change: commits, want: "end committed"},
		}},
		{"a move whose hosts are silent is waited for", named(), []step{
			starts, {change: runsFast}, {change: bothCut}, {after: 2 * blockedTimeout}, {after: time.Second}, {change: commits, want: "end committed"},
		}},
		{"at its deadline its outcome is not known, until the ledger shows it", named(), []step{
			starts, {change: runsFast}, {change: bothCut}, {after: 2 * time.Minute, want: "cancel, end unknown"}, {change: commits, want: "revise to committed"},
		}},
		{"or that the VM is in doubt", named(), []step{
			starts, {change: runsFast}, {change: bothCut}, {after: 2 * time.Minute, want: "cancel, end unknown"},
			{change: func(s *story) { s.vm.State = ferryv1.InDoubt }, want: "revise to in-doubt"}, {},
		}},
		{"a cancel does not wait for it, nor call it aborted", named(), []step{
			starts, {change: runsFast}, {change: bothCut}, {change: cancelJob, want: "cancel"}, {after: 5 * time.Second, want: "end unknown"},
			{change: aborts, want: "revise to aborted"},
		}},
		{"an order that a silent source may still have is revoked", named(), []step{
			starts, {change: neverOpens, want: "revoke"}, {change: cancelJob, want: "revoke, cancel"},
			{change: func(s *story) { s.vm.Permit.Serial = 2 }, want: "end unknown"},
			{change: func(s *story) { s.hosts["r0h0"].Silent = false; s.ReviseUnknown(s.task, s.vm) }, want: "revise to aborted"},
		}},
		{"a VM that is booted on its destination has not moved", named(), []step{{change: bootedOn("r1h0"), want: "end lost"}}},
		{"but a drain is rid of it", drain(), []step{{change: bootedOn("r1h0"), want: "end drained"}}},
		{"a VM is not already there unless it runs there", &ferryv1.Order{Move: []string{"a"}, To: "r0h0"}, []step{
			{change: func(s *story) { s.vm.State = ferryv1.Unknown }}, {change: func(s *story) { s.vm.State = ferryv1.Running }, want: "end committed"},
		}},
		{"a move is cancelled once another VM of its spread group has come to its destination", drain(), []step{
			{change: func(s *story) { s.vm.Group, s.vm.GroupSpread = "db", true }, want: "start to r1h0"},
			{change: func(s *story) { s.hosts["r1h0"].Groups = map[string]int{"db": 1} }, want: "cancel"}, {change: aborts, want: "start to r2h0"},
		}},
		{"a restored record puts a lost VM at its destination", named(), []step{
			{change: func(s *story) { s.vm.Host, s.vm.Stale, s.vm.State = "r1h0", true, ferryv1.Lost }},
			{after: lostVMTimeout + time.Second, want: "end lost"},
		}},
		{"the ledger outweighs a source that has vanished", named(), []step{starts, {want: "end committed", change: func(s *story) {
			s.vm.Host, s.vm.Move.State = "r1h0", fleet.Settled
			s.task.Attempt.RecordEnd(nil, errors.New("no route to host"))
		}}}},
	}
	for _, test := range tests {
		s := newStory(test.order)
		for i, step := range test.steps {
			if step.change != nil {
				step.change(s)
			}
			if got := s.turn(step.after); got != step.want {
				t.Errorf("%s: step %d did %s, want %s", test.name, i, cmp.Or(got, "nothing"), cmp.Or(step.want, "nothing"))
				break
			}
		}
	}
}

// The source forecasts with the path's rate for as long as the move lasts, and would abort it as too late.
func TestAMoveThatCannotAvoidASlowHostIsPlannedAtTheConfiguredRate(t *testing.T) {
	for _, host := range []string{"r0h0", "r1h0"} {
		s := newStory(&ferryv1.Order{Move: []string{"a"}, To: "r1h0"})
		s.health.MarkSlow(host, fleet.Gbit, s.now)
		if did := s.turn(0); did != "start to r1h0" || s.task.Cost().Path < 9*fleet.Gbit {
			t.Errorf("with %s marked slow, the turn did %q at %v", host, did, s.task.Cost().Path)
		}
	}
}

// A host that stalls for a second looks slow for ten, and a deadline is far longer.
func TestNoMoveIsGivenUpForWhatItsDestinationOnlySeemsToCarry(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	delete(s.hosts, "r2h0")
	s.health.MarkSlow("r1h0", fleet.Mbit, s.now)
	if did := s.turn(0); did != "start to r1h0" {
		t.Errorf("the move is %s (%s), and forecast to take %v", s.task.State, s.task.Reason, s.task.Cost().Time)
	}
}

func TestADrainSealsAHostAtOnceAlthoughAnEarlierOrderMovesAVMThere(t *testing.T) {
	s := newStory(&ferryv1.Order{Move: []string{"a"}, To: "r1h0"})
	s.turn(0)
	s.begin(New(&ferryv1.Order{Id: "later", Drain: "r1h0", Deadline: durationpb.New(time.Minute)}, "bob", s.now), "r1h0")
	record := &s.hosts["r1h0"].Host
	edits := func() (n int) {
		s.Reconcile(s.view(), s.now)
		for _, action := range s.TakeActions() {
			if a, ok := action.(EditHosts); ok {
				a.Edits["r1h0"].Apply(record)
				n++
			}
		}
		return n
	}
	written := edits() + edits() + edits()
	if _, sealed := record.Seal(); !sealed || written != 1 {
		t.Errorf("during the move, %d edits have left the holds %+v", written, record.Holds)
	}
	s.ends(trace.Report{Outcome: trace.Aborted})
	written = edits() + edits() + edits()
	if _, sealed := record.Seal(); !sealed || written != 0 {
		t.Errorf("after the move, %d edits have left the holds %+v", written, record.Holds)
	}
}

// The cordon may be lifted as soon as the drain has called the host safe.
func TestACordonDoesNotPassForTheSealOfADrain(t *testing.T) {
	s := newStory(&ferryv1.Order{Move: []string{"a"}, To: "r1h0"})
	s.turn(0)
	record := &s.hosts["r1h0"].Host
	record.Cordon(fleet.Hold{Place: "r1h0", Owner: "ann"})
	s.begin(New(&ferryv1.Order{Id: "later", Drain: "r1h0", Deadline: durationpb.New(time.Minute)}, "bob", s.now), "r1h0")
	isOpen := func() bool { return len(s.OpenHosts([]string{"r1h0"}, s.view())) > 0 }
	if !isOpen() {
		t.Error("the host counts as closed before its record has the drain's hold")
	}
	s.Reconcile(s.view(), s.now)
	for _, action := range s.TakeActions() {
		if a, ok := action.(EditHosts); ok {
			a.Edits["r1h0"].Apply(record)
		}
	}
	if isOpen() {
		t.Errorf("the drain waits for a move that the cordon keeps out; the holds are %+v", record.Holds)
	}
	record.SetHolds(slices.DeleteFunc(record.AllHolds(), fleet.Hold.IsCordon))
	if _, sealed := record.Seal(); !sealed {
		t.Errorf("without the cordon, the holds %+v let the move in", record.Holds)
	}
}

func TestADrainThatWaitsBehindAnotherSaysWhy(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	later := New(&ferryv1.Order{Id: "later", Drain: "r0h0"}, "bob", s.now)
	waiting := later.Add(s.vm.Spec, s.vm.Host)
	s.begin(later, "r0h0")

	s.hosts["r0h0"].Silent = true
	s.turn(0)
	if want := "job j has to move the VM first, and is held up: r0h0 does not answer; if it is powered off: ferry host evacuate r0h0 --fenced"; waiting.Describe().Reason != want {
		t.Errorf("behind a blocked drain, the reason is %q", waiting.Reason)
	}
	s.hosts["r0h0"].Silent = false
	s.job.Steer(&ferryv1.SteerJobRequest{Cancel: true}, "ann", s.now)
	s.turn(0)
	if s.turn(0); waiting.Over() || waiting.Reason != "" {
		t.Errorf("once its turn has come, the move is %s (%s)", waiting.State, waiting.Reason)
	}
}

// A VM that is in doubt may yet turn out to have moved, so its task must not end.
func TestATaskThatIsFreeAgainNoLongerSaysThatItIsHeldUp(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	task := s.job.Tasks[0]
	task.NotBefore = s.now.Add(time.Hour) // it stays queued, as it would behind other moves
	s.turn(0)
	s.hosts["r0h0"].Silent = true
	if s.turn(0); task.Reason == "" {
		t.Fatal("the task does not say that its source is silent")
	}
	s.hosts["r0h0"].Silent = false
	if s.turn(0); task.State != TaskQueued || task.Reason != "" {
		t.Errorf("the task is %s (%s)", task.State, task.Reason)
	}
}

func TestADrainShowsThatAVMIsInDoubtWhileItWaits(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	s.turn(0)
	s.sends(9*fleet.Gbit, 300*time.Millisecond)
	s.vm.State = ferryv1.InDoubt
	s.turn(time.Second)
	if m := s.task.Describe(); !m.InDoubt || m.Over() || !strings.Contains(m.Reason, "r1h0") {
		t.Errorf("in doubt, the move is shown as %v", m)
	}
	s.vm.State = ferryv1.Moving
	s.turn(time.Second)
	if m := s.task.Describe(); m.InDoubt || m.Reason != "" {
		t.Errorf("once the destination has answered, the move is shown as %v", m)
	}
}

func TestAMoveThatRunsOutOfTimeNamesWhatFailedBefore(t *testing.T) {
	const cause = "the VM writes as fast as the path carries"
	s := newStory(&ferryv1.Order{Drain: "r0"})
	for _, reason := range []string{cause, trace.TooLate, trace.TooLate} {
		s.SetProfile(s.task, s.task.Profile())
		s.turn(5 * time.Second)
		s.ends(trace.Report{Outcome: trace.Aborted, Sent: 1, Reason: reason})
		s.turn(0)
	}
	if did := s.turn(time.Minute); did != "end partial" || strings.Count(s.task.Reason, cause) != 1 {
		t.Errorf("the job did %q, with the reason %q", did, s.task.Reason)
	}
}

// Such a move may be another rack's schedule copying ahead, and must not finish outside that window.
func TestADrainCarriesOnNoMoveOfAVMThatHasAlreadyLeft(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	if onward := (fleet.Move{From: "r1h0", To: "r2h0"}); s.task.mayCarryOn(onward, s.view()) {
		t.Errorf("a drain of r0 would finish the move %+v", onward)
	}
	if away := (fleet.Move{From: "r0h0", To: "r2h0"}); !s.task.mayCarryOn(away, s.view()) {
		t.Errorf("a drain of r0 would not finish the move %+v", away)
	}
}

// Bug 240. The second drain has the nearer deadline, and so the better claim on the VM.
func TestANewLeaderLeavesAMoveWithTheJobThatOrderedIt(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	s.submit(&ferryv1.Order{Drain: "r0", Deadline: durationpb.New(30 * time.Second)})
	s.vm.Move = fleet.Move{ID: "old", From: "r0h0", To: "r1h0", State: fleet.Open}
	s.FollowOwedMove(OwedMove{Move: s.vm.Move, VM: "a", Job: s.job}, s.view(), s.now)
	if s.turn(2 * time.Minute); s.task.State != TaskUnknown {
		t.Errorf("the job says that its move is %s, and the move may still hand the VM over", s.task.State)
	}
}

// Among ten busy racks, some host is late in nearly every round of surveys.
func TestAPlaceThatHasBeenSurveyedIsNotSurveyedAgain(t *testing.T) {
	s := &story{State: newState(), now: time.Unix(1e9, 0)}
	j := New(&ferryv1.Order{Id: "j", Drain: "r0", Also: []string{"r1"}, Deadline: durationpb.New(time.Minute)}, "ann", s.now)
	s.Assign(j, map[string][]string{"r0": {"r0h0"}, "r1": {"r1h0"}}, &View{})
	late := []*ferryv1.Blocker{{Reason: "r1h0 does not answer"}}
	j.NoteSurvey("r0", nil, true)
	j.NoteSurvey("r1", late, true)
	if places, holdup := j.placesToSurvey(s.now), s.findHoldup(j, s.view()); !slices.Equal(places, []string{"r1"}) || holdup != late[0] {
		t.Errorf("the drain would survey %v, and waits because %q", places, holdup.GetReason())
	}
}
