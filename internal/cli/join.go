package cli

import (
	"fmt"
	"io"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/agent"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/install"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll"
)

func init() { verbs = append(verbs, joinCommand) }

func joinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join TOKEN",
		Short: "Add this machine to a cluster, with a token from an operator",
		Long: `Join creates a private key on this machine, has a controller sign a certificate for
it, and writes the configuration for the token's role. Give - as the token to read it
from standard input.

To replace an expired or revoked certificate, join again with a token from
"ferry token --role ROLE --name NAME". The machine keeps every setting that you do
not pass again. A reinstalled host gets its rack, memory and link rates back from
the cluster. Before you give a host more memory, another rack or another uplink,
cordon it: the store accepts those changes only from a cordoned host.`,
		Example: `  ferry join "$TOKEN" --rack r0 --memory 480GiB --link 10Gbit`,
		Args:    cobra.ExactArgs(1),
	}
	var node install.Node
	flags := cmd.Flags()
	flags.StringVar(&node.Name, "name", "", "the `name` to join under (default: the name in the token, or else the current name or the hostname)")
	flags.TextVar(&node.Addr, "addr", netip.Addr{}, "the daemon's IPv4 `address` (default: the current one, or else the one that routes to the controllers)")
	flags.StringVar(&node.Rack, "rack", "", "the `name` of the machine's rack")
	flags.StringVar(&node.Memory, "memory", "", "the `size` of the host's memory that VMs may use")
	flags.StringVar(&node.Link, "link", "", "the `rate` of the host's link (default 10Gbit)")
	flags.StringSliceVar((*[]string)(&node.GuestDirs), "guest-dirs", nil, "the only `directories` from which the host opens guests' files (default /var/lib/ferry/guests)")
	flags.StringVar(&node.MoveAddr, "move-addr", "", "the host's IPv4 `address` on a network that carries only the memory and disks of moves")
	flags.StringVar(&node.MoveLink, "move-link", "", "the `rate` of the host's link to that network")
	flags.StringVar(&node.Uplink, "uplink", "", "the `rate` of the rack's uplink, if that can be the bottleneck")
	flags.StringVar(&node.Pod, "pod", "", "the `name` of the pod that the host's rack belongs to")
	flags.StringVar(&node.PodUplink, "pod-uplink", "", "the `rate` between the pod and all other racks, if that can be the bottleneck")
	adoptAll := flags.Bool("adopt-all", false, "adopt each libvirt domain that starts on the host, and release each that is deleted")
	flags.StringVar((*string)(&node.TenantFrom), "tenant-from", "", "with --adopt-all: the `element` of a domain's metadata that names its tenant (default nova:project)")
	flags.DurationVar(&node.AdoptMaxSilence, "adopt-max-silence", 0, "with --adopt-all: the max_silence that each domain gets")
	dir := flags.String("dir", "", "the `directory` to write into (default: /etc/ferry, or for a person ~/.config/ferry)")
	return asLocal(cmd, func(cmd *cobra.Command, c *console, args []string) error {
		if args[0] == "-" {
			if _, err := fmt.Fscan(cmd.InOrStdin(), &args[0]); err != nil {
				return badInput(fmt.Errorf("read the token from standard input: %w", err))
			}
		}
		token, err := enroll.ParseToken(args[0])
		if err != nil {
			return badInput(err)
		}
		if flags.Changed("adopt-all") {
			node.AdoptAll = adoptAll
		}
		if err := (agent.AdoptAll{MaxSilence: node.AdoptMaxSilence}).Check(); err != nil {
			return badInput(err)
		}
		join, err := install.PrepareJoin(token, node, *dir)
		if err != nil {
			return badInput(err)
		}
		announceCluster(cmd, fmt.Sprintf("controllers %s, named in the token", daemon.Addrs(token.Controllers)))
		if err := join.Send(cmd.Context()); err != nil {
			return err
		}
		return c.print(map[string]any{"role": join.Role, "name": join.Name, "config": join.ConfigFile()}, func(w io.Writer) { showJoin(w, join) })
	})
}

func showJoin(w io.Writer, join install.Join) {
	joined, next := "joined", "ferry host list"
	if join.Again {
		joined, next = "joined again", "systemctl restart "+install.Units(join.Role)
	} else if join.IsDaemon() {
		next = "systemctl enable --now " + install.Units(join.Role)
	}
	fmt.Fprintf(w, "%s as %s %s; its settings are in %s\n  next: %s\n", joined, join.Role, join.Name, join.ConfigFile(), next)
	if join.IsDaemon() && join.Dir != install.ConfigDir {
		fmt.Fprintf(w, "  The packaged unit reads %s. Change its paths first, with `systemctl edit --full %s`.\n", install.ConfigDir, install.Units(join.Role))
	}
	if join.OldAddr.IsValid() && join.Role == pki.Host {
		fmt.Fprintf(w, "  WARNING: the routes to this host's VMs still lead to %s. After the restart, run `ferry host readdress %s --addr %s`. Until then the host counts as unreachable.\n", join.OldAddr, join.Name, join.Node.Addr)
	}
}
