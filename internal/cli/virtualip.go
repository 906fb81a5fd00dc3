package cli

import (
	"context"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func vmVirtualIPCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "virtual-ip VM|GROUP...",
		Short: "Show or change the addresses that VMs may hold besides their own",
		Long: `A virtual IP is an address that several VMs of one tenant may hold in turn. The guests
decide which of them holds it, for instance with keepalived. Ferry lets those VMs, and
no others, send from the address and answer for it, and assigns it to no new VM.

The change takes effect while the VMs run. Exit code 0 means that their hosts obey it.`,
		Example: `  ferry vm virtual-ip lb --allow 10.1.0.100 --allow fd00:1::100
  ferry vm virtual-ip lb-0 --revoke 10.1.0.100`,
		Args: cobra.MinimumNArgs(1),
	}
	request := &ferryv1.SetVirtualIPsRequest{}
	cmd.Flags().StringSliceVar(&request.Allow, "allow", nil, "let the VMs hold this `address`; may be repeated")
	cmd.Flags().StringSliceVar(&request.Revoke, "revoke", nil, "stop the VMs from holding this `address`; may be repeated")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		request.Names = args
		if len(request.Allow)+len(request.Revoke) > 0 {
			changed, err := c.SetVirtualIPs(ctx, request)
			if err != nil {
				return err
			}
			return c.printVMs(changed.Vms, show.VirtualIPs)
		}
		list, err := c.ListVMs(ctx, &ferryv1.ListVMsRequest{Names: args})
		if err != nil {
			return err
		}
		return c.printVMs(list.Vms, show.VirtualIPs)
	})
}
