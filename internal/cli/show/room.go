package show

import (
	"fmt"
	"io"
	"slices"
	"strings"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// ownMoves leaves out the moves that only make room.
func ownMoves(moves []*ferryv1.Task) []*ferryv1.Task {
	return slices.DeleteFunc(slices.Clone(moves), (*ferryv1.Task).GetMakesRoom)
}

// isOrWillBeMoved reports whether the job has moved the VM, or plans to.
func isOrWillBeMoved(m *ferryv1.Task) bool { return m.State == ferryv1.Committed || !m.Over() }

// extraMoves names the VMs that the job moves to make room for its own.
func extraMoves(w io.Writer, job *ferryv1.Job) {
	var extra, waiting []string
	for _, m := range job.Moves {
		if m.MakesRoom && m.State == ferryv1.Unknown {
			fmt.Fprintf(w, "  %s was to make room, and its move has no known outcome: %s\n", m.Vm, m.Reason)
		}
		if m.MakesRoom && isOrWillBeMoved(m) {
			extra = append(extra, fmt.Sprintf("%s (%s to %s)", m.Vm, m.From, m.To))
		}
		if m.Wave > 0 && isOrWillBeMoved(m) {
			waiting = append(waiting, m.Vm)
		}
	}
	if len(extra) == 0 {
		return
	}
	moved := "moved"
	if job.Outcome == ferryv1.Planned || job.Outcome == "" || job.Preparation != nil {
		moved = "will move"
	}
	fmt.Fprintf(w, "  %s %s to make room: %s\n", Count(len(extra), "other VM"), moved, Names(extra))
	if job.Preparation != nil && len(waiting) > 0 {
		fmt.Fprintf(w, "  not copied ahead, because there is no room until then: %s\n", Names(waiting))
	}
}

// overrides names every VM whose policy a drain goes beyond, and says how far.
func overrides(w io.Writer, job *ferryv1.Job) {
	moves := slices.DeleteFunc(slices.Clone(job.Moves), func(m *ferryv1.Task) bool { return len(m.Overridden) == 0 || m.State == ferryv1.Refused })
	if len(moves) == 0 {
		fmt.Fprintf(w, "  %s allowed this job to override policies, and no VM needs that: %s\n", job.User, job.Order.Reason)
		return
	}
	fmt.Fprintf(w, "  %s allowed this job to override policies: %s\n", job.User, job.Order.Reason)
	describe := func(m *ferryv1.Task) string {
		words := map[string]string{
			ferryv1.MaxSilence:  "a max_silence of " + span(job.Order.Policy.GetMaxSilence()),
			ferryv1.MaxSlowdown: fmt.Sprintf("a max_slowdown of %g", job.Order.Policy.GetMaxSlowdown()),
			ferryv1.Spread:      "a host shared with its spread group",
			ferryv1.SpreadRacks: "a rack shared with its spread group",
		}
		return Names(each(m.Overridden, func(name string) string { return words[name] }))
	}
	for _, same := range groupBy(moves, describe, len(moves)) {
		fmt.Fprintf(w, "    %s: %s\n", strings.Join(each(same.items, (*ferryv1.Task).GetVm), ", "), same.key)
	}
}
