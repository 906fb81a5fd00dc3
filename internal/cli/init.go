package cli

import (
	"fmt"
	"io"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/install"
	"github.com/tallowmere/ferry/internal/pki"
)

func init() { verbs = append(verbs, initCommand) }

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init DIR",
		Short: "Create a new cluster's certificates and configuration",
		Long: `Init creates DIR, with a directory for each machine of the control plane and one for
you, and says where to copy each. The store, the controllers and the reflectors may
share machines. Add hosts afterwards, with "ferry token" and "ferry join".

Give a production store five members, so that one can restart while another is out for
repair. With three, that stops every move until an operator steps in.

If every control machine has been lost for good, run init with the old addresses and with
--authority, naming a copy from after the latest rotation. Copy the directories, run
"ferry store restore" on one member, and start the daemons. Hosts and people keep their
certificates, and the daemons get new names.

WARNING: DIR holds every key of the cluster. Lock it away or delete it afterwards.`,
		Example: "  ferry init cluster --store 10.0.0.1,10.0.0.2,10.0.0.3,10.0.0.4,10.0.0.5 --controllers 10.0.0.1,10.0.0.2 --reflectors 10.0.0.2,10.0.0.3",
		Args:    cobra.ExactArgs(1),
	}
	var cluster install.Cluster
	cmd.Flags().Var((*daemon.Addrs)(&cluster.Store), "store", "the addresses of the store's 1, 3 or 5 members")
	cmd.Flags().Var((*daemon.Addrs)(&cluster.Controllers), "controllers", "the addresses of the controllers")
	cmd.Flags().Var((*daemon.Addrs)(&cluster.Reflectors), "reflectors", "the addresses of the route reflectors; each two in turn form a pair")
	for _, name := range []string{"store", "controllers", "reflectors"} {
		cmd.MarkFlagRequired(name)
	}
	operator := cmd.Flags().String("operator", "admin", "your `name`, which the history shows beside your jobs")
	kept := cmd.Flags().String("authority", "", "replace a cluster's lost control machines, given this `copy` of /etc/ferry/controller")
	write := func(dir string) (map[netip.Addr][]pki.Role, error) {
		if cmd.Flags().Changed("authority") {
			return cluster.Rebuild(dir, *operator, *kept)
		}
		return cluster.Init(dir, *operator)
	}
	return asLocal(cmd, func(_ *cobra.Command, c *console, args []string) error {
		dir := args[0]
		machines, err := write(dir)
		if err != nil {
			return badInput(err)
		}
		return c.print(machines, func(w io.Writer) {
			if *kept != "" {
				fmt.Fprintln(w, "before you start the daemons below, run `ferry store restore` on one member")
			}
			for _, addr := range slices.SortedFunc(maps.Keys(machines), netip.Addr.Compare) {
				fmt.Fprintf(w, "copy %s to %s on %s, and there run\n  systemctl enable --now %s\n",
					filepath.Join(dir, addr.String()), install.ConfigDir, addr, install.Units(machines[addr]...))
			}
			fmt.Fprintf(w, "copy %s to ~/.config/ferry, and add hosts with `ferry token`\n", filepath.Join(dir, install.OperatorDir))
			if len(cluster.Store) < 5 {
				fmt.Fprintln(w, "for production, give --store five members, so that one can restart while another is out for repair")
			}
			fmt.Fprintf(w, "WARNING: %s holds every key of the cluster. Lock it away or delete it afterwards.\n", dir)
		})
	})
}
