package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/zeebo/xxh3"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
)

func init() { verbs = append(verbs, vmCommand) }

func vmCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "vm", Short: "Create, list and delete VMs, and set their policies"}
	cmd.AddCommand(vmCreateCommand(), vmListCommand(), vmDeleteCommand())
	return cmd
}

func vmCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Boot a VM, or a group of them",
		Long: `Create boots a QEMU guest if it is given --kernel or --disk, and otherwise a
stand-in: a process that uses memory and the network as a VM does. With
--interface it only connects something that already runs on the host.`,
		Example: `  ferry vm create web --count 8 --memory 256MiB --dirty-rate 20MB/s --at r0
  ferry vm create db --memory 4GiB --cpus 2 --disk /srv/images/db.img --tenant acme`,
		Args: cobra.ExactArgs(1),
	}
	spec := specFlags(cmd.Flags())
	count := cmd.Flags().Uint16("count", 0, "make a group of this many, named NAME-0, NAME-1, …")
	var at string
	placeFlag(cmd, &at, "at", "the `host` or rack to run on (default: any with room)")
	return asOperator(cmd, noNames, func(ctx context.Context, c *console, args []string) error {
		specs, err := expand(*spec, args[0], int(*count), cmd.Flags())
		if err != nil {
			return badInput(err)
		}
		request := &ferryv1.CreateVMsRequest{}
		for _, spec := range specs {
			request.Vms = append(request.Vms, &ferryv1.NewVM{Spec: ferryv1.SpecOf(spec), At: at})
		}
		created, err := c.CreateVMs(ctx, request)
		if err != nil {
			return err
		}
		return c.printVMs(created.Vms)
	})
}

func specFlags(flags *pflag.FlagSet) *fleet.Spec {
	s := &fleet.Spec{Memory: 256 * fleet.MiB}
	flags.StringVar(&s.Tenant, "tenant", ferryv1.DefaultTenant, "whose network to join")
	flags.StringVar(&s.Group, "group", "", "the group that it belongs to")
	flags.Var(sizeValue(&s.Memory), "memory", "how much memory it has")
	flags.Func("ip", "its `address`, in "+fleet.TenantPrefix.String()+" (default: assigned)", func(text string) error { return s.IP.UnmarshalText([]byte(text)) })
	flags.Func("mac", "its Ethernet `address` (default: assigned)", func(text string) error { return s.MAC.UnmarshalText([]byte(text)) })
	policyFlags(flags, &s.Policy)

	flags.IntVar(&s.Guest.CPUs, "cpus", 1, "QEMU: how many CPUs")
	flags.StringVar(&s.Guest.Kernel, "kernel", "", "QEMU: the kernel's `path`, the same on every host")
	flags.StringVar(&s.Guest.Initrd, "initrd", "", "QEMU: the initrd's `path`, the same on every host")
	flags.StringVar(&s.Guest.Cmdline, "cmdline", "", "QEMU: the kernel's command line")
	flags.StringVar(&s.Guest.Disk, "disk", "", "QEMU: the `path` of a disk image, on storage that every host sees")

	dirty := &s.Workload.Dirty
	flags.Var(rateValue(&dirty.Rate), "dirty-rate", "stand-in: how fast it writes, such as 900MB/s")
	flags.StringVar((*string)(&dirty.Pattern), "pattern", string(fleet.Uniform), "stand-in: uniform, zipf or sequential")
	flags.Float64Var(&dirty.WorkingSet, "working-set", 1, "stand-in: the `share` of memory that it ever writes")

	flags.StringVar(&s.Interface, "interface", "", "connect this network interface of the host named by --at; Ferry will not move it")
	return s
}

func policyFlags(flags *pflag.FlagSet, p *fleet.Policy) {
	flags.DurationVar(&p.MaxSilence, "max-silence", fleet.DefaultPolicy.MaxSilence, "the longest that a move may keep it from answering")
	flags.Float64Var(&p.MaxSlowdown, "max-slowdown", fleet.DefaultPolicy.MaxSlowdown, "the `share` of its write speed that a move may take; 0 forbids throttling")
	flags.BoolVar(&p.Spread, "spread", false, "let no move put two VMs of its group on one host")
}

// expand turns what the flags say into one VM, or a group of count.
func expand(spec fleet.Spec, name string, count int, flags *pflag.FlagSet) ([]fleet.Spec, error) {
	switch {
	case spec.Interface != "":
		spec.Hypervisor, spec.Memory = fleet.External, 0
	case spec.Guest.Kernel != "" || spec.Guest.Disk != "":
		spec.Hypervisor = fleet.QEMU
	case flags.Changed("cpus") || flags.Changed("initrd") || flags.Changed("cmdline"):
		return nil, errors.New("a QEMU guest needs --kernel or --disk")
	}
	if count > 1 && (flags.Changed("ip") || flags.Changed("mac") || flags.Changed("disk") || flags.Changed("interface")) {
		return nil, errors.New("VMs cannot share an --ip, --mac, --disk or --interface; create them one by one")
	}
	if count > 0 && spec.Group == "" {
		spec.Group = name
	}
	specs := make([]fleet.Spec, max(count, 1))
	for i := range specs {
		if spec.Name = name; count > 0 {
			spec.Name = fmt.Sprintf("%s-%d", name, i)
		}
		// Not random, so that the same command again asks for the same VM.
		spec.Workload.Seed = xxh3.HashString(spec.Name)
		specs[i] = spec
	}
	return specs, nil
}

func vmListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list [VM|GROUP...]", Short: "List VMs, and where they run"}
	request := &ferryv1.ListVMsRequest{}
	placeFlag(cmd, &request.At, "at", "only those on this `host` or rack")
	cmd.Flags().StringVar(&request.Tenant, "tenant", "", "only this tenant's")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		request.Names = args
		list, err := c.ListVMs(ctx, request)
		if err != nil {
			return err
		}
		return c.printVMs(list.Vms)
	})
}

func vmDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete VM...", Short: "Destroy VMs, with all that is in their memory", Args: cobra.MinimumNArgs(1)}
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		if _, err := c.DeleteVMs(ctx, &ferryv1.DeleteVMsRequest{Names: args}); err != nil {
			return err
		}
		return c.print(map[string][]string{"deleted": args}, func(w io.Writer) { fmt.Fprintln(w, "deleted:", show.Names(args)) })
	})
}

func (c *console) printVMs(vms []*ferryv1.VM) error {
	list := make([]listedVM, len(vms))
	for i, vm := range vms {
		list[i] = vmJSON(vm)
	}
	return c.print(list, func(w io.Writer) { show.VMs(w, vms) })
}

// A listedVM is a VM as --json prints it. Scripts depend on these names.
type listedVM struct {
	Name     string  `json:"name"`
	Host     string  `json:"host"`
	Tenant   string  `json:"tenant"`
	IP       string  `json:"ip"`
	MAC      string  `json:"mac"`
	Sequence uint32  `json:"sequence"`
	State    string  `json:"state"`
	Group    string  `json:"group"`
	Memory   int64   `json:"memory"`
	Policy   apiJSON `json:"policy"`
}

func vmJSON(vm *ferryv1.VM) listedVM {
	s := vm.Spec
	return listedVM{s.Name, vm.Host, s.Tenant, s.Ip, s.Mac, vm.Sequence, vm.State, s.Group, s.Memory, apiJSON{s.Policy}}
}
