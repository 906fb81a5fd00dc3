package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/guestbench"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
)

type bytesRun struct {
	guestbench.BytesConfig
	JSON bool
}

func init() {
	benchmarks = append(benchmarks, benchBytesCommand)
	sandboxed(guestbench.BytesVerb, func(cmd *cobra.Command, dir string, run bytesRun) error {
		var costs []guestbench.Cost
		err := guestbench.CompareBytes(cmd.Context(), dir, run.BytesConfig, func(cost guestbench.Cost) error {
			cmd.PrintErrf("%s by %s: %.2fs, %v\n", cost.Guest, cost.Contender, cost.Took.Seconds(), cost.Wire)
			if costs = append(costs, cost); run.JSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(cost)
			}
			return nil
		})
		if err == nil && !run.JSON {
			_, err = fmt.Fprint(cmd.OutOrStdout(), guestbench.BytesTable(costs))
		}
		return err
	})
}

func benchBytesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bytes [GUEST...]",
		Short: "Measure what reading guests' cached blocks from their disks saves, beside virsh migrate",
		Long: `Boot the guests of "ferry bench guests" as libvirt's domains: pg, jvm, quiet and redis, unless
some are named. Move each with Ferry, then with Ferry and a storage that spares nothing, and then
with virsh migrate --live --tls --parallel and zstd. The storage's cache is emptied before each move.
Report the bytes on the wire and from the storage, the time, and both hosts' CPU time.

It takes root, 6GB of disk, 6GiB of memory, 8 cores and about ten minutes more than --age.`,
		Example:   "  ferry bench bytes pg --age 1m",
		ValidArgs: guestbench.Roles(),
		Args:      cobra.OnlyValidArgs,
	}
	run := bytesRun{BytesConfig: guestbench.BytesConfig{Link: 625 * fleet.Mbit}}
	cmd.Flags().Var(rateValue(&run.Link), "link", "the rate of the hosts' links for moves")
	cmd.Flags().DurationVar(&run.Age, "age", 10*time.Minute, "how long the guests work before the first move")
	// For why --json is off, and when to use it, see the same flag in operator.go.
	cmd.Flags().BoolVar(&run.JSON, "json", false, "print each move as a line of JSON")
	cmd.RunE = func(cmd *cobra.Command, chosen []string) error {
		run.Roles = slices.DeleteFunc(guestbench.Roles(), func(role string) bool { return len(chosen) > 0 && !slices.Contains(chosen, role) })
		if run.Link < fleet.Mbit || run.Age < 0 {
			return badInput(errors.New("give a --link of 1Mbit or more, and an --age of 0s or more"))
		}
		if err := cmp.Or(libvirtd.Check(), libvirtd.CheckZstd()); err != nil {
			return badInput(err)
		}
		return benchWithGuests(cmd, guestbench.BytesVerb, run)
	}
	return cmd
}
