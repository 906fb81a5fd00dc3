package show

import (
	"cmp"
	"fmt"
	"io"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// VMHolds lists holds in a table, unless there is none.
func VMHolds(w io.Writer, holds []*ferryv1.VMHold) {
	if len(holds) == 0 {
		return
	}
	t := newTable(w, "HELD", "VMS", "UNTIL", "OWNER", "REASON")
	for _, h := range holds {
		t.row(h.Kind+" "+h.Name, h.Vms, Date(h.Until), h.Owner, h.Reason)
	}
	t.Flush()
}

// HoldChange says which holds have been made or lifted, and which others cover the same VMs.
func HoldChange(w io.Writer, changed *ferryv1.HoldVMsResponse, lifted bool) {
	for _, h := range changed.Holds {
		if lifted {
			fmt.Fprintf(w, "lifted: %s's hold of %s %s (%s)\n", h.Owner, h.Kind, h.Name, h.Reason)
		} else {
			fmt.Fprintf(w, "held: %s %s (%s), until %s\n", h.Kind, h.Name, Count(int(h.Vms), "VM"), Date(h.Until))
		}
	}
	if len(changed.Holds) == 0 {
		fmt.Fprintln(w, "there was no such hold to lift")
	}
	if len(changed.Others) > 0 {
		fmt.Fprintln(w, "other holds cover some of the same VMs:")
		VMHolds(w, changed.Others)
	}
}

// PastMoves lists moves in a table, with the totals that their first page has.
func PastMoves(w io.Writer, list *ferryv1.ListMovesResponse) {
	if list.Total == 0 {
		fmt.Fprintln(w, "no move has ended in that time")
		return
	}
	heading := []string{"ENDED", "VM", "TENANT", "WHAT", "OUTCOME", "FROM", "TO", "SILENCE", "SLOWDOWN", "JOB"}
	dates := map[int64]string{} // a rollout ends many moves in each second
	printLongTable(w, len(list.Moves), heading, func(i int, cells []string) []string {
		m, silence, slowdown := list.Moves[i], "-", "-"
		if m.Silence != nil {
			silence = span(m.Silence)
		}
		if m.Slowdown != nil {
			slowdown = percent(*m.Slowdown)
		}
		if dates[m.Ended.GetSeconds()] == "" {
			dates[m.Ended.GetSeconds()] = Date(m.Ended)
		}
		return append(cells, dates[m.Ended.GetSeconds()], m.Vm, cmp.Or(m.Tenant, "-"), m.Kind, m.Outcome, m.From, cmp.Or(m.To, "-"), silence, slowdown, cmp.Or(m.Job, "-"))
	})
	if fmt.Fprint(w, Count(int(list.Total), "move")); int64(len(list.Moves)) < list.Total {
		fmt.Fprintf(w, ", of which these are the newest %d", len(list.Moves))
	}
	if list.LongestSilence.AsDuration() > 0 || list.LargestSlowdown > 0 { // or else neither is known
		fmt.Fprintf(w, "; the longest silence was %s, and the largest slowdown %s", span(list.LongestSilence), percent(list.LargestSlowdown))
	}
	fmt.Fprintln(w)
}

func percent(share float64) string { return fmt.Sprintf("%.3g%%", 100*share) }
