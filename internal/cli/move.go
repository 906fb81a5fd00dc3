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
long the VM was silent. If a move fails, the VM keeps running where it was.`,
		Example: `  ferry move db-0
  ferry move db-0 --to r1h0 --deadline 60s`,
		Args: cobra.MinimumNArgs(1),
	}
	order := orderFlags(cmd)
	placeFlag(cmd, &order.To, "to", "the `host` or rack to move the VMs to (default: Ferry chooses)")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		order.Move = args
		return c.run(ctx, order)
	})
}
