package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/strict"
)

func vmAdoptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "adopt DOMAIN...",
		Short: "Let Ferry move domains that libvirt is running, with no reboot",
		Long: `Adopt makes running libvirt domains VMs of the fleet, so that drains and moves include them.
libvirt stays the owner of each domain's definition and life: use virsh to stop, start or edit it.

An interface that --join names leaves its bridge, and joins a tenant's network with the MAC and
the address that it has. Any other interface stays on your own network. Either way its packets
follow it in a move, unless it has no TAP, as with macvtap or vhost-user.

Repeating the command is safe. Repeat it after you have moved a domain with virsh.`,
		Example: `  ferry vm adopt --all --at r0
  ferry vm adopt db --at r0h0 --join br-acme=acme --ip 52:54:00:12:34:56=10.1.0.5`,
	}
	request := &ferryv1.AdoptDomainsRequest{Join: map[string]string{}, Ips: map[string]string{}, Policy: policyFlags(cmd.Flags())}
	placeFlag(cmd, &request.At, "at", "the `host` or rack whose libvirt runs the domains")
	// --all spares naming each domain. It is off so that no domain is adopted by accident. Turn it on to put a whole
	// host under Ferry. The gain was not measured. See journal/libvirt.md.
	all := cmd.Flags().Bool("all", false, "adopt every domain that runs there")
	strict.Repeatable(cmd.Flags(), "join", "`BRIDGE=TENANT` puts the interfaces on that bridge or libvirt network on the tenant's network, and MAC=TENANT puts one there", addPair(request.Join))
	strict.Repeatable(cmd.Flags(), "ip", "`MAC=ADDRESS` gives the address that a guest uses, if libvirt does not know it; add an IPv6 address after a comma", addPair(request.Ips))
	cmd.Flags().StringVar(&request.Group, "group", "", "the group that the VMs belong to; commands accept a group's name in place of its VMs")
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, args []string) error {
		if *all == (len(args) > 0) || request.At == "" {
			return badInput(errors.New("name the domains or pass --all, and name their host or rack with --at"))
		}
		request.Names = args
		adopted, err := c.AdoptDomains(ctx, request)
		if err != nil {
			return err
		}
		if err := c.printVMs(adopted.Vms, show.Adopted); err != nil {
			return err
		}
		if len(adopted.Vms)+len(adopted.Failures) == 0 {
			fmt.Fprintf(c.status, "warning: nothing was adopted, because no agent in %s finds a running domain\n  try: virsh list, and ferry doctor, on each host there\n", request.At)
		}
		var failures []error
		for name, reason := range fleet.InOrder(adopted.Failures) {
			failures = append(failures, fmt.Errorf("%s was not adopted, and runs on as it did: %s", name, reason))
		}
		return errors.Join(failures...)
	})
}

func addPair(to map[string]string) func(string) error {
	return func(text string) error {
		key, value, _ := strings.Cut(text, "=")
		if key == "" || value == "" {
			return errors.New("write two words with = between them")
		}
		if earlier, twice := to[key]; twice && earlier != value {
			return fmt.Errorf("%s was already given %s", key, earlier)
		}
		to[key] = value
		return nil
	}
}

// adoptCommand returns the words of the command that adopts a domain as it is adopted now.
func adoptCommand(vm *ferryv1.VM) []string {
	s := vm.Spec
	words := []string{"ferry", "vm", "adopt", s.Name, "--at=" + vm.Host}
	if s.Group != "" {
		words = append(words, "--group="+s.Group)
	}
	first := &ferryv1.Attachment{Tenant: s.Tenant, Mac: s.Mac, Ip: s.Ip, Ip6: s.Ip6}
	for _, a := range append([]*ferryv1.Attachment{first}, s.GetLibvirt().More...) {
		if a.Ip != "" {
			words = append(words, "--join="+a.Mac+"="+a.Tenant, "--ip="+a.Mac+"="+strings.TrimSuffix(a.Ip+","+a.Ip6, ","))
		}
	}
	p := cmp.Or(s.Policy, &ferryv1.Policy{})
	if p.GetIfStuck() == ferryv1.IfStuckRestart {
		words = append(words, "--if-stuck=restart")
	}
	for key, value := range fleet.InOrder(p.Require) {
		words = append(words, "--require="+key+"="+value)
	}
	return append(words, fmt.Sprint("--max-silence=", p.MaxSilence.AsDuration()), fmt.Sprint("--spread=", p.GetSpread()), fmt.Sprint("--spread-racks=", p.GetSpreadRacks()))
}

func vmReleaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release VM|GROUP...",
		Short: "Give adopted domains back to libvirt alone, and leave them running",
		Long: `Release undoes "ferry vm adopt". The domains run on where they are now, and their interfaces
go back into the bridges that their definitions name. Ferry forgets their names and addresses.
An agent with --adopt-all has a released domain adopted again when it next starts.`,
		Args: cobra.MinimumNArgs(1),
	}
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		names, err := c.deleteVMs(ctx, args, &ferryv1.DeleteVMsRequest{Release: true})
		if err != nil {
			return err
		}
		return c.print(map[string][]string{"released": names}, func(w io.Writer) { fmt.Fprintln(w, "released:", show.Names(names)) })
	})
}
