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
		Short: "Put a rack or host back in service, and if asked bring its VMs home",
		Long: `Undrain takes back both the cordon and any declaration that the hosts are down.

With --return, each VM that draining took away then moves back to the host that
it came from. That is a job like any other, which the remaining flags shape. If
it is refused, the hosts stay in service.`,
		Example: "  ferry undrain r0 --return --bandwidth 20Gbit",
		Args:    cobra.ExactArgs(1),
	}
	bringHome := cmd.Flags().Bool("return", false, "bring back the VMs that were drained from it")
	order := orderFlags(cmd)
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		marks := &ferryv1.MarkHostsRequest{Targets: args, Cordoned: new(false), Down: new(false)}
		switch {
		case !*bringHome && order.DryRun:
			return badInput(errors.New("--dry-run plans a --return; without that, undrain moves nothing"))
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
