package libvirt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// OwesReboot reports whether the daemon will reset a domain's guest when that powers off. No call tells that.
func (d Daemon) OwesReboot(name string) bool {
	status, _ := os.ReadFile(filepath.Join(d.pidFiles(), name+".xml")) // the domain may be ending
	return strings.Contains(string(status), "\n  <fakereboot/>\n")
}

// A Description is what there is to know of an active domain before it is adopted.
type Description struct {
	*Definition
	Status Status
	IPs    map[fleet.MAC][]netip.Addr // of IPv4
}

// Describe returns all the domains that have a QEMU.
func (d Daemon) Describe(ctx context.Context) (all []Description, err error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	c, err := d.Dial(ctx)
	if err != nil {
		return nil, err
	}
	domains, _, err := c.ConnectListAllDomains(1, virt.ConnectListDomainsActive)
	if err != nil {
		return nil, fmt.Errorf("list libvirt's domains: %w", err)
	}
	for _, domain := range domains {
		status, statusErr := c.Status(domain)
		definition, err := c.Definition(domain)
		if virt.IsNotFound(err) {
			continue
		}
		if err := cmp.Or(statusErr, err); err != nil {
			return nil, fmt.Errorf("read the definition of %s: %w", domain.Name, err)
		}
		all = append(all, Description{definition, status, c.addresses(domain)})
	}
	return all, nil
}

// addresses goes by libvirt's DHCP leases, and failing those by the host's ARP table. It does not ask
// a guest's agent, which may keep the caller waiting, and may say anything. Errors are left out, since
// the operator can give the addresses instead.
func (c *Conn) addresses(domain virt.Domain) map[fleet.MAC][]netip.Addr {
	seen, leased := map[fleet.MAC][]netip.Addr{}, map[fleet.MAC][]netip.Addr{}
	note := func(in map[fleet.MAC][]netip.Addr, macText, ipText string) {
		var mac fleet.MAC
		ip, _ := netip.ParseAddr(ipText)
		if mac.UnmarshalText([]byte(macText)) == nil && ip.Is4() && len(in[mac]) < maxAddresses && !slices.Contains(in[mac], ip) {
			in[mac] = append(in[mac], ip)
		}
	}
	neighbours, _ := netlink.NeighList(0, netlink.FAMILY_V4) // libvirt 9.0 cannot read the table of a newer kernel
	for _, neighbour := range neighbours {
		note(seen, neighbour.HardwareAddr.String(), neighbour.IP.String())
	}
	cards, _ := c.DomainInterfaceAddresses(domain, uint32(virt.DomainInterfaceAddressesSrcLease), 0)
	for _, card := range cards {
		for _, address := range card.Addrs {
			note(leased, strings.Join(card.Hwaddr, ""), address.Addr)
		}
	}
	maps.Copy(seen, leased)
	return seen
}

// Dirtying is how a domain uses its memory, as QEMU measures that.
type Dirtying struct {
	Resident fleet.Bytes   // by QEMU's process; zero if unknown
	Written  fleet.Bytes   // distinct memory
	Within   time.Duration // the time in which it was written
}

// MeasureDirtying takes about a second, which is the least that QEMU allows. QEMU hashes a sample of
// the pages twice, so the guest is not slowed.
func (c *Conn) MeasureDirtying(ctx context.Context, domain virt.Domain) (Dirtying, error) {
	// A refusal may only mean that a measurement is under way, and that one will do.
	refusal := c.DomainStartDirtyRateCalc(domain, int32(dirtyingPeriod/time.Second), 0)
	for rest := dirtyingPeriod; wait.For(ctx, rest); rest = dirtyingPollInterval {
		records, err := c.ConnectGetAllDomainStats([]virt.Domain{domain}, uint32(virt.DomainStatsDirtyrate), 0)
		if err != nil || len(records) != 1 {
			return Dirtying{}, errors.Join(fmt.Errorf("libvirt has no statistics of %s", domain.Name), err)
		}
		stats := records[0].Params
		switch virt.DomainDirtyRateStatus(number(stats, virt.DomainStatsDirtyrateCalcStatus)) {
		case virt.DomainDirtyrateMeasured:
			period := number(stats, virt.DomainStatsDirtyrateCalcPeriod)
			return Dirtying{
				Resident: c.resident(domain),
				Written:  fleet.Bytes(number(stats, virt.DomainStatsDirtyrateMegabytesPerSecond)*period) * fleet.MiB,
				Within:   max(time.Duration(period)*time.Second, dirtyingPeriod),
			}, nil
		case virt.DomainDirtyrateUnstarted:
			return Dirtying{}, errors.Join(fmt.Errorf("QEMU has not measured how %s writes", domain.Name), refusal)
		}
	}
	return Dirtying{}, context.Cause(ctx)
}

// resident counts huge pages too, which libvirt's own figure leaves out.
func (c *Conn) resident(domain virt.Domain) fleet.Bytes {
	pid, err := c.daemon.Pid(domain.Name)
	if err != nil {
		return 0
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus() // which is zero after an error
	return fleet.Bytes(status.VmRSS + status.VmSwap + status.HugetlbPages)
}

// number is zero for a statistic that is missing.
func number(stats []virt.TypedParam, field string) int64 {
	for _, stat := range stats {
		if stat.Field != field {
			continue
		}
		switch value := stat.Value.I.(type) {
		case int32:
			return int64(value)
		case int64:
			return value
		case uint64:
			return int64(value)
		}
	}
	return 0
}
