package guestbench

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/vishvananda/netlink"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/fit"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

// This file compares Ferry with `virsh migrate`, on one of the guests as libvirt's domain.
//
// Each run has a domain of its own, which Ferry drains unprepared and then prepared, and which virsh
// then moves. virsh comes last because QEMU 7.2's own copy can corrupt an emulated guest.

// DomainsVerb is the hidden verb that must call CompareDomains.
const DomainsVerb = "bench-domains-inside"

// The contenders, in their order.
const (
	Unprepared = "ferry"
	Prepared   = "ferry prepared"
	Virsh      = "virsh migrate"
)

const home, away, clientsHost = "r0h0", "r1h0", "r2h0"

// DomainsConfig says what to compare.
type DomainsConfig struct {
	Role  string // one of Roles
	Runs  int
	Scale int // multiplies the memory of pg, and its database
	Link  fleet.Rate

	Age      time.Duration // for which a guest works before each move, or from its preparation until its drain
	Downtime time.Duration // that virsh may plan for

	// Uncompressed denies virsh zstd, although Ferry compresses.
	Uncompressed bool
}

// Roles names the guests.
func Roles() (roles []string) {
	for _, guest := range guests {
		roles = append(roles, guest.role)
	}
	return roles
}

type comparison struct {
	*run
	config     DomainsConfig
	virshFlags []string
	asks       service.Op // what the client does
}

// CompareDomains reports each move, within the sandbox that has been made for dir.
func CompareDomains(ctx context.Context, dir string, config DomainsConfig, report func(DomainMove) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s, err := scenario.Parse(fmt.Appendf(nil, domainsFleetFile, config.Runs*config.Scale, config.Link/fleet.Mbit))
	if err != nil {
		return err
	}
	plan := layout.New(layout.Config{Dir: dir, Scenario: s, SharedDisksAt: filepath.Join(dir, DisksDir)})
	for i := range plan.Hosts {
		plan.Hosts[i].HasLibvirt = true
	}
	c := comparison{config: config, asks: service.Read}
	if c.run, err = newRun(plan, fail); err != nil {
		return err
	}
	domains, err := c.bootDomains(ctx, filepath.Join(dir, DisksDir))
	if err != nil {
		return err
	}
	for _, domain := range domains {
		for _, contender := range []func(context.Context, fleet.Spec) (DomainMove, error){c.drainUnprepared, c.drainPrepared, c.migrate} {
			move, err := contender(ctx, domain)
			if err != nil {
				return err
			}
			if err := report(move); err != nil {
				return err
			}
		}
		_ = libvirtd.Daemon(away).Virsh(ctx, "destroy", domain.Name) // its guest may have crashed
	}
	return nil
}

func (c *comparison) bootDomains(ctx context.Context, dir string) (domains []fleet.Spec, err error) {
	specs, err := c.buildAndBoot(ctx, dir, c.config.Scale)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(c.Local.AwaitLibvirt(ctx), c.joinBridges(), c.chooseVirshFlags()); err != nil {
		return nil, err
	}
	model := specs[slices.Index(Roles(), c.config.Role)]
	for i := range byte(c.config.Runs) {
		spec := model
		spec.Name = fmt.Sprint(model.Name, "-", i)
		spec.Guest.Disk = filepath.Join(c.DomainDisksDir(), spec.Name)
		spec.Memory = model.Memory * fleet.Bytes(c.config.Scale)
		if out, err := exec.Command("cp", "--sparse=always", model.Guest.Disk, filepath.Join(dir, spec.Name)).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("copy a guest's disk: %w: %s", err, out)
		}
		if spec, err = c.bootDomain(ctx, home, spec, i); err != nil {
			return nil, err
		}
		domains = append(domains, spec)
	}
	c.vms = c.VMs
	if err := awaitCapabilities(ctx, home, away); err != nil {
		return nil, err
	}
	return domains, c.awaitGuests(ctx)
}

func (c *comparison) chooseVirshFlags() (err error) {
	c.virshFlags, err = libvirtd.EnableTLS()
	c.virshFlags = append(c.virshFlags, "--auto-converge", "--parallel", "--parallel-connections", parallelStreams)
	if !c.config.Uncompressed {
		c.virshFlags = append(c.virshFlags, libvirtd.ZstdFlags...)
	}
	return err
}

// bootDomain has Ferry adopt the domain before its guest has read its disk. Each domain needs a number of its own.
func (c *comparison) bootDomain(ctx context.Context, host string, spec fleet.Spec, number byte) (fleet.Spec, error) {
	spec.NIC = fleet.NIC{MAC: fleet.MAC{0x52, 0x54, 0, 0, 1, number}, IP: netip.AddrFrom4([4]byte{100, 125, 1, number})}
	spec.Guest.CPUs = domainsCPUs
	if err := libvirtd.Daemon(host).Boot(ctx, spec); err != nil {
		return spec, err
	}
	return spec, c.Adopt(ctx, host, spec)
}

// awaitCapabilities spares the first contender the wait while libvirt examines its QEMUs.
func awaitCapabilities(ctx context.Context, hosts ...string) error {
	return wait.Each(hosts, func(host string) error { return libvirtd.Daemon(host).Virsh(ctx, "capabilities") })
}

// joinBridges makes the network of the domains that virsh moves, with its client on the bridge of a third host.
func (c *comparison) joinBridges() error {
	var addrs []netip.Addr
	for _, host := range c.Hosts {
		addrs = append(addrs, host.Addr)
	}
	return wait.Each(c.Hosts, func(host layout.Node) error {
		return c.Local.Namespace(host.Name, "").Do(func() error {
			bridge, err := netlink.LinkByName(libvirtd.Bridge)
			if err == nil && host.Name == clientsHost {
				err = netlink.AddrAdd(bridge, &netlink.Addr{IPNet: &net.IPNet{IP: net.IP{100, 125, 2, 1}, Mask: net.CIDRMask(10, 32)}})
			}
			if err != nil {
				return err
			}
			return libvirtd.Flood(bridge, host.Addr, addrs)
		})
	})
}

func (c *comparison) drainUnprepared(ctx context.Context, domain fleet.Spec) (DomainMove, error) {
	return c.timeOrder(ctx, Unprepared, domain, &ferryv1.Order{Move: []string{domain.Name}, To: away})
}

func (c *comparison) drainPrepared(ctx context.Context, domain fleet.Spec) (DomainMove, error) {
	return c.drainPreparedAfter(ctx, domain, func() error { return nil })
}

func (c *comparison) drainPreparedAfter(ctx context.Context, domain fleet.Spec, meanwhile func() error) (move DomainMove, err error) {
	if _, err := c.order(ctx, &ferryv1.Order{Drain: away, Exclude: []string{clientsHost}, Prepare: true}); err != nil {
		return move, err
	}
	if err := meanwhile(); err != nil {
		return move, err
	}
	if move, err = c.timeOrder(ctx, Prepared, domain, &ferryv1.Order{Drain: away, Exclude: []string{clientsHost}}); err == nil {
		_, err = c.API.Undrain(ctx, &ferryv1.UndrainRequest{Place: away})
	}
	return move, err
}

func (c *comparison) timeOrder(ctx context.Context, contender string, domain fleet.Spec, order *ferryv1.Order) (DomainMove, error) {
	var job *ferryv1.Job
	move, err := c.watch(ctx, contender, domain, c.port.Spec.Name, func() (err error) {
		job, err = c.order(ctx, order)
		return err
	})
	if err == nil {
		move.Estimate, move.Attempts = job.Plan.GetEstimate().AsDuration(), job.Moves[0].Attempts
	}
	return move, err
}

func (c *comparison) migrate(ctx context.Context, domain fleet.Spec) (DomainMove, error) {
	source := libvirtd.Daemon(home)
	_, err := c.API.DeleteVMs(ctx, &ferryv1.DeleteVMsRequest{Names: []string{domain.Name}, Release: true})
	if err := cmp.Or(err, source.Virsh(ctx, "migrate-setmaxdowntime", domain.Name, fmt.Sprint(c.config.Downtime.Milliseconds()))); err != nil {
		return DomainMove{}, err
	}
	return c.watch(ctx, Virsh, domain, "", func() error {
		ctx, cancel := context.WithTimeout(ctx, virshTimeout)
		defer cancel()
		return source.Migrate(ctx, domain.Name, away, c.Hosts[1].Addr, c.virshFlags...)
	})
}

// watch lets the guest work, and then probes it through a move. The client is behind a port, or else on its host's bridge.
func (c *comparison) watch(ctx context.Context, contender string, domain fleet.Spec, port string, do func() error) (DomainMove, error) {
	move := DomainMove{Contender: contender}
	client, err := startProber(c.Local.Namespace(clientsHost, port), domain.IP, c.asks)
	if err != nil {
		return move, err
	}
	defer client.Close()
	wait.For(ctx, c.config.Age)
	fit.WarmNow(domain.Memory) // or the first contender would pay for memory that the last gets warm
	before, beforeErr := c.sentSoFar()
	move.Began = time.Now()
	if err := do(); err != nil {
		return move, err
	}
	move.Took = time.Since(move.Began)
	after, afterErr := c.sentSoFar()
	move.Wire = after - before
	wait.For(ctx, 2*afterwards)
	move.Silence, move.Lost = client.between(move.Began, move.Began.Add(move.Took+afterwards))
	move.Noise, _ = client.between(move.Began.Add(-min(c.config.Age/2, afterwards)), move.Began)
	return move, cmp.Or(beforeErr, afterErr)
}

func (c *comparison) sentSoFar() (sent fleet.Bytes, err error) {
	links, err := c.Local.ReadLinks()
	return sentBy(links, scenario.RackOf(home), scenario.RackOf(away)), err
}
