package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func init() { verbs = append(verbs, hostCommand) }

func hostCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "host", Short: "List hosts, check that they may be powered off, or declare them down"}
	cmd.AddCommand(hostListCommand(), hostCheckCommand(), hostAddCommand(), hostRemoveCommand(),
		markCommand(&ferryv1.MarkHostsRequest{Down: new(true)}, "declared down", &cobra.Command{
			Use:   "down RACK|HOST...",
			Short: "Declare that hosts are powered off, so that nobody waits for them",
			Long: `Down is your word that the hosts are off. Ferry sends them no VMs, and no longer
waits for them to confirm routes before it calls another rack safe to power off.
A host whose agent is dead but whose kernel runs is not down: it still forwards
from its old table.`,
		}),
		markCommand(&ferryv1.MarkHostsRequest{Down: new(false)}, "no longer down", &cobra.Command{
			Use:   "up RACK|HOST...",
			Short: "Take back a declaration that hosts are down",
		}))
	return cmd
}

func hostListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list [RACK|HOST]", Short: "List hosts, and how full they are", Args: cobra.MaximumNArgs(1)}
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		list, err := c.ListHosts(ctx, &ferryv1.ListHostsRequest{At: strings.Join(args, "")})
		if err != nil {
			return err
		}
		return c.print(listJSON(list.Hosts), func(w io.Writer) { show.Hosts(w, list.Hosts) })
	})
}

func hostAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME --addr ADDRESS",
		Short: "Register another EVPN speaker, such as FRR or a switch, as an endpoint",
		Long: `Add registers an endpoint that runs no agent; agents register themselves. To
peer, it also needs a key in each reflector's --peer-keys. Each machine behind it
must be made known as an external VM.`,
		Args: cobra.ExactArgs(1),
	}
	var request ferryv1.AddHostRequest
	cmd.Flags().StringVar(&request.Addr, "addr", "", "the IPv4 `address` of its tunnel, which it also peers from")
	cmd.Flags().StringVar(&request.Rack, "rack", "", "where it stands")
	cmd.MarkFlagRequired("addr")
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, args []string) error {
		request.Name = args[0]
		added, err := c.AddHost(ctx, &request)
		if err != nil {
			return err
		}
		return c.print(apiJSON{added.Host}, func(w io.Writer) { fmt.Fprintf(w, "%s may peer from %s\n", args[0], request.Addr) })
	})
}

func hostRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove HOST", Short: "Forget a host that has no VMs, and shut it out of the fabric", Args: cobra.ExactArgs(1)}
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		removed, err := c.RemoveHost(ctx, &ferryv1.RemoveHostRequest{Name: args[0]})
		if err != nil {
			return err
		}
		return c.print(apiJSON{removed}, func(w io.Writer) { fmt.Fprintln(w, "removed", args[0]) })
	})
}

func hostCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check RACK|HOST",
		Short: "Say whether a rack or host is safe to power off, and exit 0 only if it is",
		Long: `A rack or host is safe to power off when it holds no running or unsettled copy of
a VM, and every endpoint has confirmed the new routes or is declared down.`,
		Args: cobra.ExactArgs(1),
	}
	wait := cmd.Flags().Duration("wait", confirmWait, "how long to wait for the answer to become yes")
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		check, err := c.checkPowerOff(ctx, args[0], *wait)
		if err == nil {
			err = c.print(apiJSON{check}, func(w io.Writer) { show.PowerOff(w, args[0], check) })
		}
		if err == nil && !check.Safe {
			return exitError{code: exitRefused}
		}
		return err
	})
}

func (c *console) checkPowerOff(ctx context.Context, target string, wait time.Duration) (*ferryv1.CheckPowerOffResponse, error) {
	return c.CheckPowerOff(ctx, &ferryv1.CheckPowerOffRequest{Target: target, Wait: durationpb.New(wait)})
}
