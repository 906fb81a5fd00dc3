package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
)

func init() { verbs = append(verbs, networkCommand) }

func networkCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "network", Short: "Create, list and delete tenants' networks"}
	cmd.AddCommand(networkCreateCommand(), networkListCommand(), networkDeleteCommand())
	return cmd
}

func networkCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create TENANT --subnet CIDR",
		Short: "Give a tenant its own subnets, gateway, DNS servers and MTU",
		Long: `Create gives a tenant that has no VMs yet a network of its own. Its VMs then get their
addresses from these subnets, and learn all the settings by DHCP and router advertisements.
Different tenants' subnets may overlap. A tenant without a network uses ` + fleet.TenantPrefix.String() + `.

Ferry does not route: the gateway is a VM that you create with the gateway's address.
Repeating the command is safe. A network cannot be changed.`,
		Example: `  ferry network create acme --subnet 10.1.0.0/24
  ferry network create shop --subnet 10.1.0.0/16 --subnet6 fd00:1::/64 --dns 10.1.0.53 --mtu 8950`,
		Args: cobra.ExactArgs(1),
	}
	request := &ferryv1.CreateNetworkRequest{}
	flags := cmd.Flags()
	flags.StringVar(&request.Subnet, "subnet", "", "the IPv4 subnet, as a `CIDR` such as 10.1.0.0/24")
	flags.StringVar(&request.Subnet6, "subnet6", "", "the IPv6 subnet, as a `CIDR` such as fd00:1::/64 (default: no IPv6)")
	flags.StringVar(&request.Gateway, "gateway", "", "the `address` of guests' default route (default: the subnet's first)")
	flags.StringVar(&request.Gateway6, "gateway6", "", "the `address` of guests' default IPv6 route (default: the IPv6 subnet's first)")
	flags.StringSliceVar(&request.Dns, "dns", nil, "the `addresses` of DNS servers, of either family")
	flags.Int32Var(&request.Mtu, "mtu", fleet.DefaultMTU, fmt.Sprintf("guests' MTU, up to %d `bytes`; the hosts' network needs 50 more", fleet.MaxMTU))
	_ = cmd.MarkFlagRequired("subnet") // the flag exists
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, args []string) error {
		request.Name = args[0]
		created, err := c.CreateNetwork(ctx, request)
		if err != nil {
			return err
		}
		return c.print(apiJSON{created.Network}, func(w io.Writer) { show.Networks(w, []*ferryv1.Network{created.Network}) })
	})
}

func networkListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the tenants that have networks of their own", Args: cobra.NoArgs}
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, _ []string) error {
		list, err := c.ListNetworks(ctx, &ferryv1.ListNetworksRequest{})
		if err != nil {
			return err
		}
		return c.print(listJSON(list.Networks), func(w io.Writer) { show.Networks(w, list.Networks) })
	})
}

func networkDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete TENANT",
		Short: "Delete a tenant's network, once it has no VMs",
		Long:  "Delete is refused while any VM is on the network, even a stopped one. A network that is already gone is no error.",
		Args:  cobra.ExactArgs(1),
	}
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, args []string) error {
		deleted, err := c.DeleteNetwork(ctx, &ferryv1.DeleteNetworkRequest{Name: args[0]})
		if err != nil {
			return err
		}
		return c.print(apiJSON{deleted}, func(w io.Writer) {
			if deleted.Existed {
				fmt.Fprintf(w, "deleted: the network of %s\n", args[0])
			} else {
				fmt.Fprintf(w, "tenant %s has no network of its own; nothing was changed\n", args[0])
			}
		})
	})
}
