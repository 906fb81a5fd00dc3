package judge

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Table is the report for people to read. Its last line is the verdict.
func (r *Report) Table() string {
	var b strings.Builder
	columns := tabwriter.NewWriter(&b, 0, 0, 3, ' ', 0)
	for _, s := range r.Steps {
		fmt.Fprintf(columns, "%s\t%s\t%s\n", s.Step, s.Outcome, r.labelled(s.figures()))
	}
	columns.Flush()
	b.WriteByte('\n')
	for _, promise := range promises {
		fmt.Fprintf(columns, "%s\t%s\t%s\n", strings.ReplaceAll(string(promise), "_", " "), r.Promises[promise], r.labelled(r.figures(promise)))
	}
	columns.Flush()
	b.WriteByte('\n')
	if r.Modelled {
		b.WriteString("the hosts were modelled: their VMs had no memory and no traffic\n")
	}
	if r.WatchedTables > 0 {
		fmt.Fprintf(&b, "the tables of %d endpoints were checked; of the others, only the last in each rack to get a route was timed\n", r.WatchedTables)
	}
	if r.ClockError > 0 {
		fmt.Fprintf(&b, "times from different machines agree to within %s\n", r.ClockError)
	}
	if r.Paths != nil {
		r.Paths.write(&b)
	}
	r.writeExcuses(&b)
	r.writeFailures(&b)
	if r.MachineStalled && r.Passed() {
		b.WriteString("this machine stalled during the run, so it could not judge the times; for those, use one with idle cores\n")
	}
	fmt.Fprintf(&b, "%s %s: %s, %s, %s; seed %d\n",
		strings.ToUpper(r.Verdict), r.Scenario, r.labelled(show.Count(len(r.Moves), "move")), show.Count(r.Endpoints, "endpoint"), show.Count(r.Routes, "route"), r.Seed)

	lines := strings.Split(b.String(), "\n")
	for i := range lines {
		lines[i] = strings.TrimRight(lines[i], " ")
	}
	return strings.Join(lines, "\n")
}

// labelled marks the figures of modelled hosts, so that no line passes for a measurement.
func (r *Report) labelled(figures string) string {
	if r.Modelled && figures != "" {
		return figures + " (modelled)"
	}
	return figures
}

func (s Step) figures() string {
	text := seconds(s.Seconds)
	if s.Estimate > 0 {
		text += ", estimated " + seconds(s.Estimate)
	}
	if s.VMs > 0 {
		text += fmt.Sprintf("; %d moves, %.3f for each VM", s.Moves, float64(s.Moves)/float64(s.VMs))
	}
	if s.WireRatio > 0 {
		text += fmt.Sprintf("; %.2f times the wire bound of %s; %s on the wire", s.WireRatio, seconds(s.WireBound), fleet.Bytes(s.WireBytes))
	}
	if s.StorageBytes > 0 {
		text += fmt.Sprintf("; %s from the storage", fleet.Bytes(s.StorageBytes))
	}
	if s.StorageP99 > 0 {
		text += fmt.Sprintf("; a tenant's reads there took %s at p99", s.StorageP99)
	}
	return text
}

func (r *Report) figures(promise Check) string {
	if r.Modelled && slices.Contains(needRealVMs, promise) {
		return ""
	}
	switch p := r.Packets; promise {
	case Convergence:
		return r.Convergence.String()
	case Loss:
		return fmt.Sprintf("%d of %d requests lost; %d duplicated, %d reordered, %d redirected", p.Lost, p.Sent, p.Duplicated, p.Reordered, p.Redirected)
	case Silence:
		return fmt.Sprintf("%s (a VM that stayed: %s); the longest wait for a reply was %s", r.Silence, r.ControlSilence, r.LongestWait)
	case Slowdown:
		return fmt.Sprintf("worst %.2f", r.Slowdown)
	}
	return ""
}

func (r *Report) writeExcuses(b *strings.Builder) {
	for i, e := range r.Excuses {
		if i == tableLines {
			fmt.Fprintf(b, "excused: %d more, in the JSON report\n", len(r.Excuses)-i)
			break
		}
		vms, recovery := e.VMs[0], "the promise was not kept again"
		if len(e.VMs) > 1 {
			vms = show.Count(len(e.VMs), "VM")
		}
		if e.Recovery != nil {
			recovery = fmt.Sprintf("recovered %s after the fault ended", e.Recovery)
		} else if !e.FaultEnded {
			recovery = "the fault lasted to the end of the run"
		}
		fmt.Fprintf(b, "excused %s of %s: %s (%s, at %.3fs); %s\n", e.Promise, vms, e.Because, e.Fault, e.At, recovery)
	}
}

func (r *Report) writeFailures(b *strings.Builder) {
	shown := map[Check]int{}
	for _, f := range r.Failures {
		shown[f.Check]++
		word := "FAIL"
		if f.Waived {
			word = "slow"
		}
		switch n := shown[f.Check]; {
		case n <= tableLines:
			fmt.Fprintf(b, "%s %s: %s; seed %d\n", word, f.Check, f.Text, r.Seed)
		case n == tableLines+1:
			fmt.Fprintf(b, "%s %s: and %d more\n", word, f.Check, r.failed[f.Check]-tableLines)
		}
	}
}

func seconds(s float64) string {
	if s < 1 {
		return millis(time.Duration(s * float64(time.Second)).Round(time.Millisecond)).String()
	}
	return fmt.Sprintf("%.1fs", s)
}
