package guestbench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sys/unix"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/fit"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file measures what reading a guest's cached blocks from its disk saves.
//
// Every guest is a domain, with a host of its own in each of four racks. It crosses them in three moves,
// so that no destination has had it before. Pages cross a thin link for moves, and reads the hosts' main links.

// BytesVerb is the hidden verb that must call CompareBytes.
const BytesVerb = "bench-bytes-inside"

// Unfilled is Ferry with a storage that spares nothing, as for a guest that has nothing on its disks.
const Unfilled = "ferry, no reads"

// BytesConfig says what to compare.
type BytesConfig struct {
	Roles []string
	Link  fleet.Rate
	Age   time.Duration // for which the guests work before the first move
}

// A Cost is what one move of one guest took.
type Cost struct {
	Guest     string        `json:"guest"`
	Contender string        `json:"contender"`
	Took      time.Duration `json:"took"`
	Wire      fleet.Bytes   `json:"wire"`
	Read      fleet.Bytes   `json:"read"`        // at the storage's link
	CPU       time.Duration `json:"cpu"`         // of all programs on both hosts, without the guest's vCPUs
	Storage   time.Duration `json:"storage_cpu"` // of the lab's storage, which also plays the hosts' clients of it

	Attempts []*ferryv1.Attempt `json:"attempts,omitzero"` // by Ferry's own word
}

// CompareBytes reports each move, within the sandbox that has been made for dir.
func CompareBytes(ctx context.Context, dir string, config BytesConfig, report func(Cost) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s, err := scenario.Parse(fmt.Appendf(nil, bytesFleetFile, len(config.Roles), config.Link/fleet.Mbit))
	if err != nil {
		return err
	}
	plan := layout.New(layout.Config{Dir: dir, Scenario: s, SharedDisksAt: filepath.Join(dir, DisksDir)})
	for i := range plan.Hosts {
		plan.Hosts[i].HasLibvirt = true
	}
	var c comparison
	if c.run, err = newRun(plan, fail); err != nil {
		return err
	}
	domains, err := c.bootEach(ctx, config.Roles)
	if err != nil {
		return err
	}
	c.Progress.Printf("letting the guests work for %v", config.Age)
	wait.For(ctx, config.Age)
	for rack, contender := range []string{Unprepared, Unfilled, Virsh} {
		err := c.UseStorage(ctx)
		if err == nil && contender != Unprepared {
			_, err = c.API.SetStorage(ctx, &ferryv1.SetStorageRequest{Spare: new(0.0)})
		}
		if _, silent := c.countRequests(ctx, answerTimeout); err != nil || silent != nil {
			return cmp.Or(err, silent)
		}
		for i, domain := range domains {
			cost, err := c.costOf(ctx, contender, domain, scenario.HostName(rack, i), scenario.HostName(rack+1, i))
			if err != nil {
				return fmt.Errorf("move %s by %s: %w", domain.Name, contender, err)
			}
			if err := report(cost); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *comparison) bootEach(ctx context.Context, roles []string) (domains []fleet.Spec, err error) {
	specs, err := c.buildAndBoot(ctx, c.SharedDisksSource(), 1)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(c.Local.AwaitLibvirt(ctx), c.chooseVirshFlags()); err != nil {
		return nil, err
	}
	for i, role := range roles {
		spec := specs[slices.Index(Roles(), role)]
		spec.Guest.Disk = filepath.Join(c.DomainDisksDir(), filepath.Base(spec.Guest.Disk))
		if spec, err = c.bootDomain(ctx, scenario.HostName(0, i), spec, byte(i)); err != nil {
			return nil, err
		}
		domains = append(domains, spec)
	}
	c.vms = c.VMs
	if err := awaitCapabilities(ctx, layout.Names(c.Hosts)...); err != nil {
		return nil, err
	}
	return domains, c.awaitGuests(ctx)
}

func (c *comparison) costOf(ctx context.Context, contender string, domain fleet.Spec, from, to string) (Cost, error) {
	cost := Cost{Guest: domain.Name, Contender: contender}
	move := func() error {
		job, err := c.order(ctx, &ferryv1.Order{Move: []string{domain.Name}, To: to})
		if err == nil {
			cost.Attempts = job.Moves[0].Attempts
		}
		return err
	}
	if contender == Virsh {
		if _, err := c.API.DeleteVMs(ctx, &ferryv1.DeleteVMsRequest{Names: []string{domain.Name}, Release: true}); err != nil {
			return cost, err
		}
		move = func() error {
			ctx, cancel := context.WithTimeout(ctx, virshTimeout)
			defer cancel()
			destination := c.Hosts[slices.Index(layout.Names(c.Hosts), to)]
			return libvirtd.Daemon(from).Migrate(ctx, domain.Name, libvirtd.Daemon(to), destination.Move.Addr, c.virshFlags...)
		}
	}
	if err := forget(filepath.Join(c.SharedDisksSource(), filepath.Base(domain.Guest.Disk))); err != nil {
		return cost, err
	}
	fit.WarmNow(domain.Memory)
	before, beforeErr := c.Local.ReadLinks()
	hosts, storage := watchCPU(c.Local.Namespace(from, ""), c.Local.Namespace(to, "")), watchCPU(c.Local.StorageNamespace())
	began := time.Now()
	err := move()
	cost.Took, cost.CPU, cost.Storage = time.Since(began), hosts(), storage()
	after, afterErr := c.Local.ReadLinks()
	cost.Wire = sentBy(after, from, topology.MoveLinkOf(from)) - sentBy(before, from, topology.MoveLinkOf(from))
	cost.Read = sentBy(after, record.StorageLink) - sentBy(before, record.StorageLink)
	return cost, cmp.Or(err, beforeErr, afterErr)
}

// forget takes a file out of the storage's own cache.
func forget(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return cmp.Or(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

func sentBy(readings []topology.Reading, links ...string) (sent fleet.Bytes) {
	for _, r := range readings {
		if slices.Contains(links, r.Link) {
			sent += r.Out
		}
	}
	return sent
}

// BytesTable has a row for each move, and then the means of Ferry's ratios to virsh.
func BytesTable(costs []Cost) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "guest\tcontender\tseconds\twire\tread\tCPU s\tthe storage's")
	virsh := map[string]Cost{}
	for _, c := range costs {
		fmt.Fprintf(table, "%s\t%s\t%.2f\t%v\t%v\t%.2f\t%.2f\n", c.Guest, c.Contender, c.Took.Seconds(), c.Wire, c.Read, c.CPU.Seconds(), c.Storage.Seconds())
		if c.Contender == Virsh {
			virsh[c.Guest] = c
		}
	}
	table.Flush()
	for _, contender := range []string{Unprepared, Unfilled} {
		var wire, took, cpu float64
		for _, c := range costs {
			if v := virsh[c.Guest]; c.Contender == contender {
				wire, took, cpu = wire+float64(c.Wire)/float64(v.Wire), took+c.Took.Seconds()/v.Took.Seconds(), cpu+c.CPU.Seconds()/v.CPU.Seconds()
			}
		}
		guests := float64(len(virsh))
		fmt.Fprintf(&text, "%s: %.2f of virsh's bytes, %.2f of its time and %.2f of its CPU time\n", contender, wire/guests, took/guests, cpu/guests)
	}
	return text.String()
}
