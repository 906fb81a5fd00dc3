package show

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// heldUp says what the queued VMs of a job wait for, or would.
func heldUp(w io.Writer, job *ferryv1.Job) {
	waiting := slices.DeleteFunc(inState(job, ferryv1.Queued), func(m *ferryv1.Task) bool { return m.Reason == "" })
	for _, same := range groupBy(waiting, sharedReason, blockersShown) {
		fmt.Fprintf(w, "  waiting: %s: %s\n", Names(each(same.items, (*ferryv1.Task).GetVm)), cmp.Or(same.key, "`ferry explain VM` says why"))
	}
}

// deadSources names the command for each host that may have died with VMs that never began to leave it.
func deadSources(w io.Writer, job *ferryv1.Job) {
	stayed := slices.DeleteFunc(inState(job, ferryv1.Unknown), func(m *ferryv1.Task) bool { return m.LastAttempt().GetOutcome() == ferryv1.Unknown })
	for _, same := range groupBy(stayed, (*ferryv1.Task).GetFrom, blockersShown) {
		if same.key != "" {
			fmt.Fprintf(w, "  try: if %s is powered off, ferry host evacuate %[1]s --fenced\n", same.key)
		}
	}
}

// sharedReason is a task's reason without its VM's name, so that VMs with the same problem share a line.
func sharedReason(m *ferryv1.Task) string {
	if rest, named := strings.CutPrefix(m.Reason, m.Vm+" "); named {
		return "the VM " + rest
	}
	return m.Reason
}
