package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

func init() { verbs = append(verbs, undrainCommand) }

func undrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "undrain RACK|HOST",
		Short: "Put a rack or host back in service, and optionally bring its VMs back",
		Long: `Undrain lets a rack or host take VMs again. It removes the cordon, and undoes any
"ferry host down".

With --return, each VM that a drain took away then moves back to its old host. The
other flags apply to those moves. If the moves are refused, the hosts stay in service.`,
		Example: "  ferry undrain r0 --return --bandwidth 20Gbit",
		Args:    cobra.ExactArgs(1),
	}
	bringHome := cmd.Flags().Bool("return", false, "move the drained VMs back to their old hosts")
	order := orderFlags(cmd)
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		marks := &ferryv1.MarkHostsRequest{Targets: args, Cordoned: new(false), Down: new(false)}
		switch {
		case !*bringHome && order.DryRun:
			return badInput(errors.New("--dry-run needs --return, because undrain moves no VMs without it"))
		case !*bringHome:
			return c.mark(ctx, marks, "back in service")
		case !order.DryRun:
			aside := console{Client: c.Client, out: c.status}
			if err := aside.mark(ctx, marks, "back in service"); err != nil {
				return err
			}
		}
		order.ReturnTo = args[0]
		return c.run(ctx, order)
	})
}
