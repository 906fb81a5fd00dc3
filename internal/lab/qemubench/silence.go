package qemubench

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file is the comparison of silences alone.

// SilenceCase is one guest, whose rivals are tuned for the shortest pause and for nothing else: they have no
// TLS, no compression, and the lowest downtime with which they still converge.
func SilenceCase(tiny bool, memory fleet.Bytes, cpus int, maxSilence time.Duration) Case {
	c := Case{Count: 1, Memory: memory, Rate: "20MB/s", Tiny: tiny, CPUs: cpus, MaxSilence: maxSilence}
	guest, downtime := "linux", 5
	if tiny {
		guest, downtime = "tiny", 1
	}
	c.Name = fmt.Sprintf("%s-%dmib-%dcpu", guest, memory/fleet.MiB, cpus)
	c.Rivals = []Tuning{{DowntimeLimit: downtime}, {DowntimeLimit: downtime, Multifd: true}}
	return c
}

// silencesOf is sorted. A guest that was refused, or did not arrive, has an endless one.
func silencesOf(runs []Result) (silences []float64) {
	for _, r := range runs {
		if r.Moved < r.Guests {
			silences = append(silences, math.Inf(1))
		} else {
			silences = append(silences, slices.Max(r.Silences))
		}
	}
	slices.Sort(silences)
	return silences
}

// SilenceTable has a row for each case and contender. It sets Ferry's median against that of the
// best rival that moved the same kind of guest.
func SilenceTable(results []Result) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "case\tcontender\tmoved\tsilence ms: median\tworst\tlost\tover the best rival")
	rows := byContender(results)
	for _, row := range rows {
		first, silences, best := row[0], silencesOf(row), math.Inf(1)
		for _, other := range rows {
			if other[0].Rival && other[0].Case == first.Case && other[0].Libvirt == first.Libvirt {
				best = min(best, median(silencesOf(other)))
			}
		}
		moved, lost, ratio := 0, 0, ""
		for _, r := range row {
			moved, lost = moved+r.Moved, lost+r.Lost
		}
		if !first.Rival && !math.IsInf(best, 1) {
			ratio = figure("%.2f", median(silences)/best)
		}
		fmt.Fprintf(table, "%s\t%s\t%d/%d\t%s\t%s\t%d\t%s\n", first.Case, first.Contender, moved, len(row),
			figure("%.1f", median(silences)), figure("%.1f", slices.Max(silences)), lost, ratio)
	}
	table.Flush()
	return text.String()
}

func figure(format string, value float64) string {
	if math.IsInf(value, 1) {
		return "miss"
	}
	return fmt.Sprintf(format, value)
}
