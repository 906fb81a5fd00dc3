package cli

import (
	"encoding/json"
	"io"
	"net/netip"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/lab"
	"github.com/tallowmere/ferry/internal/lab/drive"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/lab/modelled"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/simhosts"
	"github.com/tallowmere/ferry/internal/lab/storage"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/lab/traffic"
)

// The lab's own processes are this binary too, under verbs that --help leaves out.

func init() {
	// The lab itself, within the namespaces that `ferry lab` has made.
	hidden(lab.InsideVerb, 1, func(cmd *cobra.Command, args []string) error {
		return labExit(lab.Inside(cmd.Context(), args[0]))
	})
	// A switch owns its namespace until standard input ends.
	hidden(topology.SwitchVerb, 1, func(cmd *cobra.Command, _ []string) error {
		_, err := io.Copy(io.Discard, cmd.InOrStdin())
		return err
	})
	hidden(traffic.Verb, 0, func(cmd *cobra.Command, _ []string) error {
		return traffic.Serve(cmd.InOrStdin(), cmd.OutOrStdout())
	})
	hidden(simhosts.Verb, 0, func(cmd *cobra.Command, _ []string) error {
		return simhosts.Serve(cmd.InOrStdin(), cmd.OutOrStdout())
	})
	// The argument names the rack, for whoever lists the processes.
	hidden(modelled.Verb, 1, func(*cobra.Command, []string) error { return modelled.Serve(os.Stdin, os.Stdout) })
	// The argument names the node.
	hidden(drive.Verb, 1, func(*cobra.Command, []string) error { return drive.Serve(os.Stdin, os.Stdout) })
	hidden(storage.Verb, 3, func(_ *cobra.Command, args []string) error {
		addr, err := netip.ParseAddr(args[2])
		if err != nil {
			return err
		}
		return storage.Serve(args[0], args[1], addr, os.Stdin, os.Stdout)
	})
	// The first process of a Linux guest.
	hidden(linux.Verb, 1, func(_ *cobra.Command, args []string) error { return linux.Init(args[0]) })
}

func hidden(verb string, args int, run func(*cobra.Command, []string) error) {
	verbs = append(verbs, func() *cobra.Command {
		return &cobra.Command{Use: verb, Hidden: true, Args: cobra.ExactArgs(args), RunE: run}
	})
}

// sandboxed adds the verb that is one run of a benchmark. It enters the sandbox
// that was made for dir, and reads what to do from standard input.
func sandboxed[T any](verb string, run func(cmd *cobra.Command, dir string, input T) error) {
	hidden(verb, 1, func(cmd *cobra.Command, args []string) error {
		if _, err := sandbox.Enter(args[0]); err != nil {
			return badInput(err)
		}
		var input T
		if err := json.NewDecoder(cmd.InOrStdin()).Decode(&input); err != nil {
			return err
		}
		return run(cmd, args[0], input)
	})
}
