package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/strict"
)

func init() { verbs = append(verbs, vmCommand) }

func vmCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "vm", Short: "Create, list, stop, start and delete VMs, and set their migration policies"}
	cmd.AddCommand(vmCreateCommand(), vmAdoptCommand(), vmReleaseCommand(), vmListCommand(), vmShowCommand(), vmStopCommand(), vmStartCommand(), vmRebootCommand(), vmConsoleCommand(), vmPolicyCommand(), vmHoldCommand(), vmVirtualIPCommand(), vmDeleteCommand(), vmDiscardCommand())
	return cmd
}

func vmCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Create and boot a VM, or a group of VMs",
		Long: `Create makes one of three kinds of VM:

  With --kernel or --disk, a QEMU guest.
  With --interface, an external VM: Ferry connects an existing network interface of
    a host to the tenant's network, and never moves it.
  Otherwise a stand-in: a process that uses memory and the network as a VM does,
    for rehearsals.

Repeating the command is safe. A VM that already runs is left alone, and a stopped or
lost VM is booted again. Exit code 0 means that every VM is running.`,
		Example: `  ferry vm create web --count 8 --memory 256MiB --dirty-rate 20MB/s --at r0
  ferry vm create db --memory 4GiB --cpus 2 --disk /var/lib/ferry/guests/db.img --tenant acme`,
		Args: cobra.ExactArgs(1),
	}
	spec, policy := specFlags(cmd.Flags()), policyFlags(cmd.Flags())
	count := cmd.Flags().Uint16("count", 0, "create a group of this many VMs, named NAME-0, NAME-1, …")
	// --without-broadcast lets a tenant have more than 4,096 VMs. It is off because such a tenant loses broadcast,
	// multicast and virtual IPs: copying one frame to 1,000 VMs already takes a host 3.7 to 3.9 ms. Turn it on for a
	// large tenant that needs none of them. See journal/flooding.md and journal/bugs/bug-64-limits-that-break.md.
	withoutBroadcast := cmd.Flags().Bool("without-broadcast", false, "let the tenant grow past 4,096 VMs, which ends its broadcast and multicast")
	var at string
	placeFlag(cmd, &at, "at", "the `host` or rack to run on (default: any host with room)")
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, args []string) error {
		specs, err := expand(*spec, args[0], int(*count), cmd.Flags())
		if err != nil {
			return badInput(err)
		}
		request := &ferryv1.CreateVMsRequest{WithoutBroadcast: *withoutBroadcast}
		for _, spec := range specs {
			vm := &ferryv1.NewVM{Spec: ferryv1.SpecOf(spec), At: at}
			vm.Spec.Policy = policy
			request.Vms = append(request.Vms, vm)
		}
		created, err := c.CreateVMs(ctx, request)
		if err != nil {
			return err
		}
		c.warnOfBrokenSpread(ctx, at, created.Vms)
		return c.printVMs(created.Vms, show.VMs)
	})
}

func specFlags(flags *pflag.FlagSet) *fleet.Spec {
	s := &fleet.Spec{Memory: 256 * fleet.MiB}
	flags.StringVar(&s.Tenant, "tenant", ferryv1.DefaultTenant, "the tenant whose network the VM joins")
	flags.StringVar(&s.Group, "group", "", "the group that the VM belongs to; commands accept a group's name in place of its VMs")
	flags.Var(sizeValue(&s.Memory), "memory", "how much memory the VM has")
	flags.Func("ip", "the VM's IPv4 `address`, in its tenant's subnet (default: assigned)", func(text string) error { return s.IP.UnmarshalText([]byte(text)) })
	flags.Func("ip6", "the VM's IPv6 `address`, if its tenant has an IPv6 subnet (default: assigned)", func(text string) error { return s.IP6.UnmarshalText([]byte(text)) })
	flags.Func("mac", "the VM's MAC `address` (default: assigned)", func(text string) error { return s.MAC.UnmarshalText([]byte(text)) })
	// --router lets a VM pass on other machines' packets. It is off because such a VM can pose as any other of its
	// tenant. Turn it on for a gateway or a VPN. The gain was not measured. See journal/network-adversary.md.
	flags.BoolVar(&s.Router, "router", false, "let the VM send from any address, and give it the gateway's address unless --ip names another")
	strict.Repeatable(flags, "virtual-ip", "an `address` that the VM may hold in turn with other VMs", func(text string) (err error) {
		s.Virtual, err = fleet.ParseAddrs(append(s.Virtual.Strings(), text))
		return err
	})

	flags.IntVar(&s.Guest.CPUs, "cpus", 1, "QEMU: the number of vCPUs")
	flags.StringVar(&s.Guest.Kernel, "kernel", "", "QEMU: the kernel's `path`, the same on every host")
	flags.StringVar(&s.Guest.Initrd, "initrd", "", "QEMU: the initrd's `path`, the same on every host")
	flags.StringVar(&s.Guest.Cmdline, "cmdline", "", "QEMU: the kernel's command line")
	flags.StringVar(&s.Guest.Disk, "disk", "", "QEMU: the `path` of a disk image, on shared storage or on the host's own drive")
	strict.Repeatable(flags, "device", "QEMU: add a `device`, such as virtio-rng-pci", func(device string) error {
		s.Guest.Devices += " " + device
		return nil
	})
	flags.StringVar(&s.Guest.Machine, "machine", fleet.DefaultGuest.Machine, "QEMU: the machine `type`")
	flags.StringVar(&s.Guest.CPU, "cpu", fleet.DefaultGuest.CPU, "QEMU: the CPU `model`, which every destination must have")
	flags.StringVar((*string)(&s.Guest.Accelerator), "accelerator", "", "QEMU: kvm or tcg (default: kvm, if it works on the first host)")

	dirty := &s.Workload.Dirty
	flags.Var(rateValue(&dirty.Rate), "dirty-rate", "stand-in: how fast it writes to its memory, such as 900MB/s")
	flags.StringVar((*string)(&dirty.Pattern), "pattern", string(fleet.Uniform), "stand-in: which pages it writes: uniform, zipf or sequential")
	flags.Float64Var(&dirty.WorkingSet, "working-set", 1, "stand-in: the `fraction` of its memory that it ever writes")

	flags.StringVar(&s.Interface, "interface", "", "external: the network interface to connect, on the host named by --at")
	return s
}

// expand turns what the flags say into one VM, or a group of count.
func expand(spec fleet.Spec, name string, count int, flags *pflag.FlagSet) ([]fleet.Spec, error) {
	switch {
	case spec.Interface != "":
		spec.Hypervisor, spec.Memory = fleet.External, 0
	case spec.Guest.Kernel != "" || spec.Guest.Disk != "":
		spec.Hypervisor = fleet.QEMU
	case slices.ContainsFunc([]string{"cpus", "initrd", "cmdline", "device", "machine", "cpu", "accelerator"}, flags.Changed):
		return nil, errors.New("these flags are for a QEMU guest, which needs --kernel or --disk")
	}
	if count > 1 && (flags.Changed("ip") || flags.Changed("ip6") || flags.Changed("mac") || flags.Changed("disk") || flags.Changed("interface")) {
		return nil, errors.New("VMs cannot share an --ip, --ip6, --mac, --disk or --interface; create them one by one")
	}
	if count > 0 && spec.Group == "" {
		spec.Group = name
	}
	specs := make([]fleet.Spec, max(count, 1))
	for i := range specs {
		spec.Name = name
		if count > 0 {
			spec.Name = fmt.Sprintf("%s-%d", name, i)
		}
		// Not random, so that the same command again asks for the same VM.
		spec.Workload.Seed = xxh3.HashString(spec.Name)
		specs[i] = spec
	}
	return specs, nil
}

func vmListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list [VM|GROUP...]",
		Short: "List VMs, with their hosts and states",
		Long: `A VM's state is one of:

  running       it runs on the host shown
  moving        it is being live-migrated from the host shown
  stopped       it was shut down, from inside or by "ferry vm stop"; see "ferry vm start"
  in-doubt      the destination of its move vanished; see "ferry recover"
  lost          its host lost power, or its hypervisor died; see "ferry vm start"
  disk-error    its storage is full or failing; it goes on by itself when that is mended
  suspended     libvirt has the domain paused; see "virsh domstate --reason" on its host
  unplugged     the domain has lost an interface on a tenant's network; release it, and adopt it again
  quarantined   a restore has brought the record back, and the routes contradict it; see "ferry audit"
  disconnected  it is an external VM, and its interface is missing
  unknown       it is booting or shutting down, or its host has not reported lately

The sequence is that of the VM's EVPN route. It rises with every move.`,
	}
	request := &ferryv1.ListVMsRequest{}
	placeFlag(cmd, &request.At, "at", "list only the VMs on this `host` or rack")
	cmd.Flags().StringVar(&request.Tenant, "tenant", "", "list only this tenant's VMs")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		request.Names, request.Brief = args, !c.json
		list, err := c.ListVMs(ctx, request)
		if err != nil {
			return err
		}
		return c.printVMs(list.Vms, show.VMs)
	})
}

func vmPolicyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "policy VM|GROUP...",
		Short: "Show or change how much a move may disturb VMs",
		Long: `A VM's policy limits the downtime and the slowdown that a move may cause. Ferry refuses
a move that would exceed them. This command changes only the limits that you pass,
and then shows the whole policy.`,
		Example: "  ferry vm policy db --max-silence 20ms --max-slowdown 0 --spread",
		Args:    cobra.MinimumNArgs(1),
	}
	change := policyFlags(cmd.Flags())
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		if proto.Size(change) > 0 {
			changed, err := c.SetPolicy(ctx, &ferryv1.SetPolicyRequest{Names: args, Policy: change})
			if err != nil {
				return err
			}
			c.warnOf(changed.Warnings)
			return c.printVMs(changed.Vms, show.Policies)
		}
		list, err := c.ListVMs(ctx, &ferryv1.ListVMsRequest{Names: args})
		if err != nil {
			return err
		}
		return c.printVMs(list.Vms, show.Policies)
	})
}

// policyFlags returns a policy that states only what was given.
func policyFlags(flags *pflag.FlagSet) *ferryv1.Policy {
	p, usual := &ferryv1.Policy{Require: map[string]string{}}, fleet.DefaultPolicy
	flags.Func("max-silence", fmt.Sprintf("the longest downtime that a move may cause, as a `duration` (%v for a new VM)", usual.MaxSilence), func(text string) error {
		d, err := time.ParseDuration(text)
		p.MaxSilence = durationpb.New(d)
		return err
	})
	// A larger --check-silence finds a missed write in a large VM before the commit, and not after it. It is no larger by
	// default because the VM is paused while its whole memory is read. Raise it for a VM that would rather be silent for
	// seconds than be restarted as damaged. See journal/large-guests.md.
	flags.Func("check-silence", fmt.Sprintf("how much of --max-silence a move may spend, as a `duration`, to read the whole memory once more before it commits (%v for a new VM)", usual.SilenceForCheck()), func(text string) error {
		d, err := time.ParseDuration(text)
		p.CheckSilence = durationpb.New(d)
		return err
	})
	flags.Func("max-slowdown", fmt.Sprintf("the `fraction` by which a move may slow the VM's writes; 0 forbids throttling (%v for a new VM)", usual.MaxSlowdown), func(text string) error {
		share, err := strconv.ParseFloat(text, 64)
		p.MaxSlowdown = &share
		return err
	})
	// --spread and --spread-racks keep one host's or one rack's failure from taking two VMs of a group. They are off
	// because they leave a drain fewer destinations, and the group's VMs must pause in turn. Turn them on for the
	// replicas of one service. The gain was not measured. See journal/bugs/bug-46-moves-break-spread.md.
	flags.BoolFunc("spread", "never move the VM to a host that has another VM of its group; --spread=false turns this off", func(text string) error {
		spread, err := strconv.ParseBool(text)
		p.Spread = &spread
		return err
	})
	flags.BoolFunc("spread-racks", "never move the VM to a rack that has another VM of its group; --spread-racks=false turns this off", func(text string) error {
		spread, err := strconv.ParseBool(text)
		p.SpreadRacks = &spread
		return err
	})
	// --if-stuck restart keeps a VM that cannot move live from blocking its rack's drain. It is off because the VM then
	// loses its memory, and is down while it boots. Turn it on for VMs whose tenants accept that. See journal/stuck-vms.md.
	flags.Func("if-stuck", "what a drain does if the VM cannot move live: `block`, or restart it on another host (block for a new VM)", func(word string) error {
		p.IfStuck = &word
		return ferryv1.CheckIfStuck(word)
	})
	strict.Repeatable(flags, "require", "never move or boot the VM on a host that lacks the label `KEY=VALUE`; KEY= drops the requirement", func(text string) error {
		return fleet.ParseLabelChanges(p.Require, text)
	})
	return p
}

func vmDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete VM|GROUP...",
		Short: "Stop and delete VMs",
		Long: `Delete stops the VMs at once, as a power cut would, and frees their names and addresses.
It does not delete their disk images.

A VM that has a block device, and was running on a host that is declared down and does not
answer, needs --fenced. Its record is all that keeps another VM from that device.`,
		Args: cobra.MinimumNArgs(1),
	}
	request := new(ferryv1.DeleteVMsRequest)
	// --fenced lets the command go on without an answer from the VM's host. It is off because Ferry cannot verify it,
	// and a false claim runs a VM twice. Turn it on only once you have seen that host powered off. The gain was not
	// measured. See journal/bugs/bug-04-forgotten-vms.md.
	cmd.Flags().BoolVar(&request.Fenced, "fenced", false, "you have confirmed that the host on which the VM was running is powered off")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		names, err := c.deleteVMs(ctx, args, request)
		if err != nil {
			return err
		}
		return c.print(map[string][]string{"deleted": names}, func(w io.Writer) { fmt.Fprintln(w, "deleted:", show.Names(names)) })
	})
}

// deleteVMs makes the request for the named VMs and groups, and returns the VMs' names.
func (c *console) deleteVMs(ctx context.Context, args []string, request *ferryv1.DeleteVMsRequest) ([]string, error) {
	// The API would take a mistyped name for a VM that is already gone.
	list, err := c.ListVMs(ctx, &ferryv1.ListVMsRequest{Names: args, Complete: true})
	if err != nil {
		return nil, err
	}
	request.Macs = map[string]string{}
	for _, vm := range list.Vms {
		request.Names, request.Macs[vm.Spec.Name] = append(request.Names, vm.Spec.Name), vm.Spec.Mac
	}
	_, err = c.DeleteVMs(ctx, request)
	return request.Names, err
}

func (c *console) printVMs(vms []*ferryv1.VM, table func(io.Writer, []*ferryv1.VM)) error {
	if !c.json {
		c.printText(func(w io.Writer) { table(w, vms) })
		return nil
	}
	list := make([]listedVM, len(vms))
	for i, vm := range vms {
		list[i] = vmJSON(vm)
	}
	return c.print(list, nil)
}

// A listedVM is a VM as --json prints it. Scripts depend on these names.
type listedVM struct {
	Name     string  `json:"name"`
	Host     string  `json:"host"`
	Tenant   string  `json:"tenant"`
	VNI      uint32  `json:"vni"`
	IP       string  `json:"ip"`
	IP6      string  `json:"ip6,omitzero"`
	MAC      string  `json:"mac"`
	Sequence uint32  `json:"sequence"`
	State    string  `json:"state"`
	Group    string  `json:"group"`
	Memory   int64   `json:"memory"`
	Policy   apiJSON `json:"policy"`

	Router     bool     `json:"router,omitzero"`
	VirtualIPs []string `json:"virtual_ips,omitempty"`

	QEMUVersion  string `json:"qemu_version,omitzero"`
	QEMUReplaced bool   `json:"qemu_replaced,omitzero"`
	Unchecked    bool   `json:"unchecked,omitzero"`
}

func vmJSON(vm *ferryv1.VM) listedVM {
	s := vm.Spec
	return listedVM{s.Name, vm.Host, s.Tenant, s.Vni, s.Ip, s.Ip6, s.Mac, vm.Sequence, vm.State, s.Group, s.Memory, apiJSON{s.Policy}, s.Router, s.VirtualIps, vm.QemuVersion, vm.QemuReplaced, vm.Unchecked}
}

func vmDiscardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "discard VM HOST",
		Short: "Stop a stray copy of a VM, on a host to which the ledger does not give it",
		Long: `A stray copy is left running if you delete a VM while its host is declared down but is in
fact running. ferry audit and ferry host check report such copies.

Discard stops the copy at once, as a power cut would. It refuses to stop the VM itself, or
a copy that may be the VM's only one.`,
		Args: cobra.ExactArgs(2),
	}
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		if _, err := c.DiscardCopy(ctx, &ferryv1.DiscardCopyRequest{Vm: args[0], Host: args[1]}); err != nil {
			return err
		}
		return c.print(map[string]string{"discarded": args[0], "host": args[1]}, func(w io.Writer) {
			fmt.Fprintf(w, "discarded: the stray copy of %s on %s\n", args[0], args[1])
		})
	})
}
