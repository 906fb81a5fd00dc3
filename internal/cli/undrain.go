package cli

import (
	"context"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

func init() { verbs = append(verbs, undrainCommand) }

func undrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "undrain RACK|HOST",
		Short: "Put a rack or host back in service after its maintenance",
		Long:  `Undrain takes back both the cordon and any declaration that the hosts are down.`,
		Args:  cobra.ExactArgs(1),
	}
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		return c.mark(ctx, &ferryv1.MarkHostsRequest{Targets: args, Cordoned: new(false), Down: new(false)}, "back in service")
	})
}
