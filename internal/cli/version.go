package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/daemon"
)

func init() { verbs = append(verbs, versionCommand) }

func versionCommand() *cobra.Command {
	return asLocal(&cobra.Command{
		Use:   "version",
		Short: "Print this binary's version, and its protocol version",
		Long: `Each release of Ferry works with the one before it. Versions whose protocols are further
apart refuse to talk to each other, and say so.`,
		Args: cobra.NoArgs,
	}, func(_ *cobra.Command, c *console, _ []string) error {
		return c.print(map[string]string{"version": daemon.Version(), "protocol": daemon.Protocol, "go": runtime.Version()}, func(w io.Writer) {
			fmt.Fprintf(w, "ferry %s, protocol %s, %s\n", daemon.Version(), daemon.Protocol, runtime.Version())
		})
	})
}
