package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/guestbench"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
)

type localDisksRun struct {
	guestbench.DisksConfig
	JSON bool
}

func init() {
	benchmarks = append(benchmarks, benchLocalDisksCommand)
	sandboxed(guestbench.DisksVerb, func(cmd *cobra.Command, dir string, run localDisksRun) error {
		result, err := guestbench.CompareDisks(cmd.Context(), dir, run.DisksConfig)
		if err == nil && run.JSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
		} else if err == nil {
			_, err = fmt.Fprint(cmd.OutOrStdout(), result)
		}
		return err
	})
}

func benchLocalDisksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "local-disks",
		Short: "Compare Ferry with virsh migrate --copy-storage-all",
		Long: `Move a domain with its local disk, while a client has it flush a write every 2ms.
Each run moves it with Ferry: unprepared, back and forth after 1% of its data has
changed, and prepared. It then moves it with virsh migrate --live --tls
--copy-storage-all. A like domain on shared storage shows what the disk adds to a silence.

It takes root, and for each run about three minutes and twice the disk's size.`,
		Example: "  ferry bench local-disks --runs 1 --text",
		Args:    cobra.NoArgs,
	}
	var run localDisksRun
	run.Link, run.Age, run.Downtime = fleet.Gbit, time.Second, 20*time.Millisecond
	cmd.Flags().IntVar(&run.Runs, "runs", 3, "how many times each contender moves a domain")
	cmd.Flags().Var(rateValue(&run.Link), "link", "the rate of the link between the hosts")
	gibibytes := cmd.Flags().Int("gib", 4, "the size of the disk, half of which holds data")
	// --text shows what compression gains. It is off because random data are the harder case. See journal/local-disks-of-domains.md.
	cmd.Flags().BoolVar(&run.Text, "text", false, "fill the disk with text, and not with random bytes")
	// For why --json is off, and when to use it, see the same flag in operator.go.
	cmd.Flags().BoolVar(&run.JSON, "json", false, "print the result as JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if run.Size = fleet.Bytes(*gibibytes) * fleet.GiB; run.Runs < 1 || run.Runs > 100 || run.Link < fleet.Mbit || *gibibytes < 1 || *gibibytes > 1024 {
			return badInput(errors.New("give --runs from 1 to 100, a --link of 1Mbit or more, and --gib from 1 to 1024"))
		}
		if err := libvirtd.Check(); err != nil {
			return badInput(err)
		}
		return benchInSandbox(cmd, guestbench.DisksVerb, run)
	}
	return cmd
}
