package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/capacity"
)

func init() { benchmarks = append(benchmarks, capacityCommand) }

func capacityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "capacity",
		Short: "Ask the planner which VM sizes and uplinks let a rack drain in 20 minutes",
		Args:  cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print the result as JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var rows [][]capacity.Drain
		for _, mean := range []fleet.Bytes{4e9, 8e9, 12e9, 16e9, 24e9, 32e9, 44e9, 48e9, 64e9} {
			var row []capacity.Drain
			for _, uplink := range []fleet.Rate{40, 100, 133, 200, 400} {
				if err := cmd.Context().Err(); err != nil {
					return err
				}
				row = append(row, capacity.Plan(mean, uplink*fleet.Gbit))
			}
			rows = append(rows, row)
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(rows)
		}
		printCapacity(cmd.OutOrStdout(), rows)
		return nil
	}
	return cmd
}

// printCapacity writes the table of docs/capacity.md.
func printCapacity(w io.Writer, rows [][]capacity.Drain) {
	fmt.Fprint(w, "| mean size |")
	for _, d := range rows[0] {
		fmt.Fprintf(w, " %s uplink |", d.Uplink.Bits())
	}
	fmt.Fprintf(w, "\n|%s\n", strings.Repeat(" --- |", len(rows[0])+1))
	var slowest time.Duration
	for _, row := range rows {
		fmt.Fprintf(w, "| %d GB |", row[0].MeanSize/1e9)
		for _, d := range row {
			format := " **%.1f** (%.1f) |"
			if d.WireBound > capacity.Deadline {
				format = " impossible: %.1f (%.1f) |"
			} else if d.Estimate > capacity.Deadline || d.Blockers > 0 {
				format = " refused: %.1f (%.1f) |"
			}
			fmt.Fprintf(w, format, d.Estimate.Minutes(), d.WireBound.Minutes())
			slowest = max(slowest, d.Planning)
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "\nThe slowest of these plans took %v to make.\n", slowest.Round(time.Millisecond))
}
