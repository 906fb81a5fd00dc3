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
)

func init() { verbs = append(verbs, initCommand) }

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init DIR",
		Short: "Make a new cluster's certificates and first configuration",
		Long: `Init writes a directory for each machine of the control plane, to be copied to
/etc/ferry there, and one for you. The parts may share machines. Hosts are added
afterwards, with ferry token and ferry join.`,
		Example: "  ferry init cluster --store 10.0.0.1,10.0.0.2,10.0.0.3 --controllers 10.0.0.1,10.0.0.2 --reflectors 10.0.0.2,10.0.0.3",
		Args:    cobra.ExactArgs(1),
	}
	var cluster install.Cluster
	cmd.Flags().Var((*daemon.Addrs)(&cluster.Store), "store", "where the store's 1, 3 or 5 members will run")
	cmd.Flags().Var((*daemon.Addrs)(&cluster.Controllers), "controllers", "where the controllers will run")
	cmd.Flags().Var((*daemon.Addrs)(&cluster.Reflectors), "reflectors", "where the reflectors will run, pair by pair")
	for _, name := range []string{"store", "controllers", "reflectors"} {
		cmd.MarkFlagRequired(name)
	}
	operator := cmd.Flags().String("operator", "admin", "your `name`, as the history will give it")
	return asLocal(cmd, func(_ *cobra.Command, c *console, args []string) error {
		dir := args[0]
		machines, err := cluster.Init(dir, *operator)
		if err != nil {
			return badInput(err)
		}
		return c.print(machines, func(w io.Writer) {
			for _, addr := range slices.SortedFunc(maps.Keys(machines), netip.Addr.Compare) {
				fmt.Fprintf(w, "copy %s to %s on %s, and there run\n  systemctl enable --now %s\n",
					filepath.Join(dir, addr.String()), install.ConfigDir, addr, install.Units(install.ConfigDir, machines[addr]...))
			}
			fmt.Fprintf(w, "copy %s to ~/.config/ferry, and add hosts with `ferry token`\n", filepath.Join(dir, install.OperatorDir))
			fmt.Fprintf(w, "%s holds the keys to the cluster: lock it away afterwards\n", dir)
		})
	})
}
