package cli

import (
	"context"

	"github.com/spf13/cobra"
)

func init() { verbs = append(verbs, drainCommand) }

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain RACK|HOST",
		Short: "Move every VM off a rack or host, and say whether it is safe to power off",
		Long: `Drain cordons a rack or host, moves every VM off it, and then says whether it is
safe to power off. A drain that is known not to fit its deadline, the fleet's
room or a VM's policy is refused whole, with nothing changed.

The drain belongs to the controller: interrupting this command does not stop it.
Exit code 0 means drained. Before cutting the power, a script should ask
"ferry host check".`,
		Example: `  ferry drain r0 --dry-run
  ferry drain r0 --deadline 15m && ferry host check r0`,
		Args: cobra.ExactArgs(1),
	}
	order := orderFlags(cmd)
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		order.Drain = args[0]
		return c.run(ctx, order)
	})
}
