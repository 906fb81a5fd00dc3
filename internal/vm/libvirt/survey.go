package libvirt

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/fleet"
)

// OwesReboot reports whether the daemon will reset a domain's guest when that powers off. No call tells that.
func (d Daemon) OwesReboot(name string) bool {
	status, _ := os.ReadFile(filepath.Join(d.pidFiles(), name+".xml")) // the domain may be ending
	return strings.Contains(string(status), "\n  <fakereboot/>\n")
}

// RunsGuestAgent reports whether the guest has opened the channel of QEMU's guest agent. Many a domain
// has that channel, and no agent.
func (d Daemon) RunsGuestAgent(name string) bool {
	return d.findInStatus(name, guestAgentInStatus) == "connected"
}

var guestAgentInStatus = regexp.MustCompile(`<target [^>]*name='org\.qemu\.guest_agent\.0' state='(\w+)'`)

// MemoryOf is Definition.Memory for a running domain, and zero for any other. It reads the daemon's file.
func (d Daemon) MemoryOf(name string) fleet.Bytes {
	size, _ := strconv.ParseInt(d.findInStatus(name, memoryInStatus), 10, 64) // zero, if there is none
	return fleet.Bytes(size) * fleet.KiB
}

// memoryInStatus takes the last such element at the depth of the domain's own. Its metadata come before that.
var memoryInStatus = regexp.MustCompile(`(?s).*\n    <memory [^>]*unit='KiB'>(\d+)</memory>\n    <currentMemory `)

// A Description is what there is to know of an active domain before it is adopted.
type Description struct {
	*Definition
	Status Status
	IPs    map[fleet.MAC][]netip.Addr // of IPv4

	IsSuspended bool // see Conn.IsSuspended
}

// Describe returns all the domains that have a QEMU.
func (d Daemon) Describe(ctx context.Context, markers Markers) (all []Description, err error) {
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
		all = append(all, Description{definition, status, c.addresses(domain), status != Running && c.IsSuspended(domain, markers)})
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
