package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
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
sent to one that is yet to come, and the first that fails stops the rest.

The drain belongs to the controller: interrupting this command does not stop it.
Exit code 0 means drained. Before cutting the power, a script should ask
"ferry host check".`,
		Example: `  ferry drain r0 --dry-run
  ferry drain r0 --deadline 15m && ferry host check r0`,
		Args: cobra.MinimumNArgs(1),
	}
	order := orderFlags(cmd)
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		orders := inTurn(order, args)
		if len(orders) > 1 && !order.DryRun {
			if err := c.submitAll(ctx, orders); err != nil {
				return err
			}
		}
		for _, order := range orders {
			if err := c.run(ctx, order); err != nil {
				return err
			}
		}
		return nil
	})
}

// inTurn makes an order like first for each target, to follow the one before.
func inTurn(first *ferryv1.Order, targets []string) []*ferryv1.Order {
	first.Id = cmp.Or(first.Id, client.NewJobID())
	orders := make([]*ferryv1.Order, len(targets))
	for i, target := range targets {
		orders[i] = proto.CloneOf(first)
		if orders[i].Drain = target; i > 0 && !first.DryRun {
			orders[i].Id, orders[i].After = fmt.Sprintf("%s-%d", first.Id, i+1), orders[i-1].Id
		}
	}
	return orders
}

// submitAll hands the controller every order now, so that closing the terminal
// stops none of them. A mistyped name must not leave the others started.
func (c *console) submitAll(ctx context.Context, orders []*ferryv1.Order) error {
	for _, order := range orders {
		if _, err := c.ListHosts(ctx, &ferryv1.ListHostsRequest{At: order.Drain}); err != nil {
			return err
		}
	}
	for _, order := range orders {
		if _, err := c.SubmitJob(ctx, &ferryv1.SubmitJobRequest{Order: order}); err != nil {
			return err
		}
	}
	return nil
}
