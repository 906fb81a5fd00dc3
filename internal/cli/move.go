package cli

import (
	"context"

	"github.com/spf13/cobra"
)

func init() { verbs = append(verbs, moveCommand) }

func moveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move VM|GROUP...",
		Short: "Move running VMs to another host, and wait for the outcome",
		Long: `Move takes VMs to another host while they run, and says where they are and how
long they were silent. A move commits, or leaves the VM running where it was.`,
		Example: `  ferry move db-0
  ferry move db-0 --to r1h0 --deadline 60s`,
		Args: cobra.MinimumNArgs(1),
	}
	order := orderFlags(cmd)
	placeFlag(cmd, &order.To, "to", "the `host` or rack to go to (default: Ferry chooses)")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		order.Move = args
		return c.run(ctx, order)
	})
}
