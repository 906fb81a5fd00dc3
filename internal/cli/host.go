package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func init() { verbs = append(verbs, hostCommand) }

func hostCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "host", Short: "List hosts, check whether they are safe to power off, or declare them down"}
	cmd.AddCommand(hostListCommand(), hostLabelCommand(), hostCheckCommand(), hostAddCommand(), hostRemoveCommand(), hostReaddressCommand(), hostDownCommand(), hostFenceCommand(), hostEvacuateCommand(),
		markCommand(&ferryv1.MarkHostsRequest{Down: new(false)}, "no longer down", &cobra.Command{
			Use:   "up RACK|HOST...",
			Short: "Declare that hosts which were down are powered on again",
		}))
	return cmd
}

func hostDownCommand() *cobra.Command {
	marks := &ferryv1.MarkHostsRequest{Down: new(true)}
	cmd := &cobra.Command{
		Use:   "down RACK|HOST...",
		Short: "Declare that hosts are powered off, so that Ferry stops waiting for them",
		Long: `Down tells Ferry that the hosts are powered off. Ferry then sends them no VMs, and no
longer waits for them to confirm routes before it calls a rack safe to power off.
When the hosts are back, run "ferry host up".

After the store has been wiped or restored, a host that has not reported may run VMs that
Ferry has forgotten, so no VM can be created. Add --fenced once you have seen that the host
has no power.

WARNING: Ferry cannot verify this. Do not declare a host down if only its agent has
stopped: its VMs still run, and its kernel still forwards packets by its old routes.`,
	}
	// --fenced ends the wait for a silent host, which after a wipe or a restore stops all creation of VMs. It is off
	// because Ferry cannot verify it, and a false claim runs a VM twice. Turn it on only once you have seen that host
	// powered off. The gain was not measured. See journal/bugs/bug-04-forgotten-vms.md.
	cmd.Flags().BoolVar(&marks.Fenced, "fenced", false, "you have confirmed that the hosts are powered off, so no VM that the store has forgotten runs there")
	return markCommand(marks, "declared down", cmd)
}

func hostReaddressCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "readdress HOST --addr ADDRESS",
		Short: "Give a host a new address",
		Long: `A host cannot change its own address, because a second machine with its certificate could
then take its place. First restart the host's agent with the new address, and then run this.

Readdress refuses unless the agent at the new address holds every VM that may be running on
the host. If the machine has rebooted or been replaced, confirm that no machine runs at the old
address, and pass --fenced.`,
		Args: cobra.ExactArgs(1),
	}
	var request ferryv1.ReaddressHostRequest
	cmd.Flags().StringVar(&request.Addr, "addr", "", "the host's new IPv4 `address`")
	// --fenced changes the address although the agent there lacks the host's running VMs. It is off because Ferry cannot
	// verify it, and a false claim runs a VM twice. Turn it on only once you have seen that host powered off. The gain
	// was not measured. See journal/bugs/bug-06-second-machine.md.
	cmd.Flags().BoolVar(&request.Fenced, "fenced", false, "you have confirmed that no machine runs at the old address")
	cmd.MarkFlagRequired("addr")
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		request.Name = args[0]
		changed, err := c.ReaddressHost(ctx, &request)
		if err != nil {
			return err
		}
		return c.print(apiJSON{changed.Host}, func(w io.Writer) { fmt.Fprintf(w, "%s now has the address %s\n", args[0], request.Addr) })
	})
}

func hostListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list [RACK|HOST]",
		Short: "List hosts, with their state and memory use",
		Long: `A host's state is one of:

  ready        it takes VMs, if it has free memory
  cordoned     it takes no more VMs; "ferry status" says what holds it
  unreachable  its agent does not answer; its VMs may still be running
  down         an operator has declared that it is powered off

RESERVED is the memory that is set aside for VMs that are moving to the host, or are
being copied to it ahead of a drain or a return.`,
		Args: cobra.MaximumNArgs(1),
	}
	// --software shows what a rollout has changed. It is off because the table would be too wide, and --json has both.
	// Turn it on to find hosts that are not patched. See journal/rollout.md.
	software := cmd.Flags().Bool("software", false, "show each host's boot time, kernel, QEMU and CPU in place of its memory")
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		table := show.Hosts
		if *software {
			table = show.Software
		}
		list, err := c.ListHosts(ctx, &ferryv1.ListHostsRequest{At: strings.Join(args, "")})
		if err != nil {
			return err
		}
		return c.print(listJSON(list.Hosts), func(w io.Writer) { table(w, list.Hosts) })
	})
}

func hostAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME --addr ADDRESS",
		Short: "Register a third-party VTEP, such as FRR or a switch",
		Long: `Add registers a VXLAN tunnel endpoint (VTEP) that speaks BGP EVPN but runs no Ferry
agent. Hosts with an agent use "ferry join" instead.

The endpoint also needs a TCP-MD5 key in each reflector's --peer-keys file. Register
each machine behind it with "ferry vm create --interface".`,
		Args: cobra.ExactArgs(1),
	}
	var request ferryv1.AddHostRequest
	cmd.Flags().StringVar(&request.Addr, "addr", "", "the endpoint's IPv4 `address`, for both VXLAN and BGP")
	cmd.Flags().StringVar(&request.Rack, "rack", "", "the rack that the endpoint is in")
	cmd.MarkFlagRequired("addr")
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, args []string) error {
		request.Name = args[0]
		added, err := c.AddHost(ctx, &request)
		if err != nil {
			return err
		}
		return c.print(apiJSON{added.Host}, func(w io.Writer) {
			fmt.Fprintf(w, "registered %s, which may now open BGP sessions from %s\n", args[0], request.Addr)
		})
	})
}

func hostRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove HOST",
		Short: "Remove a host that has no VMs from the cluster",
		Long: `Remove deletes the host's record, and the other hosts stop accepting its packets. If
its agent is restarted with a valid certificate, the host registers again. To prevent
that, also run "ferry revoke host HOST".`,
		Args: cobra.ExactArgs(1),
	}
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
		Long: `A rack or host is safe to power off when all of these are true:

  1. A maintenance or a cordon keeps it closed, and no return to it has been ordered.
     The store then refuses to put any VM there, so it stays safe until you reopen it.
  2. It holds no running VM, and no paused copy that a move may still need, and no
     move to it is open.
  3. Every endpoint that could send to a VM that has left it has that VM's new route,
     or is declared down. A host that has been silent for 10 s, and of which no other
     host finds a sign, is named and not waited for, if its kernel can be sent the
     routes without its agent.

Otherwise check lists what is in the way, and exits with code 3. External VMs, which
Ferry connects but does not run, are not counted.`,
		Args: cobra.ExactArgs(1),
	}
	wait := cmd.Flags().Duration("wait", confirmTimeout, "how long to wait for the rack or host to become safe")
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
	return c.CheckPowerOff(ctx, &ferryv1.CheckPowerOffRequest{Target: target, Wait: durationpb.New(wait), Claim: os.Getenv(claimVariable)})
}
