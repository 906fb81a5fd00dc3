package show

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// State is a job's outcome, or else what it is doing.
func State(job *ferryv1.Job) string {
	switch {
	case job.Paused:
		return "paused"
	case job.Answered():
		return job.Outcome
	case job.Scheduled():
		return "scheduled"
	case job.Plan != nil:
		return "running"
	}
	return "planning"
}

// History lists jobs in a table.
func History(w io.Writer, jobs []*ferryv1.Job) {
	t := newTable(w, "JOB", "STARTED", "USER", "ORDER", "STATE", "MOVED", "TOOK")
	for _, job := range jobs {
		taken := "-"
		if job.Over() {
			taken = Time(took(job))
		}
		t.row(job.Order.GetId(), Date(job.Started), job.User, Subject(job.Order), State(job),
			fmt.Sprintf("%d/%d", job.Progress.GetMoved(), job.Progress.GetVms()), taken)
	}
	t.Flush()
}

// MovesOfVM lists the moves of jobs in a table.
func MovesOfVM(w io.Writer, jobs []*ferryv1.Job) {
	t := newTable(w, "JOB", "STARTED", "USER", "ORDER", "VM", "FROM", "TO", "STATE", "PAUSE")
	for _, job := range jobs {
		for _, m := range job.Moves {
			last, paused := m.LastAttempt(), "-"
			if pause := longestPause(m); pause != nil {
				paused = span(pause.Total)
			}
			t.row(job.Order.GetId(), Date(cmp.Or(last.GetStarted(), job.Started)), job.User, Subject(job.Order), m.Vm, cmp.Or(m.From, "-"), cmp.Or(m.To, "-"), m.State, paused)
		}
	}
	t.Flush()
}

// Date writes an instant in local time, with its zone.
func Date(at *timestamppb.Timestamp) string {
	return at.AsTime().Local().Format(time.DateTime + " MST")
}

func origin(job *ferryv1.Job) string {
	return fmt.Sprintf("job %s: %s, asked by %s at %s", job.Order.GetId(), Subject(job.Order), job.User, Date(job.Started))
}

// beyondPolicy puts on record that a job was allowed more than its VMs' policies.
func beyondPolicy(w io.Writer, job *ferryv1.Job) {
	p := job.Order.GetPolicy()
	if job.Order.GetDrain() != "" && (p != nil || job.Order.IgnoreSpread) {
		overrides(w, job)
		return
	}
	if p == nil {
		return
	}
	var allowed []string
	if p.MaxSilence != nil {
		allowed = append(allowed, "a max_silence of "+span(p.MaxSilence))
	}
	if p.MaxSlowdown != nil {
		allowed = append(allowed, fmt.Sprintf("a max_slowdown of %g", *p.MaxSlowdown))
	}
	fmt.Fprintf(w, "  %s allowed this job %s, whatever the policy: %s\n", job.User, Names(allowed), job.Order.Reason)
}

// ExplainJob says what became of a job, and which moves held it up.
func ExplainJob(w io.Writer, job *ferryv1.Job) {
	fmt.Fprintln(w, origin(job))
	if job.Order.Reason != "" {
		fmt.Fprintf(w, "  the reason: %s\n", job.Order.Reason)
	}
	beyondPolicy(w, job)
	for _, change := range job.Interventions {
		fmt.Fprintf(w, "  %s by %s at %s\n", change.What, change.User, Date(change.At))
	}
	if job.Plan != nil && job.Outcome != ferryv1.Refused {
		fmt.Fprintln(w, "planned:", planLine(job))
	}
	if job.Answered() {
		Outcome(w, job)
	} else {
		fmt.Fprintf(w, "%s: %s so far\n", State(job), Tally(job))
		drainNow(w, job)
		atRisk(w, job)
		heldUp(w, job)
	}
	slowest := slices.DeleteFunc(slices.Clone(job.Moves), func(m *ferryv1.Task) bool { return len(m.Attempts) == 0 })
	slices.SortStableFunc(slowest, func(a, b *ferryv1.Task) int { return cmp.Compare(attemptsTime(b), attemptsTime(a)) })
	for _, m := range slowest[:min(len(slowest), slowestShown)] {
		fmt.Fprintf(w, "  %s took %s: %s\n", m.Vm, Time(attemptsTime(m)), largestCost(m))
	}
}

// ExplainMove says where one move's time went, or why it was refused.
func ExplainMove(w io.Writer, job *ferryv1.Job, m *ferryv1.Task) {
	fmt.Fprintf(w, "%s: %s, from %s to %s\n  %s\n", moveState(m), m.Vm, cmp.Or(m.From, "its host"), cmp.Or(m.To, m.Within, "any host"), origin(job))
	beyondPolicy(w, job)
	if p := m.Policy; p != nil {
		fmt.Fprintf(w, "  %s has %s of memory, a max_silence of %s and a max_slowdown of %g\n", m.Vm, size(m.Memory), span(p.MaxSilence), p.GetMaxSlowdown())
	}
	if f := m.Forecast; f != nil && m.State != ferryv1.Refused {
		fmt.Fprintf(w, "  %s writes %s and the path carries %s, so the forecast was to send %s in %s, with a silence of %s\n",
			m.Vm, speed(f.WriteRate), speed(f.PathRate), size(f.Bytes), span(f.Time), span(f.Pause))
	}
	differences(w, []*ferryv1.Task{m})
	since := cmp.Or(job.Opens, job.Started).AsTime()
	for i, a := range m.Attempts {
		fmt.Fprintf(w, "attempt %d, to %s: %s\n", i+1, a.To, a.Outcome)
		indented(w, "  ", a.Reason)
		if a.Started != nil {
			attempt(w, a, a.Started.AsTime().Sub(since))
			since = a.Started.AsTime().Add(a.Took.AsDuration())
		}
	}

	switch {
	case m.State == ferryv1.Committed && len(m.Attempts) > 0:
		fmt.Fprintf(w, "the move took %s: %s\n", Time(attemptsTime(m)), largestCost(m))
	case m.State == ferryv1.Refused:
		blockers := job.Plan.GetBlockers()
		if own := slices.DeleteFunc(slices.Clone(blockers), func(b *ferryv1.Blocker) bool { return b.Subject != m.Vm }); len(own) > 0 {
			blockers = own
		} else {
			fmt.Fprintln(w, m.Vm, "could have moved, but the job was refused as a whole:")
		}
		reasons(w, blockers)
		cures(w, blockers)
	case m.Reason != m.LastAttempt().GetReason():
		indented(w, "", m.Reason)
	}
}

// moveState is in-doubt already while the job still waits to hear how the move ends.
func moveState(m *ferryv1.Task) string {
	if m.InDoubt {
		return ferryv1.InDoubt
	}
	return m.State
}

func attempt(w io.Writer, a *ferryv1.Attempt, queued time.Duration) {
	if a.Ahead != nil {
		fmt.Fprintf(w, "  a preparation had sent %s ahead, over %s\n", size(a.Ahead.Sent), span(a.Ahead.Took))
	}
	t := newTable(w, "  queued", Time(max(queued, 0)), "being planned, or behind other moves")
	if a.Waited.AsDuration() >= time.Millisecond {
		t.row("  waited", span(a.Waited), "for its turn on the links")
	}
	for i, r := range a.Rounds {
		if rest := a.Rounds[i:]; i >= roundsShown && len(rest) > 1 {
			sent, taken := total(rest)
			t.row(fmt.Sprintf("  rounds %d to %d", i+1, len(a.Rounds)), Time(taken), size(sent))
			break
		}
		t.row(fmt.Sprint("  round ", i+1), span(r.Took), size(r.Sent))
	}
	if p := a.CalledOff; p != nil && a.Pauses > 1 {
		t.row("  called off", span(p.Total), size(p.Sent)+"; "+pauseParts(p))
	}
	if p := a.Pause; p != nil {
		t.row("  pause", span(p.Total), size(p.Sent)+"; "+pauseParts(p))
	}
	t.Flush()
	if a.Pauses > 1 {
		fmt.Fprintf(w, "  %s would have exceeded max_silence, so the VM was resumed and copying went on\n", Count(int(a.Pauses-1), "earlier pause"))
	}
	if a.Frames != nil {
		fmt.Fprintf(w, "  at the VM's port: %s\n", frameFigures(a.Frames.Fleet()))
	}
	if a.Throttle > 0 {
		fmt.Fprintf(w, "  the VM was throttled by up to %s, so that the copy could keep up with its writes\n", share(a.Throttle))
	}
	switch cmp.Or(a.MemoryCheck, a.CheckByDigests()) {
	case ferryv1.MemoryPending:
		fmt.Fprintln(w, "  the source has not reported the check of its memory that follows the handover")
	case ferryv1.MemoryUnknown:
		fmt.Fprintln(w, "  the source lost its copy before it had reported the check of its memory that follows the handover, so no result will come")
	case ferryv1.MemoryVerified:
		fmt.Fprintln(w, "  the source's memory was checked again after the handover, and was identical to what was sent")
	case ferryv1.MemoryDamaged:
		fmt.Fprintln(w, "  the source's memory was checked again after the handover, and DIFFERED from what was sent: a write was missed")
	}
}

func total(rounds []*ferryv1.Round) (sent int64, taken time.Duration) {
	for _, r := range rounds {
		sent, taken = sent+r.Sent, taken+r.Took.AsDuration()
	}
	return sent, taken
}

// attemptsTime is how long all the attempts at a move took.
func attemptsTime(m *ferryv1.Task) (d time.Duration) {
	for _, a := range m.Attempts {
		d += a.Took.AsDuration()
	}
	return d
}

// largestCost names what took the largest part of a move's time.
func largestCost(m *ferryv1.Task) string {
	type cost struct {
		took time.Duration
		what string
	}
	a := m.LastAttempt()
	first := min(len(a.Rounds), 1)
	once, onceTook := total(a.Rounds[:first])
	again, againTook := total(a.Rounds[first:])
	chief := slices.MaxFunc([]cost{
		{onceTook, "the first round, which sent " + size(once)},
		{againTook, "resending " + size(again) + " that the VM wrote during the copy"},
		{a.Waited.AsDuration(), "waiting for links that other moves were using"},
		{attemptsTime(m) - a.Took.AsDuration(), Count(len(m.Attempts)-1, "attempt") + " that failed"},
	}, func(a, b cost) int { return cmp.Compare(a.took, b.took) })
	return fmt.Sprintf("%s of that went to %s", Time(chief.took), chief.what)
}
