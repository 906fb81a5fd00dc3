package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

func hostFenceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fence HOST|RACK",
		Short: "Cut a host's power through the fence agent, and check that it is off",
		Long: `Fence has the controller's fence agent switch a host off. Once the status is off and the
host is silent, it declares the host down and fenced. "ferry host evacuate" then boots the
host's VMs elsewhere. When the host is back, run "ferry host up".

Fence refuses a host whose agent or kernel answers, unless it is safe to power off. No VM
can come to the host while the fence agent runs.`,
		Args: cobra.ExactArgs(1),
	}
	request := &ferryv1.FenceHostsRequest{}
	// --force cuts the power of a host that works. It is off because that ends the host's VMs. Turn it on for a host
	// that is compromised, or too sick to drain. See journal/fencing.md.
	cmd.Flags().BoolVar(&request.Force, "force", false, "cut the power although the host answers, which ends its VMs")
	// --manual fences a host whose switch cannot be reached. It is off because a false claim runs a VM twice. Turn it
	// on only once you have seen that the host has no power. See journal/fencing.md.
	cmd.Flags().BoolVar(&request.Manual, "manual", false, "you have cut the power yourself; your word stands if the fence agent cannot read the status")
	cmd.MarkFlagsMutuallyExclusive("force", "manual")
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		request.Place, request.Claim = args[0], os.Getenv(claimVariable)
		fenced, err := c.FenceHosts(ctx, request)
		if err != nil {
			return err
		}
		return c.print(listJSON(fenced.Hosts), func(w io.Writer) {
			for _, h := range fenced.Hosts {
				fmt.Fprintf(w, "fenced: %s is powered off\n", h.Name)
				if h.Vms > 0 {
					fmt.Fprintf(w, "  next: ferry host evacuate %s --fenced\n", h.Name)
				}
			}
		})
	})
}
