package show

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Outcome says how a job ended, and where that leaves its VMs.
func Outcome(w io.Writer, job *ferryv1.Job) {
	defer warnOfBadCopies(w, job)
	defer unmanaged(w, job)
	switch job.Outcome {
	case ferryv1.Refused:
		refusal(w, job)
	case ferryv1.Planned:
		dryRun(w, job)
	default:
		if job.Preparation != nil {
			preparationOutcome(w, job)
			plannedRestarts(w, job)
			return
		}
		fmt.Fprintf(w, "%s: %s\n", job.Outcome, headline(job))
		for _, m := range job.Moves {
			if m.Damaged() {
				fmt.Fprintf(w, "  %s FAILED its memory check: it runs on %s without a write that it made on %s; ask its tenant to restart it\n", m.Vm, m.To, m.From)
			}
			if m.MemoryCheck == ferryv1.MemoryUnknown {
				fmt.Fprintf(w, "  the memory check of %s has no result, because %s lost its copy before it had reported one\n", m.Vm, m.LastAttempt().GetFrom())
			} else if m.Unheard() {
				fmt.Fprintf(w, "  the memory check of %s is pending, because %s has not reported it; ferry explain %[1]s shows a later result\n", m.Vm, cmp.Or(m.LastAttempt().GetFrom(), m.From))
			}
		}
		replaced(w, job)
		extraMoves(w, job)
		beyondPolicy(w, job)
		costs(w, job)
		frameCosts(w, job)
		differences(w, inState(job, ferryv1.Committed))
		copiedAhead(w, job)
		leftBehind(w, job)
		if job.Holdup != nil {
			reasons(w, []*ferryv1.Blocker{job.Holdup})
			cures(w, []*ferryv1.Blocker{job.Holdup})
		}
		if job.Order.GetDrain() != "" && job.Outcome != ferryv1.Drained {
			staysClosed(w, job)
		}
	}
}

func staysClosed(w io.Writer, job *ferryv1.Job) {
	for _, place := range job.Order.Places() {
		fmt.Fprintf(w, "  %s stays cordoned: to finish, run the drain again; to go back, run ferry undrain %[1]s --return\n", place)
	}
}

// warnOfBadCopies speaks up about attempts that a later one has made good. The VMs are
// unharmed, but something has corrupted memory.
func warnOfBadCopies(w io.Writer, job *ferryv1.Job) {
	attempts := slices.Clone(job.CopiedAhead.GetNotIdentical())
	for _, m := range job.Moves {
		attempts = append(attempts, m.Attempts...)
	}
	for _, a := range attempts {
		if a.NotIdentical() {
			fmt.Fprintf(w, "  WARNING: a copy from %s to %s was thrown away, which points to faulty hardware or a bug: %s\n", a.From, a.To, a.Reason)
		}
	}
}

// Subject is what a job is about: "drain r0", "move db-0 to r1h0".
func Subject(order *ferryv1.Order) string {
	places := Names(order.Places())
	verb := "drain "
	if order.GetReturnTo() != "" {
		verb = "return to "
	}
	switch {
	case order.GetAt() != nil:
		return verb + places + " at " + Date(order.At)
	case order.GetPrepare() && order.ReturnTo != "":
		return "prepare the return to " + places
	case order.GetPrepare():
		return "prepare " + places
	case places != "":
		return verb + places
	case order.GetTo() != "":
		return "move " + Names(order.Move) + " to " + order.To
	}
	return "move " + Names(order.GetMove())
}

// took counts from the start of the job's window, unless the job ended before that.
func took(job *ferryv1.Job) time.Duration {
	if job.Opens != nil && job.Opens.AsTime().Before(job.Ended.AsTime()) {
		return job.Ended.AsTime().Sub(job.Opens.AsTime())
	}
	return job.Ended.AsTime().Sub(job.Started.AsTime())
}

func inState(job *ferryv1.Job, state string) []*ferryv1.Task {
	return slices.DeleteFunc(slices.Clone(job.Moves), func(m *ferryv1.Task) bool { return m.State != state })
}

func headline(job *ferryv1.Job) string {
	moved := ownMoves(inState(job, ferryv1.Committed))
	wanted := len(ownMoves(job.Moves)) - len(ownMoves(inState(job, ferryv1.Skipped)))
	all := Count(wanted, "VM")
	drain, is := "", "is"
	if job.Order.GetDrain() != "" {
		drain = Names(job.Order.Places())
	}
	if len(job.Order.GetAlso()) > 0 {
		is = "are"
	}
	switch {
	case len(moved) < wanted:
		return fmt.Sprintf("%d of %s moved in %s", len(moved), all, Time(took(job)))
	case job.Holdup != nil:
		return fmt.Sprintf("%s moved in %s, and %s may not be empty", all, Time(took(job)), drain)
	case len(job.Plan.GetUnmanaged()) > 0:
		return fmt.Sprintf("%s moved in %s, and %s %s cordoned", all, Time(took(job)), drain, is)
	case slices.ContainsFunc(job.Moves, func(m *ferryv1.Task) bool { return m.Reason == ferryv1.Restarted }):
		return fmt.Sprintf("%s %s empty and cordoned after %s; %s moved live", drain, is, Time(took(job)), all)
	case drain != "" && len(moved) == 0 && len(job.Moves) > 0:
		return fmt.Sprintf("%s had no running VMs to move, and %s cordoned", drain, is)
	case drain != "" && len(moved) == 0:
		return fmt.Sprintf("%s had no VMs to move, and %s cordoned", drain, is)
	case drain != "":
		return fmt.Sprintf("%s %s empty and cordoned; %s moved in %s", drain, is, all, Time(took(job)))
	case len(moved) == 0 && slices.ContainsFunc(job.Moves, func(m *ferryv1.Task) bool { return m.Reason == ferryv1.HomeAgain }):
		return "only stopped VMs were brought back"
	case len(moved) == 0:
		return "no VM was brought back"
	case len(moved) == 1 && moved[0].From == moved[0].To:
		return fmt.Sprintf("%s already runs on %s", moved[0].Vm, moved[0].To)
	case len(moved) == 1:
		return fmt.Sprintf("%s moved from %s to %s in %s", moved[0].Vm, moved[0].From, moved[0].To, Time(took(job)))
	}
	return fmt.Sprintf("%s moved in %s", all, Time(took(job)))
}

// costs says what the job took of the tenants and of the links.
func costs(w io.Writer, job *ferryv1.Job) {
	pause := func(m *ferryv1.Task) time.Duration { return longestPause(m).GetTotal().AsDuration() }
	paused := slices.DeleteFunc(slices.Clone(job.Moves), func(m *ferryv1.Task) bool { return pause(m) == 0 })
	if len(paused) == 0 {
		return
	}
	slices.SortStableFunc(paused, func(a, b *ferryv1.Task) int { return cmp.Compare(pause(a), pause(b)) })
	if longest := paused[len(paused)-1]; len(paused) == 1 {
		fmt.Fprintf(w, "  %s was paused for %s (%s)\n", longest.Vm, Time(pause(longest)), pauseParts(longestPause(longest)))
	} else {
		fmt.Fprintf(w, "  the median VM was paused for %s, and the worst, %s, for %s\n", Time(pause(paused[(len(paused)-1)/2])), longest.Vm, Time(pause(longest)))
	}

	throttling(w, paused)
	fmt.Fprintf(w, "  sent %s%s; the estimate was %s, and the wire bound %s\n",
		size(job.Progress.GetSent()), compressedTo(job), span(job.Plan.GetEstimate()), span(job.Plan.GetWireBound()))
}

// compressedTo says what the job's bytes took on the wire, if that was a tenth less or better.
func compressedTo(job *ferryv1.Job) string {
	var sent, wire int64
	for _, m := range job.Moves {
		for _, a := range m.Attempts {
			sent += a.Sent
			wire += cmp.Or(a.Wire, a.Sent)
		}
	}
	if wire >= sent-sent/10 {
		return ""
	}
	return ", compressed to " + size(wire)
}

// throttling names the VMs that were stalled. A stall costs a VM at most its share of the
// time, so only a share up to max_slowdown is known to have been within the policy.
func throttling(w io.Writer, moves []*ferryv1.Task) {
	var within []string
	for _, m := range moves {
		stalled := 0.0
		for _, a := range m.Attempts {
			stalled = max(stalled, a.Throttle)
		}
		switch allowed := m.Policy.GetMaxSlowdown(); {
		case stalled > 0 && allowed == 0 && m.Policy.GetMaxSilence().AsDuration() == 0: // the policy was lost with an earlier leader
			fmt.Fprintf(w, "  %s was stalled for up to %s of its time\n", m.Vm, share(stalled))
		case stalled > allowed:
			fmt.Fprintf(w, "  %s was stalled for up to %s of its time, and its max_slowdown is %g; it kept its policy only if it caught up between stalls\n", m.Vm, share(stalled), allowed)
		case stalled > 0:
			within = append(within, m.Vm)
		}
	}
	if len(within) > 0 {
		fmt.Fprintf(w, "  throttled during the copy, within policy: %s\n", Names(within))
	}
}

// longestPause looks at every attempt: clients also notice a pause that is called off.
func longestPause(m *ferryv1.Task) (longest *ferryv1.Pause) {
	for _, a := range m.Attempts {
		for _, pause := range []*ferryv1.Pause{a.Pause, a.CalledOff} {
			if pause.GetTotal().AsDuration() > longest.GetTotal().AsDuration() {
				longest = pause
			}
		}
	}
	return longest
}

func pauseParts(p *ferryv1.Pause) string {
	rest := p.Total.AsDuration() - p.Stop.AsDuration() - p.Pages.AsDuration() - p.Commit.AsDuration()
	return fmt.Sprintf("stop %s, last pages %s, commit %s, resume %s", span(p.Stop), span(p.Pages), span(p.Commit), Time(max(rest, 0)))
}

// leftBehind accounts for every VM that did not move, the gravest first.
func leftBehind(w io.Writer, job *ferryv1.Job) {
	for _, m := range inState(job, ferryv1.Lost) {
		fmt.Fprintf(w, "  %s is no longer running: %s\n", m.Vm, m.Reason)
	}
	for _, m := range inState(job, ferryv1.InDoubt) {
		fmt.Fprintf(w, "  %s is in doubt: %s vanished while taking it over, and a complete copy is paused on %s\n", m.Vm, m.To, m.From)
		fmt.Fprintf(w, "  try: ferry recover %s, once %s has rebooted or is powered off\n", m.Vm, m.To)
	}
	for _, m := range inState(job, ferryv1.Unknown) {
		fmt.Fprintf(w, "  the move of %s to %s could not be stopped, and its outcome is not known: %s\n", m.Vm, m.To, m.Reason)
	}
	if len(inState(job, ferryv1.Unknown)) > 0 {
		fmt.Fprintf(w, "  no VM is paused after the job's deadline, %s\n", Date(job.Due))
		fmt.Fprintf(w, "  try: ferry explain %s, once the hosts answer again\n", job.Order.GetId())
		deadSources(w, job)
	}
	stayed := slices.Concat(inState(job, ferryv1.Aborted), inState(job, ferryv1.Refused))
	for _, same := range groupBy(stayed, sharedReason, blockersShown) {
		fmt.Fprintf(w, "  %s: %s\n", staying(same.items), cmp.Or(same.key, "`ferry explain` says why"))
	}
	if len(stayed) > 0 {
		left := each(slices.Concat(inState(job, ferryv1.Committed), inState(job, ferryv1.Skipped)), (*ferryv1.Task).GetVm)
		cures(w, slices.DeleteFunc(slices.Clone(job.Plan.GetBlockers()), func(b *ferryv1.Blocker) bool { return slices.Contains(left, b.Subject) }))
	}
	skipped(w, job)
}

// skipped names the VMs that were no longer the job's to move.
func skipped(w io.Writer, job *ferryv1.Job) {
	moves := slices.DeleteFunc(inState(job, ferryv1.Skipped), func(m *ferryv1.Task) bool { return m.Reason == "" })
	for _, same := range groupBy(moves, (*ferryv1.Task).GetReason, len(moves)) {
		names := Names(each(same.items, (*ferryv1.Task).GetVm))
		switch same.key {
		case ferryv1.ToReassign:
			fmt.Fprintf(w, "  stopped, and still to be given to another host: %s\n", names)
		case ferryv1.Reassigned:
			fmt.Fprintf(w, "  given to another host, and still stopped: %s\n", names)
		case ferryv1.Restarted:
			for _, m := range same.items {
				fmt.Fprintf(w, "  RESTARTED %s on %s: %s\n", m.Vm, m.To, cmp.Or(m.Restart, "it could not move live"))
			}
		case ferryv1.HomeAgain:
			fmt.Fprintf(w, "  back home, and still stopped: %s\n", names)
		default:
			fmt.Fprintf(w, "  not moved: %s: %s\n", names, same.key)
		}
	}
}

// staying does not say that they run: their host may be what failed.
func staying(moves []*ferryv1.Task) string {
	if len(moves) == 1 {
		return fmt.Sprintf("%s stays on %s", moves[0].Vm, cmp.Or(moves[0].From, "its host"))
	}
	return Names(each(moves, (*ferryv1.Task).GetVm)) + " stay where they were"
}

func stillRunning(moves []*ferryv1.Task) string {
	if len(moves) == 1 {
		return fmt.Sprintf("%s is still running on %s", moves[0].Vm, cmp.Or(moves[0].From, "its host"))
	}
	return Names(each(moves, (*ferryv1.Task).GetVm)) + " are still running where they were"
}

func refusal(w io.Writer, job *ferryv1.Job) {
	blockers := job.Plan.GetBlockers()
	if len(blockers) == 1 {
		fmt.Fprintf(w, "refused: %s\n", blockers[0].Reason)
		indented(w, "  ", blockers[0].Detail)
	} else {
		fmt.Fprintf(w, "refused: cannot %s\n", Subject(job.Order))
		reasons(w, blockers)
	}
	notAllRun := slices.ContainsFunc(blockers, func(b *ferryv1.Blocker) bool { return b.Kind == "busy" }) // in doubt, or lost
	if refused := inState(job, ferryv1.Refused); len(refused) > 0 && !notAllRun {
		fmt.Fprintf(w, "  %s; nothing was changed\n", stillRunning(refused))
	} else {
		fmt.Fprintln(w, "  nothing was changed")
	}
	cures(w, blockers)
}

var figures = regexp.MustCompile(`[\d.]+\pL*`)

// troubleOf is equal for blockers that differ only in their subjects and their figures.
func troubleOf(b *ferryv1.Blocker) string {
	text := strings.Join([]string{b.Kind, b.Reason, b.Detail, b.Cure}, "\n")
	return figures.ReplaceAllString(strings.ReplaceAll(text, b.Subject, ""), "")
}

// reasons groups blockers by their trouble, so that a hundred VMs with one trouble do
// not hide the one VM with another.
func reasons(w io.Writer, blockers []*ferryv1.Blocker) {
	for _, kind := range groupBy(blockers, troubleOf, len(blockers)) {
		full := min(len(kind.items), blockersShown)
		for _, b := range kind.items[:full] {
			indented(w, "  ", b.Reason)
			indented(w, "    ", b.Detail)
		}
		if rest := kind.items[full:]; len(rest) > 0 {
			fmt.Fprintf(w, "  the same is true of %s\n", Names(each(rest, (*ferryv1.Blocker).GetSubject)))
		}
	}
}

// cures names the ways past the blockers that reasons spells out.
func cures(w io.Writer, blockers []*ferryv1.Blocker) {
	allowCommands(w, blockers)
	said := map[string]bool{"": true}
	for _, kind := range groupBy(blockers, troubleOf, len(blockers)) {
		for _, b := range kind.items[:min(len(kind.items), blockersShown)] {
			if said[b.Cure] {
				continue
			}
			said[b.Cure] = true
			if b.Kind == "policy" && b.Subject != "" && slices.ContainsFunc(blockers, func(other *ferryv1.Blocker) bool { return other.Kind == b.Kind && other.Cure != b.Cure }) {
				fmt.Fprintf(w, "  try: for %s, %s\n", b.Subject, b.Cure)
			} else {
				fmt.Fprintf(w, "  try: %s\n", b.Cure)
			}
		}
	}
}

func dryRun(w io.Writer, job *ferryv1.Job) {
	fmt.Fprintf(w, "planned: %s\n", planLine(job))
	if len(job.Moves) > len(inState(job, ferryv1.Skipped)) {
		anyOnDisk := slices.ContainsFunc(job.Moves, func(m *ferryv1.Task) bool { return m.Forecast.GetOnDisk() > 0 })
		cells := func(all ...any) []any {
			if anyOnDisk {
				return all
			}
			return all[:len(all)-1]
		}
		t := newTable(w, cells("  VM", "MEMORY", "WRITES", "FROM", "TO", "SENDS", "SILENCE", "SLOWDOWN", "ON DISK")...)
		for _, m := range job.Moves {
			if f := m.Forecast; m.State != ferryv1.Refused && m.Restart != "" {
				t.row(cells("  "+m.Vm, size(m.Memory), "-", m.From, m.To, "-", "restart", "-", "-")...)
			} else if m.State != ferryv1.Refused && f != nil {
				onDisk := share(float64(f.OnDisk) / float64(max(m.Memory, 1)))
				t.row(cells("  "+m.Vm, size(m.Memory), speed(f.WriteRate), m.From, m.To, size(f.Bytes), span(f.Pause), share(f.Slowdown), onDisk)...)
			}
		}
		t.Flush()
	}
	plannedRestarts(w, job)
	replaced(w, job)
	extraMoves(w, job)
	beyondPolicy(w, job)
	plannedDrain(w, job)
	alreadyBehind(w, job)
	lateRoutes(w, job.Plan)
	if job.Order.At == nil { // a schedule's is part of its plan
		atRisk(w, job)
	}
	differences(w, slices.DeleteFunc(slices.Clone(job.Moves), func(m *ferryv1.Task) bool { return m.State == ferryv1.Refused || m.State == ferryv1.Skipped }))
	heldUp(w, job)
	skipped(w, job)
	reasons(w, job.Plan.GetBlockers())
	fmt.Fprintln(w, "  this was a dry run; nothing was changed")
	cures(w, job.Plan.GetBlockers())
}

func plannedRestarts(w io.Writer, job *ferryv1.Job) {
	for _, m := range inState(job, ferryv1.Queued) {
		if m.Restart != "" {
			fmt.Fprintf(w, "  %s will be shut down and RESTARTED on %s: %s\n", m.Vm, cmp.Or(m.To, "another host"), m.Restart)
		}
	}
}

func planLine(job *ferryv1.Job) string {
	p := job.Plan
	moves := slices.DeleteFunc(slices.Clone(job.Moves), func(m *ferryv1.Task) bool { return m.State == ferryv1.Refused || m.State == ferryv1.Skipped })
	line := Subject(job.Order) + ": " + Count(len(ownMoves(moves)), "VM")
	if extra := len(moves) - len(ownMoves(moves)); extra > 0 {
		line += fmt.Sprintf(" and %d more to make room", extra)
	}
	if job.Order.GetAt() != nil && job.Preparation != nil {
		return line // plannedDrain has the rest
	}
	if p.GetBytes() > 0 { // else they are there already, or an earlier job is moving them
		line += fmt.Sprintf(", %s in about %s", size(p.Bytes), span(p.Estimate))
		if p.BestEstimate != nil {
			line += fmt.Sprintf(" at %s, or %s if the links now carry more", measuredRates(p), span(p.BestEstimate))
		}
	}
	if p.GetBottleneck() != "" {
		line += ", limited by " + p.Bottleneck
	}
	if p.GetBottleneckRate() > 0 {
		line += " at " + fleet.Rate(p.BottleneckRate).Bits()
	}
	if p.GetDiskBytes() > 0 {
		line += "; " + size(p.DiskBytes) + " of that is local disks"
	}
	if p.GetCachedBytes() > 0 && p.StorageRate > 0 {
		line += fmt.Sprintf("; up to %s will be read from the VMs' disks, at %s", size(p.CachedBytes), fleet.Rate(p.StorageRate).Bits())
	} else if p.GetCachedBytes() > p.GetBytes()/10 {
		line += "; " + size(p.CachedBytes) + " is also on the VMs' disks, which counts once `ferry storage --spare` is stated"
	}
	if p.GetStoppedDiskBytes() > 0 {
		line += fmt.Sprintf("; then up to %s of stopped VMs' disks in about %s", size(p.StoppedDiskBytes), span(p.StoppedDiskTime))
	}
	return line
}

// PowerOff says whether target is safe to power off.
func PowerOff(w io.Writer, target string, check *ferryv1.CheckPowerOffResponse) {
	if check.Safe {
		fmt.Fprintf(w, "%s is safe to power off\n", target)
		for _, warning := range check.Warnings {
			fmt.Fprintf(w, "  WARNING: %s\n", warning)
		}
		for _, same := range groupBy(check.PassedOver, (*ferryv1.Laggard).GetReason, len(check.PassedOver)) {
			fmt.Fprintf(w, "  did not wait for %s: %s\n", Names(each(same.items, (*ferryv1.Laggard).GetName)), same.key)
		}
		return
	}
	fmt.Fprintf(w, "%s is NOT safe to power off\n", target)
	reasons(w, check.Blockers)
	cures(w, check.Blockers)
}

func share(x float64) string {
	if x == 0 {
		return "none"
	}
	return fmt.Sprintf("%.0f%%", 100*x)
}

func indented(w io.Writer, indent, text string) {
	for line := range strings.Lines(text) {
		fmt.Fprintln(w, indent+strings.TrimSpace(line))
	}
}

func each[T any](items []T, name func(T) string) []string {
	names := make([]string, len(items))
	for i, item := range items {
		names[i] = name(item)
	}
	return names
}

type group[T any] struct {
	key   string
	items []T
}

// groupBy keeps the order in which keys first appear. Items beyond the first
// limit groups share a last one, whose key is empty.
func groupBy[T any](items []T, key func(T) string, limit int) []group[T] {
	var groups []group[T]
	var rest []T
	for _, item := range items {
		switch i := slices.IndexFunc(groups, func(g group[T]) bool { return g.key == key(item) }); {
		case i >= 0:
			groups[i].items = append(groups[i].items, item)
		case len(groups) < limit:
			groups = append(groups, group[T]{key(item), []T{item}})
		default:
			rest = append(rest, item)
		}
	}
	if len(rest) > 0 {
		groups = append(groups, group[T]{"", rest})
	}
	return groups
}
