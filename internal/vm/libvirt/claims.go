package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt/mayuse"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file checks that what a domain needs for itself alone is free on its next host.

// claims are what a domain's definitions take from the other domains of a host.
type claims struct {
	domain string

	pinned    []int // the CPUs to which any of its vCPUs is confined
	dedicated []int // those of a vCPU that is confined to one core
	helpers   []int // those of another of QEMU's threads that is confined likewise

	bindsMemory bool // to some NUMA nodes

	ports     []netip.AddrPort
	taps      []string
	devices   []string                    // by their PCI addresses
	cids      []string                    // of vsock
	hugePages map[fleet.Bytes]fleet.Bytes // by the size of a page
}

// claimsOf finds nothing in XML that is not well formed.
func claimsOf(definitions ...string) (c claims) {
	c.hugePages = map[fleet.Bytes]fleet.Bytes{}
	for _, text := range definitions {
		var memory fleet.Bytes
		var sets []string // of all vCPUs, and then of each
		vcpus := 0
		_, _ = vet.Walk(text, func(p vet.Part) { // vetting reports bad XML
			switch p.Kind {
			case "name":
				c.domain = p.Text()
			case "memory":
				memory = kibibytes(p.Text())
			case "vcpu":
				vcpus, _ = strconv.Atoi(p.Text())
				sets = slices.Insert(sets, 0, p.Get("cpuset"))
			case "cputune/vcpupin":
				sets = append(sets, p.Get("cpuset"))
			case "cputune/emulatorpin", "cputune/iothreadpin":
				if cpus := parseSet(p.Get("cpuset")); len(cpus) <= threadsOfACore {
					c.helpers = append(c.helpers, cpus...)
				}
			case "numatune":
				c.bindsMemory = true
			case "memoryBacking/hugepages":
				if page := p.Child("page"); page.Get("nodeset") == "" {
					c.hugePages[hugePageSize(page)] = max(c.hugePages[hugePageSize(page)], memory)
				}
			default:
				c.noteDevice(p)
			}
		})
		if len(sets) > max(vcpus, 0) {
			sets = sets[1:] // every vCPU has a set of its own
		}
		for _, set := range sets {
			cpus := parseSet(set)
			c.pinned = append(c.pinned, cpus...)
			if len(cpus) <= threadsOfACore {
				c.dedicated = append(c.dedicated, cpus...)
			}
		}
	}
	return c
}

func (c *claims) noteDevice(p vet.Part) {
	listen := func(host, port string) {
		address, addressErr := netip.ParseAddr(cmp.Or(host, "127.0.0.1"))
		number, numberErr := strconv.ParseUint(port, 10, 16) // -1 leaves the choice to libvirt
		if addressErr == nil && numberErr == nil && number > 0 {
			c.ports = append(c.ports, netip.AddrPortFrom(address, uint16(number)))
		}
	}
	switch p.Kind {
	case "devices/graphics":
		if p.Get("autoport") != "yes" {
			listen(p.Get("listen"), p.Get("port"))
			listen(p.Get("listen"), p.Get("tlsPort"))
			listen(p.Get("listen"), p.Get("websocket"))
		}
	case "devices/serial/source":
		if p.Get("mode") == "bind" {
			listen(p.Get("host"), p.Get("service"))
		}
	case "devices/interface/target":
		if name := p.Get("dev"); name != "" && p.Get("managed") != "no" && !vet.IsNamedByLibvirt(name) {
			c.taps = append(c.taps, name)
		}
	case passedThroughAddress:
		c.devices = append(c.devices, pciAddress(p))
	case "devices/vsock/cid":
		if p.Get("auto") != "yes" {
			c.cids = append(c.cids, p.Get("address"))
		}
	}
}

// collision says why two domains cannot be on one host, or returns nil.
func (c claims) collision(other claims, rules vet.Rules) error {
	if !slices.Contains(rules.Allowed, mayuse.SharedCPUs) {
		if cpus := append(common(c.dedicated, other.pinned), common(c.pinned, other.dedicated)...); len(cpus) > 0 {
			return fmt.Errorf("both %s and %s would be pinned to its CPU %d; pin one elsewhere with `virsh vcpupin --live --config`, "+
				"or run `ferry allow %s`", c.domain, other.domain, cpus[0], mayuse.SharedCPUs)
		}
	}
	for _, port := range c.ports {
		overlaps := func(theirs netip.AddrPort) bool {
			return theirs == port || theirs.Port() == port.Port() && (theirs.Addr().IsUnspecified() || port.Addr().IsUnspecified())
		}
		if slices.ContainsFunc(other.ports, overlaps) {
			return fmt.Errorf("both %s and %s would listen on its port %d", c.domain, other.domain, port.Port())
		}
	}
	if taps := common(c.taps, other.taps); len(taps) > 0 {
		return fmt.Errorf("both %s and %s would have an interface named %s", c.domain, other.domain, taps[0])
	}
	if cids := common(c.cids, other.cids); len(cids) > 0 {
		return fmt.Errorf("both %s and %s would have the vsock address %s", c.domain, other.domain, cids[0])
	}
	return nil
}

func common[T comparable](a, b []T) []T {
	return slices.DeleteFunc(slices.Clone(a), func(item T) bool { return !slices.Contains(b, item) })
}

// checkClaims takes the claims of the domains that are planned for this host, and have yet to arrive.
func (c *Conn) checkClaims(rules vet.Rules, ours claims, planned []claims) error {
	active := c.daemon.listed()
	isHere := func(other claims) bool {
		return slices.ContainsFunc(active, func(domain Active) bool { return domain.Name == other.domain })
	}
	if isHere(ours) {
		return nil // its move has begun, and has taken what it needs
	}
	planned = slices.DeleteFunc(slices.Clone(planned), isHere)
	for _, other := range planned {
		if err := ours.collision(other, rules); err != nil {
			return err
		}
	}
	return cmp.Or(c.checkNeighbours(rules, ours), ours.checkFree(planned))
}

// CheckNeighbours fails if an arriving domain needs a pinned CPU, a port or a vsock address that
// another domain has. Call it once the domain's QEMU has started. If two domains arrive at once and
// collide, it refuses the domain that started later.
func (c *Conn) CheckNeighbours(rules vet.Rules, offer Offer) error {
	return c.checkNeighbours(rules, claimsOf(offer.Running, offer.Persistent))
}

func (c *Conn) checkNeighbours(rules vet.Rules, ours claims) error {
	if len(ours.pinned)+len(ours.ports)+len(ours.cids) == 0 {
		return nil
	}
	domains, _, err := c.ConnectListAllDomains(1, virt.ConnectListDomainsActive)
	slices.SortFunc(domains, func(a, b virt.Domain) int { return cmp.Compare(a.ID, b.ID) })
	for _, domain := range domains {
		if domain.Name == ours.domain {
			break
		}
		text, err := c.DomainGetXMLDesc(domain, 0)
		if err != nil && !virt.IsNotFound(err) {
			return err
		}
		if err := ours.collision(claimsOf(text), rules); err != nil {
			return fleet.Incompatible(err)
		}
	}
	return err
}

// checkFree looks for other users than domains too.
func (c claims) checkFree(planned []claims) error {
	for _, port := range c.ports {
		if isTaken(port) {
			return fmt.Errorf("its port %v is in use, and the domain's definition has no other to listen on", port)
		}
	}
	for _, name := range c.taps {
		if _, err := net.InterfaceByName(name); err == nil {
			return fmt.Errorf("it already has an interface named %s, which the domain's definition names as its own", name)
		}
	}
	for _, pool := range hugePagePools() {
		for _, other := range planned {
			pool.free -= other.hugePages[pool.page]
		}
		if needed := c.hugePages[pool.page]; needed > max(pool.free, 0) {
			return fmt.Errorf("it has %v of huge pages of %v left, and the domain needs %v", max(pool.free, 0), pool.page, needed)
		}
	}
	return nil
}

// isTaken binds a socket and does not listen on it, so it keeps no QEMU from the port meanwhile.
func isTaken(port netip.AddrPort) bool {
	family, address := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Port: int(port.Port()), Addr: port.Addr().As16()})
	if port.Addr().Is4() {
		family, address = unix.AF_INET, &unix.SockaddrInet4{Port: int(port.Port()), Addr: port.Addr().As4()}
	}
	socket, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(socket)
	_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) // every TCP socket has that option
	return errors.Is(unix.Bind(socket, address), unix.EADDRINUSE)
}

// parseSet reads a set of CPUs or nodes, such as 0-7,^2,9.
func parseSet(text string) []int {
	set := map[int]bool{}
	for span := range strings.SplitSeq(text, ",") {
		span, excluded := strings.CutPrefix(strings.TrimSpace(span), "^")
		from, to, _ := strings.Cut(span, "-")
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(cmp.Or(to, from))
		for id := first; firstErr == nil && lastErr == nil && id <= min(last, maxCPU); id++ {
			if set[id] = true; excluded {
				delete(set, id)
			}
		}
	}
	return slices.Sorted(maps.Keys(set))
}

// kibibytes reads a size as the daemon writes it.
func kibibytes(text string) fleet.Bytes {
	count, _ := strconv.ParseUint(text, 10, 40) // the daemon refuses anything else
	return fleet.Bytes(count) * fleet.KiB
}

// hugePageSize reads a definition's <page>. Without one, a domain gets the host's default size.
func hugePageSize(page vet.Part) fleet.Bytes {
	if page.Exists() {
		return kibibytes(page.Get("size"))
	}
	if system, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := system.Meminfo(); err == nil && memory.Hugepagesize != nil {
			return fleet.Bytes(*memory.Hugepagesize) * fleet.KiB
		}
	}
	return 0
}

// A pagePool is the huge pages of one size, with those that the kernel may add on demand.
type pagePool struct{ page, total, free fleet.Bytes }

func hugePagePools() (pools []pagePool) {
	dirs, _ := filepath.Glob("/sys/kernel/mm/hugepages/hugepages-*kB") // the pattern is well formed
	for _, dir := range dirs {
		page := kibibytes(strings.TrimSuffix(strings.TrimPrefix(filepath.Base(dir), "hugepages-"), "kB"))
		read := func(counter string) fleet.Bytes {
			text, _ := os.ReadFile(filepath.Join(dir, counter+"_hugepages")) // a pool that cannot be read counts for nothing
			count, _ := strconv.Atoi(strings.TrimSpace(string(text)))
			return fleet.Bytes(count) * page
		}
		onDemand := max(read("nr_overcommit")-read("surplus"), 0)
		pools = append(pools, pagePool{page, read("nr") + onDemand, read("free") - read("resv") + onDemand})
	}
	return pools
}
