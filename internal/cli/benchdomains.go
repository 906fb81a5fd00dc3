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

type domainsRun struct {
	guestbench.DomainsConfig
	JSON bool
}

func init() {
	benchmarks = append(benchmarks, benchDomainsCommand)
	sandboxed(guestbench.DomainsVerb, func(cmd *cobra.Command, dir string, run domainsRun) error {
		var moves []guestbench.DomainMove
		err := guestbench.CompareDomains(cmd.Context(), dir, run.DomainsConfig, func(move guestbench.DomainMove) error {
			cmd.PrintErrf("%s: %.2fs\n", move.Contender, move.Took.Seconds())
			if moves = append(moves, move); run.JSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(move)
			}
			return nil
		})
		if err == nil && !run.JSON {
			_, err = fmt.Fprint(cmd.OutOrStdout(), guestbench.DomainsTable(moves))
		}
		return err
	})
}

func benchDomainsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "domains [GUEST]",
		Short: "Compare Ferry with virsh migrate, on a domain that runs real programs",
		Long: `Boot one of the guests of "ferry bench guests" as libvirt's domain: pg (the
default), jvm, quiet or redis. Each run moves it with Ferry, then with Ferry after a
preparation, and then with virsh migrate --live --tls --parallel and zstd. A client asks
the guest every 2ms. Report each move's time, its silence and the requests that it lost.

It takes root, 5GB of disk and about ten minutes, and 2 cores, 1GiB of memory and
2GB of disk more for each run.`,
		Example:   "  ferry bench domains jvm --runs 1",
		ValidArgs: guestbench.Roles(),
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
	}
	run := domainsRun{DomainsConfig: guestbench.DomainsConfig{Link: 2.5 * fleet.Gbit}}
	cmd.Flags().IntVar(&run.Runs, "runs", 3, "how many times each contender moves a domain")
	cmd.Flags().IntVar(&run.Scale, "scale", 1, "for pg: its memory in GiB, from 1 to 64; its database grows likewise")
	cmd.Flags().Var(rateValue(&run.Link), "link", "the rate of the link between the hosts")
	cmd.Flags().DurationVar(&run.Age, "age", 20*time.Second, "how long the guest works before each move, and how long a prepared copy waits")
	cmd.Flags().DurationVar(&run.Downtime, "downtime", 20*time.Millisecond, "what virsh migrate-setmaxdowntime is given; QEMU's own default is 300ms")
	// --uncompressed is off because Ferry compresses, and so must its rival. Turn it on for a link that is faster than
	// zstd, or a libvirt that lacks it. See journal/bugs/bug-1222-an-uncompressed-rival.md.
	cmd.Flags().BoolVar(&run.Uncompressed, "uncompressed", false, "give virsh no compression, although Ferry has it")
	// For why --json is off, and when to use it, see the same flag in operator.go.
	cmd.Flags().BoolVar(&run.JSON, "json", false, "print each move as a line of JSON")
	cmd.RunE = func(cmd *cobra.Command, chosen []string) error {
		run.Role = append(chosen, guestbench.Roles()...)[0]
		if run.Runs < 1 || run.Runs > 100 || run.Link < fleet.Mbit || run.Age < 0 || run.Downtime < time.Millisecond {
			return badInput(errors.New("give --runs from 1 to 100, a --link of 1Mbit or more, an --age of 0s or more, and a --downtime of 1ms or more"))
		}
		if run.Scale < 1 || run.Scale > 64 || run.Scale > 1 && run.Role != "pg" {
			return badInput(errors.New("give a --scale from 1 to 64, and only for pg"))
		}
		if err := libvirtd.Check(); err != nil {
			return badInput(err)
		}
		if err := libvirtd.CheckZstd(); err != nil && !run.Uncompressed {
			return badInput(fmt.Errorf("%w\n  try: a newer libvirt; or --uncompressed, which favours Ferry", err))
		}
		return benchWithGuests(cmd, guestbench.DomainsVerb, run)
	}
	return cmd
}
