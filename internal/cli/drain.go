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
		Long: `Drain cordons a rack or host so that it takes no new VMs, live-migrates every VM off
it, and then says whether it is safe to power off.

Ferry plans the whole drain first. If the drain cannot meet its deadline, if the
other hosts have no room, or if a move would break a VM's policy, Ferry refuses the
drain and changes nothing. Pass --partial to move the other VMs anyway.

If you name several racks or hosts, they are drained in turn, each with the full
deadline. No VM is sent to one that is still to be drained, and the first failure
stops the rest. A dry run plans each as if the earlier ones had not been drained.

The controller runs the drain, so interrupting this command does not stop it. Use
"ferry attach" to watch it again, and "ferry cancel" to stop it.

WARNING: Exit code 0 means that the VMs have moved, and not that the power may be
cut. A script must run "ferry host check" before it cuts the power.`,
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
