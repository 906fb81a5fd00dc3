package cli

import (
	"context"

	"github.com/spf13/cobra"
)

func init() { verbs = append(verbs, moveCommand) }

func moveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move VM|GROUP...",
		Short: "Live-migrate VMs to another host, and wait for the outcome",
		Long: `Move live-migrates VMs to another host. It then says where each VM runs, and for how
long the VM was silent. If a move is aborted, the VM stays where it was. If the hosts do
not answer, the outcome may be unknown, and "ferry history" has it once they do.

A VM that you move by hand has no home any more: "ferry undrain --return" leaves it alone.

--max-silence and --max-slowdown take the place of the VMs' own policies for this job
alone. They need a --reason, which "ferry explain" and "ferry events" keep on record.`,
		Example: `  ferry move db-0
  ferry move db-0 --to r1h0 --deadline 60s
  ferry move db-0 --max-silence 2s --reason "the tenant agreed, ticket 4711"`,
		Args: cobra.MinimumNArgs(1),
	}
	order := orderFlags(cmd)
	placeFlag(cmd, &order.To, "to", "the `host` or rack to move the VMs to (default: Ferry chooses)")
	order.excludeFlag(cmd)
	order.limitFlags("this move may cause, whatever the VM's policy says", "the VM may lose during this move, whatever its policy says")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		order.Move = args
		return c.run(ctx, order)
	})
}
