package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func vmHoldCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hold [VM|GROUP...]",
		Short: "Keep VMs from being moved or restarted until a time, or list the holds",
		Long: `Once hold has exited 0, no drain, rollout, return or move pauses or restarts the VMs until the
hold ends. It cancels their moves that are under way. A job waits for a hold that ends in time
for its deadline, and is otherwise refused. The hold of a group or a tenant covers its later VMs too.

A hold does not stop "ferry vm stop", "ferry vm reboot", or the evacuation of a dead host.
With no name and no flag, hold lists the holds that have not ended.`,
		Example: `  ferry vm hold --tenant bank --until "2030-02-01 18:00" --reason "quarter end"
  ferry vm hold db --until 3h --reason "backup"
  ferry vm hold --lift db`,
	}
	request := &ferryv1.HoldVMsRequest{}
	cmd.Flags().StringVar(&request.Tenant, "tenant", "", "hold all the VMs of this tenant")
	until := cmd.Flags().String("until", "", "the `time` at which the hold ends, such as 18:00, \"2030-02-01 18:00\", 8h or 3d")
	cmd.Flags().StringVar(&request.Reason, "reason", "", "why, for whoever finds the VMs held")
	// --lift ends holds early. It is off because the command is for making them. Turn it on when held VMs must move
	// after all. See journal/tenants.md.
	cmd.Flags().BoolVar(&request.Lift, "lift", false, "end the holds of these VMs, groups or that tenant now, whoever has made them")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, names []string) error {
		if len(names) == 0 && request.Tenant == "" && *until == "" && request.Reason == "" && !request.Lift {
			return c.listVMHolds(ctx)
		}
		if request.Names = names; *until != "" {
			end, err := parseTimeOf("--until", *until, time.Now())
			if err != nil {
				return badInput(err)
			}
			request.Until = timestamppb.New(end)
		}
		changed, err := c.HoldVMs(ctx, request)
		if err != nil {
			return err
		}
		return c.print(listJSON(changed.Holds), func(w io.Writer) { show.HoldChange(w, changed, request.Lift) })
	})
}

func (c *console) listVMHolds(ctx context.Context) error {
	list, err := c.ListVMHolds(ctx, &ferryv1.ListVMHoldsRequest{})
	if err != nil {
		return err
	}
	return c.print(listJSON(list.Holds), func(w io.Writer) {
		if show.VMHolds(w, list.Holds); len(list.Holds) == 0 {
			fmt.Fprintln(w, "no VM is held")
		}
	})
}
