package qemubench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// A Result is what the client saw of one trial, from the request until a second
// after the last guest had moved or the moves were given up.
type Result struct {
	Case      string    `json:"case"`
	Contender string    `json:"contender"`
	Guests    int       `json:"guests"`
	Moved     int       `json:"moved"`
	Seconds   float64   `json:"seconds"`
	Silences  []float64 `json:"silence_ms"` // each guest's longest
	Lost      int       `json:"lost"`       // requests
	Slowdown  float64   `json:"slowdown"`   // of any guest in any one second

	// CPUPerGiB is the seconds that both hosts spent for each GiB that was sent. It is not measured for domains.
	CPUPerGiB float64 `json:"cpu_per_gib,omitzero"`

	// WireBytes is what the links carried. It is measured only for Ferry.
	WireBytes fleet.Bytes `json:"wire_bytes,omitzero"`

	Libvirt bool `json:"libvirt,omitzero"` // the guests were its domains
	Rival   bool `json:"rival,omitzero"`   // the contender was not Ferry
}

// afterwards is how long a move's silence is looked for after its end.
const afterwards = time.Second

func measure(run *record.Run) Result {
	step := run.Steps[0]
	r := Result{Guests: len(run.Scenario.VMs()), Seconds: step.End.Sub(step.Start).Seconds()}
	for _, move := range step.Results {
		if move.Outcome == scenario.Committed {
			r.Moved++
		}
	}
	from, to := step.Start.UnixNano(), min(step.End.Add(afterwards).UnixNano(), run.Span.End.UnixNano())
	for _, client := range run.Clients {
		for i, vm := range client.VMs {
			if vm != run.Control {
				r.add(slices.DeleteFunc(slices.Clone(client.Requests), func(q record.Request) bool {
					return q.VM != uint32(i) || q.Sent < from || q.Sent > to
				}), from, to)
			}
		}
	}
	return r
}

// add takes in the requests to one guest.
func (r *Result) add(requests []record.Request, from, to int64) {
	asked := len(requests)
	replies := slices.DeleteFunc(requests, func(q record.Request) bool { return q.At == 0 })
	r.Lost += asked - len(replies)
	slices.SortFunc(replies, func(a, b record.Request) int { return cmp.Compare(a.At, b.At) })

	var silence int64
	heard, earlier := from, 0
	for _, reply := range replies {
		silence, heard = max(silence, reply.At-heard), reply.At
		for ; replies[earlier].At+int64(time.Second) <= reply.At; earlier++ {
			if first := replies[earlier]; reply.Due > first.Due {
				r.Slowdown = max(r.Slowdown, 1-float64(reply.Done-first.Done)/float64(reply.Due-first.Due))
			}
		}
	}
	r.Silences = append(r.Silences, float64(max(silence, to-heard))/float64(time.Millisecond))
}

// byContender returns the runs of each case and contender, in the order of their first.
func byContender(results []Result) (rows [][]Result) {
	for _, r := range results {
		i := slices.IndexFunc(rows, func(row []Result) bool { return row[0].Case == r.Case && row[0].Contender == r.Contender })
		if i < 0 {
			i, rows = len(rows), append(rows, nil)
		}
		rows[i] = append(rows[i], r)
	}
	return rows
}

func median(sorted []float64) float64 { return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2 }

// Table has a row for each case and contender, over all its runs.
func Table(results []Result) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "case\tcontender\tmoved\tseconds\tsilence ms: median\tworst\tlost\tslowdown\tCPU s/GiB")
	for _, row := range byContender(results) {
		var all Result
		var times, cpu []string
		for _, r := range row {
			all.Guests, all.Moved, all.Lost = all.Guests+r.Guests, all.Moved+r.Moved, all.Lost+r.Lost
			all.Silences, all.Slowdown = append(all.Silences, r.Silences...), max(all.Slowdown, r.Slowdown)
			times = append(times, fmt.Sprintf("%.1f", r.Seconds))
			if r.CPUPerGiB > 0 {
				cpu = append(cpu, fmt.Sprintf("%.2f", r.CPUPerGiB))
			}
		}
		slices.Sort(all.Silences)
		fmt.Fprintf(table, "%s\t%s\t%d/%d\t%s\t%.0f\t%.0f\t%d\t%.2f\t%s\n", row[0].Case, row[0].Contender, all.Moved, all.Guests,
			strings.Join(times, " "), median(all.Silences), slices.Max(all.Silences), all.Lost, all.Slowdown, strings.Join(cpu, " "))
	}
	table.Flush()
	return text.String()
}
