package cli

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/agent"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/vm/domain/movehook"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/notes"
)

func init() { verbs = append(verbs, agentCommand) }

func agentCommand() *cobra.Command {
	config := agent.Config{Link: 10 * fleet.Gbit, Notes: notes.Settings{ScanRate: notes.DefaultScanRate}}
	cmd := &cobra.Command{
		Use:   "agent",
		Short: "Run a host's agent, which starts the host's VMs and migrates them",
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Rack, "rack", "", "the `name` of the host's rack")
	flags.Var(sizeValue(&config.Memory), "memory", "how much of the host's memory VMs may use")
	flags.IntVar(&config.VCPUs, "vcpus", 0, "how many vCPUs the host's guests may have in all (default: 16 for each of its CPUs)")
	flags.Var(rateValue(&config.Link), "link", "the rate of the host's link")
	// --move-addr and --move-link keep the copies off the tenants' link, and give them a whole link. They are unset because
	// a host cannot tell which of its links is meant for that. Set them if it has one. See journal/move-network.md.
	flags.TextVar(&config.MoveNetwork.Addr, "move-addr", netip.Addr{}, "the host's IPv4 `address` on a network that carries only the memory and disks of moves")
	flags.Var(rateValue(&config.MoveNetwork.Link), "move-link", "the rate of the host's link to that network")
	// --uplink lets plans and estimates count the rack's uplink. It is unset because a host cannot find that rate out.
	// Set it if the rack's hosts together can send more than the uplink carries. The gain was not measured by itself.
	// See journal/schedule.md.
	flags.Var(rateValue(&config.Uplink), "uplink", "the rate of the rack's uplink, if that can be the bottleneck")
	// --pod and --pod-uplink do the same for a link that several racks share, and are unset for the same reason. Set them
	// if several racks of one pod are drained at once. See journal/work-follows-changes.md for the gain.
	flags.StringVar(&config.Pod, "pod", "", "the `name` of the pod that the host's rack belongs to")
	flags.Var(rateValue(&config.PodUplink), "pod-uplink", "the rate between the pod and all other racks, if that can be the bottleneck")
	flags.Var((*daemon.Addrs)(&config.Reflectors), "reflectors", "the pair of reflectors that serves this host")
	flags.Float64Var(&config.CompressionCores, "compression-cores", compress.DefaultCores, "how many `cores` the moves from this host may spend on compressing memory; 0 turns compression off")
	// --disk-notes on-demand spares each disk request 1.4 µs or more until a drain is planned. It is not the default because the disks
	// must then be scanned, which takes hours. Choose it for guests that make over 100,000 requests a second. See journal/notes.md.
	flags.StringVar((*string)(&config.Notes.When), "disk-notes", string(notes.Always), "`when` to note which pages hold blocks of a VM's disks, so that a move need not send them: always, on-demand or never")
	flags.Var(rateValue(&config.Notes.ScanRate), "disk-scan-rate", "how fast the host may read the disks of VMs that filled their caches before that began")
	flags.StringVar(&config.Run, "run", "/run/ferry", "a `directory` for runtime state, which must last until the host reboots")
	flags.StringSliceVar((*[]string)(&config.GuestDirs), "guest-dirs", guestfile.Default, "the only `directories` from which guests' disks, kernels and initrds are opened")
	flags.StringVar((*string)(&config.Libvirt), "libvirt", string(libvirt.DefaultDaemon), "the `socket` of the libvirt daemon whose domains may be adopted; empty to leave libvirt alone")
	// --domains-may-use lets more kinds of domain arrive. It is empty because a source that has been broken into could
	// use whatever it lists. Set it only for what no other host should allow; `ferry allow` is for the rest. The
	// gain was not measured. See journal/bugs/bug-22-definitions-from-sources.md.
	flags.StringSliceVar(&config.DomainsMayUse, "domains-may-use", nil, "`entries` that this host adds to those of \"ferry allow\", for what a domain from another host may use")
	// --adopt-all spares an operator `ferry vm adopt` and `ferry vm release`. It is off so that no domain is adopted by
	// accident. Turn it on if a manager creates and deletes the host's domains. It gains no speed. See journal/adopt-all.md.
	flags.BoolVar(&config.AdoptAll.On, "adopt-all", false, "adopt each domain that starts on this host, and release each that is deleted")
	flags.StringVar((*string)(&config.AdoptAll.TenantFrom), "tenant-from", string(libvirt.NovaProject), "with --adopt-all: the `element` of a domain's metadata that names its tenant, or ELEMENT@ATTRIBUTE")
	flags.DurationVar(&config.AdoptAll.MaxSilence, "adopt-max-silence", 0, "with --adopt-all: the max_silence that each domain gets (default: that of \"ferry vm adopt\")")
	// --move-hook lets domains move under another manager. It is unset because only the site can write one. Set it if
	// a destination must be readied for a domain, or anything else records domains' hosts. It gains no speed. See
	// journal/move-hook.md.
	flags.StringVar(&config.MoveHook.Program, "move-hook", "", "a `program` that checks, prepares, commits and undoes the moves of libvirt's domains")
	flags.DurationVar(&config.MoveHook.Timeout, "move-hook-timeout", movehook.DefaultTimeout, "how long each call of the move hook may take")
	flags.StringVar((*string)(&config.PinnedCPUs), "pinned-cpus", "", "the `CPUs` that the pinned vCPUs of arriving domains may get, such as 4-31 (default: the kernel's isolated CPUs, or else all)")
	// --move-emulated-domains lets a machine without KVM move domains. It is off because QEMU's copy of one such guest
	// left 23 to 53 pages wrong. Turn it on only in a lab. The gain was not measured. See
	// journal/bugs/bug-20-emulated-domains.md.
	flags.BoolVar(&config.MoveEmulated, "move-emulated-domains", false, "for labs: move libvirt's domains that run without KVM, although QEMU may corrupt their memory")
	// --witness and --observer give the judge its evidence, and --hold lands a fault at an exact phase. They are off
	// because a real host has no judge, and a held move can keep its VM paused. Only the lab should turn them on. The
	// gain was not measured. See journal/judge.md and journal/fault-testing.md.
	flags.StringVar(&config.Rehearsal.Witness, "witness", "", "for rehearsals: a `directory` where hypervisors record when their VMs ran")
	flags.StringVar(&config.Rehearsal.Observer, "observer", "", "for rehearsals: a local `socket` that is told of every phase of every move")
	hold := flags.StringSlice("hold", nil, "for rehearsals: the `phases` at which a move waits for the observer")

	return asDaemon(cmd, pki.Host, func(ctx context.Context, node *daemon.Node) error {
		switch {
		case len(config.Reflectors) == 0:
			return badInput(errors.New("no reflectors are named; pass --reflectors ADDR,ADDR"))
		case config.Memory > 0 && config.Rack == "":
			return badInput(errors.New("a host that takes VMs must be in a rack; pass --rack NAME"))
		case config.GuestDirs.Check() != nil:
			return badInput(config.GuestDirs.Check())
		case config.Libvirt.Check() != nil:
			return badInput(config.Libvirt.Check())
		case config.Notes.Check() != nil:
			return badInput(config.Notes.Check())
		case config.AdoptAll.Check() != nil:
			return badInput(config.AdoptAll.Check())
		case config.AdoptAll.On && config.Libvirt == "":
			return badInput(errors.New("--adopt-all needs libvirt, and --libvirt is empty; leave one of the two out"))
		case config.MoveHook.Check() != nil:
			return badInput(config.MoveHook.Check())
		case config.PinnedCPUs.Check() != nil:
			return badInput(config.PinnedCPUs.Check())
		case config.MoveNetwork.Check(node.Addr) != nil:
			return badInput(config.MoveNetwork.Check(node.Addr))
		case config.VCPUs < 0:
			return badInput(fmt.Errorf("--vcpus is %d; give a positive number, or leave it out", config.VCPUs))
		case !(config.CompressionCores >= 0 && config.CompressionCores <= 1024):
			return badInput(fmt.Errorf("--compression-cores is %v; give a number from 0 to 1024, such as 4 or 0.5", config.CompressionCores))
		case config.Link <= 0:
			return badInput(fmt.Errorf("--link is %v; give the host's real rate, such as 10Gbit", config.Link.Bits()))
		}
		for _, phase := range *hold {
			config.Rehearsal.Hold = append(config.Rehearsal.Hold, trace.Phase(phase))
		}
		return agent.Run(ctx, node, config)
	})
}
