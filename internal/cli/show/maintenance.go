package show

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Status lists maintenances and cordons, and then what needs an operator.
func Status(w io.Writer, maintenances []*ferryv1.Maintenance, hosts []*ferryv1.Host) {
	defer sickHosts(w, hosts)
	cordons := slices.DeleteFunc(holdsOf(hosts), func(h heldHosts) bool { return !h.IsCordon() })
	if len(maintenances)+len(cordons) == 0 {
		fmt.Fprintln(w, "nothing is scheduled, and no host is held")
		return
	}
	t := newTable(w, "NAME", "PLACE", "STAGE", "CLOSED", "OWNER", "JOB", "WHEN", "REASON")
	for _, m := range maintenances {
		stage := m.Stage
		if m.AtRisk != "" {
			stage += ", AT RISK"
		} else if m.Paused {
			stage += ", paused"
		}
		reason := cmp.Or(m.Reason, "-")
		if m.TakenOver {
			reason += "; taken over from a rollout"
		}
		closed := "no"
		if m.Held {
			closed = Count(len(m.Hosts), "host")
		}
		when := "ordered " + Date(m.Created)
		if m.Opens != nil {
			when = window(m.Opens, m.Closes)
		}
		t.row(m.Name, m.Place, stage, closed, m.Owner, cmp.Or(m.Job, "-"), when, reason)
	}
	for _, c := range cordons {
		since := "-"
		if !c.Since.IsZero() {
			since = "since " + Date(timestamppb.New(c.Since))
		}
		t.row("-", c.Place, "cordoned", Count(len(c.hosts), "host"), cmp.Or(c.Owner, "-"), "-", since, cmp.Or(c.Reason, "-"))
	}
	t.Flush()
	for _, m := range maintenances {
		if m.AtRisk != "" {
			fmt.Fprintf(w, "%s (%s) is AT RISK: %s\n  try: ferry explain %s\n", m.Place, m.Name, m.AtRisk, m.Job)
		}
		if m.NotSafe != "" {
			fmt.Fprintf(w, "%s (%s) is NOT safe to power off: %s\n  try: ferry host check %[1]s\n", m.Place, m.Name, m.NotSafe)
		}
	}
}

// window writes when a window opens, and how long it lasts.
func window(opens, closes *timestamppb.Timestamp) string {
	return fmt.Sprintf("%s for %s", Date(opens), Time(closes.AsTime().Sub(opens.AsTime()).Round(time.Second)))
}

// heldHosts is one hold, and the hosts that have it.
type heldHosts struct {
	fleet.Hold
	hosts []string
}

func holdsOf(hosts []*ferryv1.Host) (all []heldHosts) {
	for _, host := range hosts {
		for _, h := range host.Holds {
			hold := fleet.Hold{Maintenance: h.Maintenance, Place: h.Place, Owner: h.Owner, Reason: h.Reason, Since: h.Since.AsTime()}
			i := slices.IndexFunc(all, func(known heldHosts) bool { return known.Same(hold) })
			if i < 0 {
				i = len(all)
				all = append(all, heldHosts{Hold: hold})
			}
			all[i].hosts = append(all[i].hosts, host.Name)
		}
	}
	return all
}

// Reopened says which of a place's hosts are open after a hold was lifted, and what holds the others.
func Reopened(w io.Writer, done, place string, hosts []*ferryv1.Host) {
	open := slices.DeleteFunc(slices.Clone(hosts), (*ferryv1.Host).GetCordoned)
	switch {
	case len(open) == len(hosts):
		fmt.Fprintf(w, "%s: %s (%s)\n", done, place, Count(len(hosts), "host"))
	case len(open) > 0:
		fmt.Fprintf(w, "%s: %d of %s in %s\n", done, len(open), Count(len(hosts), "host"), place)
	default:
		fmt.Fprintf(w, "%s stays cordoned\n", place)
	}
	for _, h := range holdsOf(hosts) {
		fmt.Fprintf(w, "  %v still holds %s; to lift it: %s\n", h.Hold, Names(h.hosts), h.Cure())
	}
	warnOfAbsentHosts(w, open)
	if len(open) > 0 {
		// An operator should notice a host that has given itself more memory while it was closed.
		largest := slices.MaxFunc(open, func(a, b *ferryv1.Host) int { return cmp.Compare(a.Memory, b.Memory) })
		fmt.Fprintf(w, "  the largest, %s, offers %v for VMs\n", largest.Name, fleet.Bytes(largest.Memory))
	}
}

// warnOfAbsentHosts names the hosts that nothing holds, and that take no VMs all the same.
func warnOfAbsentHosts(w io.Writer, open []*ferryv1.Host) {
	for _, h := range open {
		switch {
		case h.Down:
			fmt.Fprintf(w, "  WARNING: %s is declared down, and takes no VMs; once it is powered on, run: ferry host up %[1]s\n", h.Name)
		case h.Unreachable:
			fmt.Fprintf(w, "  WARNING: %s does not answer, and takes no VMs; if it stays powered off, run: ferry host down %[1]s\n", h.Name)
		}
	}
}

// CalledOff names the schedules that an undrain has ended, because their windows were open.
func CalledOff(w io.Writer, lifted []string, before []*ferryv1.Maintenance) {
	for _, m := range before {
		if slices.Contains(lifted, m.Name) && m.Stage == "draining" && m.Opens != nil {
			fmt.Fprintf(w, "  job %s was still trying to drain %s, and no longer does\n", m.Job, m.Place)
		}
	}
}

// StillToCome reminds an operator of the place's maintenances that an undrain has not ended.
func StillToCome(w io.Writer, place string, maintenances []*ferryv1.Maintenance) {
	for _, m := range maintenances {
		if m.Place != place {
			continue
		}
		when := ""
		if m.Opens != nil {
			when = ", for " + Date(m.Opens)
		}
		fmt.Fprintf(w, "  job %s still stands (%s%s); to call it off: ferry cancel %[1]s\n", m.Job, m.Stage, when)
	}
}

// Accepted says what a job is going to do, for an operator who does not wait for it.
func Accepted(w io.Writer, job *ferryv1.Job) {
	fmt.Fprintf(w, "accepted: %s (job %s)\n", planLine(job), job.Order.Id)
	replaced(w, job)
	plannedDrain(w, job)
	reasons(w, job.Plan.GetBlockers())
	fmt.Fprintf(w, "  next: ferry status; ferry attach %s; or ferry cancel %[1]s\n", job.Order.Id)
}

func atRisk(w io.Writer, job *ferryv1.Job) {
	if b := job.AtRisk; b != nil {
		fmt.Fprintf(w, "  AT RISK: %s\n", b.Reason)
		indented(w, "    ", b.Detail)
		cures(w, []*ferryv1.Blocker{b})
	}
}

func replaced(w io.Writer, job *ferryv1.Job) {
	for _, id := range job.Replaces {
		fmt.Fprintf(w, "  this takes the place of job %s for %s\n", id, Names(job.Order.Places()))
	}
}
