package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/install"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll"
)

func init() { verbs = append(verbs, joinCommand) }

func joinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join TOKEN",
		Short: "Add this machine to a cluster, with a token from an operator",
		Long: `Join makes a key, has a controller certify it, and writes the configuration for
the token's role: for a daemon with its systemd unit, and for a person so that
the other commands need no flags. Give - to read the token from standard input.`,
		Example: `  ferry join "$TOKEN" --rack r0 --memory 480GiB --link 10Gbit`,
		Args:    cobra.ExactArgs(1),
	}
	var node install.Node
	flags := cmd.Flags()
	flags.StringVar(&node.Name, "name", "", "the `name` to join under (default: the token's, or else the machine's)")
	flags.TextVar(&node.Addr, "addr", netip.Addr{}, "the daemon's IPv4 `address` (default: the one that faces the controllers)")
	flags.StringVar(&node.Rack, "rack", "", "the `name` of the host's rack")
	flags.StringVar(&node.Memory, "memory", "", "the `size` of the memory that VMs may take")
	flags.StringVar(&node.Link, "link", "", "the `rate` of the host's link (default 10Gbit)")
	flags.StringVar(&node.Uplink, "uplink", "", "the `rate` of the rack's uplink, if that can be the bottleneck")
	dir := flags.String("dir", "", "the `directory` to write into (default: /etc/ferry, or for a person ~/.config/ferry)")
	return asLocal(cmd, func(cmd *cobra.Command, c *console, args []string) error {
		if args[0] == "-" {
			fmt.Fscan(cmd.InOrStdin(), &args[0])
		}
		token, err := enroll.ParseToken(args[0])
		if err == nil {
			err = completeNode(&node, token)
		}
		if err == nil {
			*dir, err = makeHome(*dir, token.Role)
		}
		if err != nil {
			return badInput(err)
		}
		return c.join(cmd.Context(), token, node, *dir)
	})
}

// completeNode fills in the node's defaults, and finds its mistakes while the token
// is still unspent.
func completeNode(node *install.Node, token enroll.Token) error {
	hostname, _ := os.Hostname()
	node.Role, node.Name = token.Role, cmp.Or(node.Name, token.Name, hostname)
	if !node.Addr.IsValid() {
		// Connecting a UDP socket sends nothing, and picks the route.
		conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(token.Controllers[0], fleet.EnrollPort)))
		if err != nil {
			return fmt.Errorf("%w (this machine needs a route to the controllers)", err)
		}
		defer conn.Close()
		node.Addr = conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr()
	}
	switch {
	case node.Role != pki.Host && node.Rack+node.Memory+node.Link+node.Uplink != "":
		return fmt.Errorf("the token is for a %s, and only a host has a rack, memory and links", node.Role)
	case node.Role == pki.Host && (node.Memory == "") != (node.Rack == ""):
		return errors.New("a host that takes VMs needs both --rack and --memory; one that only connects to tenants needs neither")
	}
	_, memory := fleet.ParseBytes(cmp.Or(node.Memory, "0"))
	_, link := fleet.ParseRate(cmp.Or(node.Link, "0"))
	_, uplink := fleet.ParseRate(cmp.Or(node.Uplink, "0"))
	return errors.Join(memory, link, uplink)
}

func makeHome(dir string, role pki.Role) (string, error) {
	if dir == "" && slices.Contains(install.Daemons, role) {
		dir = install.ConfigDir
	} else if dir == "" {
		config, err := os.UserConfigDir()
		if err != nil {
			return "", fmt.Errorf("%w; name a directory with --dir", err)
		}
		dir = filepath.Join(config, "ferry")
	}
	if err := os.MkdirAll(install.CertsDir(dir, role), 0o700); err != nil {
		return "", fmt.Errorf("%w; use sudo, or name another directory with --dir", err)
	}
	return filepath.Abs(dir)
}

func (c *console) join(ctx context.Context, token enroll.Token, node install.Node, dir string) (err error) {
	cluster := install.Cluster{Controllers: token.Controllers}
	cluster.Store, cluster.Reflectors, err = enroll.Join(ctx, token, node.Name, node.Addr, install.CertsDir(dir, node.Role))
	if err != nil {
		return err
	}
	config, next := filepath.Join(dir, client.ConfigFile), "ferry host list"
	if slices.Contains(install.Daemons, node.Role) {
		config, next = install.ConfigFile(dir, node.Role), "systemctl enable --now "+install.UnitFile(dir, node.Role)
		err = cluster.WriteDaemon(dir, dir, node)
	} else {
		err = cluster.WritePerson(dir, node.Role)
	}
	if err != nil {
		return err
	}
	return c.print(map[string]any{"role": node.Role, "name": node.Name, "config": config}, func(w io.Writer) {
		fmt.Fprintf(w, "joined as %s %s; its settings are in %s\n  next: %s\n", node.Role, node.Name, config, next)
	})
}
