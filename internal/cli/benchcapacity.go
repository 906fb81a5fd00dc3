package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/capacity"
	"github.com/tallowmere/ferry/internal/move/compress"
)

func init() { benchmarks = append(benchmarks, capacityCommand) }

func capacityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "capacity",
		Short: "Ask the planner which VM sizes and uplinks let a rack drain in 20 minutes",
		Args:  cobra.NoArgs,
	}
	// For why --json is off, and when to use it, see the same flag in operator.go.
	asJSON := cmd.Flags().Bool("json", false, "print the result as JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var all [][]capacity.Drain
		for _, columns := range capacityTables() {
			rows, err := planCapacity(cmd.Context(), columns)
			if err != nil {
				return err
			}
			if all = append(all, rows...); !*asJSON {
				printCapacity(cmd.OutOrStdout(), columns, rows)
			}
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(all)
		}
		return nil
	}
	return cmd
}

// A capacityColumn is one column of a table in docs/capacity.md.
type capacityColumn struct {
	heading string
	rack    capacity.Rack // of any mean size
}

func capacityTables() [][]capacityColumn {
	const copyAge = 30 * time.Minute
	var unprepared, scheduled []capacityColumn
	for _, uplink := range []fleet.Rate{40 * fleet.Gbit, 100 * fleet.Gbit, 200 * fleet.Gbit, 400 * fleet.Gbit} {
		heading, rack := uplink.Bits()+" uplink", capacity.Rack{Uplink: uplink, Cores: compress.DefaultCores}
		unprepared = append(unprepared, capacityColumn{heading, rack})
		rack.CopyAge = copyAge
		rack.Scheduled = true
		scheduled = append(scheduled, capacityColumn{heading, rack})
	}
	varied := func(heading string, change func(*capacity.Rack)) capacityColumn {
		rack := scheduled[1].rack
		change(&rack)
		return capacityColumn{heading, rack}
	}
	read := func(name string, onDisk float64, storage fleet.Rate) capacityColumn {
		rack := unprepared[1].rack
		rack.OnDisk, rack.Storage = onDisk, storage
		return capacityColumn{name + ", " + storage.Bits(), rack}
	}
	return [][]capacityColumn{unprepared, {
		read("this mix", 0, 50*fleet.Gbit), read("this mix", 0, 100*fleet.Gbit), read("this mix", 0, 200*fleet.Gbit),
		read("60% on disk", 0.6, 100*fleet.Gbit), read("60% on disk", 0.6, 200*fleet.Gbit), read("60% on disk", 0.6, 400*fleet.Gbit),
	}, scheduled, {
		varied("no sweep", func(r *capacity.Rack) { r.Scheduled = false }),
		varied("copies a day old", func(r *capacity.Rack) { r.CopyAge = 24 * time.Hour }),
		varied("one core a host", func(r *capacity.Rack) { r.Cores = 1 }),
		varied("one core, no AVX-512", func(r *capacity.Rack) { r.Cores, r.Scalar = 1, true }),
		varied("nothing compresses", func(r *capacity.Rack) { r.Cores = 0 }),
		varied("every VM churns", func(r *capacity.Rack) { r.Only = capacity.ChurningGuest }),
	}}
}

// planCapacity fills in a table, with a row for each mean size of VM.
func planCapacity(ctx context.Context, columns []capacityColumn) (rows [][]capacity.Drain, err error) {
	for _, mean := range []fleet.Bytes{8e9, 16e9, 32e9, 64e9} {
		var row []capacity.Drain
		for _, column := range columns {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			column.rack.MeanSize = mean
			row = append(row, capacity.Plan(column.rack))
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// printCapacity writes a table of docs/capacity.md.
func printCapacity(w io.Writer, columns []capacityColumn, rows [][]capacity.Drain) {
	fmt.Fprint(w, "| mean size |")
	for _, column := range columns {
		fmt.Fprintf(w, " %s |", column.heading)
	}
	fmt.Fprintf(w, "\n|%s\n", strings.Repeat(" --- |", len(columns)+1))
	var slowest time.Duration
	for _, row := range rows {
		fmt.Fprintf(w, "| %d GB |", row[0].MeanSize/1e9)
		for _, d := range row {
			format := " **%.1f** (%.1f) |"
			if d.Estimate > capacity.Deadline || d.Blockers > 0 {
				format = " refused: %.1f (%.1f) |"
			}
			fmt.Fprintf(w, format, d.Estimate.Minutes(), cmp.Or(d.Preparation, d.WireBound).Minutes())
			slowest = max(slowest, d.Planning)
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "\nThe slowest of these plans took %v to make.\n\n", slowest.Round(time.Millisecond))
}
