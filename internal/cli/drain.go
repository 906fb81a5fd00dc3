package cli

import (
	"context"

	"github.com/spf13/cobra"
)

func init() { verbs = append(verbs, drainCommand) }

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain RACK|HOST...",
		Short: "Move every VM off a rack or host, and say whether it is safe to power off",
		Long: `Drain cordons a rack or host, moves every VM off it, and then says whether it is
safe to power off. A drain that is known not to fit its deadline, the fleet's
room or a VM's policy is refused whole, with nothing changed.

Several are drained one after another, each with the whole deadline. No VM is
sent to one that is yet to come, and the first that fails stops the rest. A
dry run plans each as if those before it had not been drained.

The drain belongs to the controller: interrupting this command does not stop it.
Exit code 0 means drained. Before cutting the power, a script should ask
"ferry host check".`,
		Example: `  ferry drain r0 --dry-run
  ferry drain r0 --deadline 15m && ferry host check r0`,
		Args: cobra.MinimumNArgs(1),
	}
	order := orderFlags(cmd)
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		order.Drain, order.Then = args[0], args[1:]
		return c.run(ctx, order)
	})
}
