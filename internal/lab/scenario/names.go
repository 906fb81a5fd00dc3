package scenario

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// RackName is the name of rack r.
func RackName(r int) string { return fmt.Sprintf("r%d", r) }

// HostName is the name of host h of rack r.
func HostName(r, h int) string { return fmt.Sprintf("r%dh%d", r, h) }

// RackOf is the rack of a host, or the rack itself.
func RackOf(place string) string {
	rack, _, _ := strings.Cut(place, "h")
	return rack
}

// IsRack reports whether place, a rack or a host, is a rack.
func IsRack(place string) bool { return RackOf(place) == place }

// IsPod reports whether the name is one that PodOf gives.
func IsPod(name string) bool { return strings.HasPrefix(name, "p") }

// PodOf names the pod of a rack or a host, such as p0. It is empty if the fleet has no pods.
func (f Fleet) PodOf(place string) string {
	rack, err := strconv.Atoi(strings.TrimPrefix(RackOf(place), "r"))
	if err != nil || f.RacksPerPod == 0 {
		return ""
	}
	return "p" + strconv.Itoa(rack/f.RacksPerPod)
}

// RackNames lists the racks.
func (f Fleet) RackNames() []string {
	names := make([]string, f.Racks)
	for r := range names {
		names[r] = RackName(r)
	}
	return names
}

// Hosts lists the hosts of the given racks and hosts, in order. A name that is
// neither adds nothing.
func (f Fleet) Hosts(places ...string) []string {
	var hosts []string
	for _, place := range fleet.Parts(places...) {
		rack := RackOf(place)
		r, ok := numbered(rack, "r", f.Racks)
		if !ok {
			continue
		}
		if place == rack {
			for h := range f.HostsPerRack {
				hosts = append(hosts, HostName(r, h))
			}
		} else if _, ok := numbered(place, rack+"h", f.HostsPerRack); ok {
			hosts = append(hosts, place)
		}
	}
	return hosts
}

// AllHosts lists the hosts of every rack.
func (f Fleet) AllHosts() []string { return f.Hosts(f.RackNames()...) }

// numbered reads a name that is prefix followed by a number below limit.
func numbered(name, prefix string, limit int) (int, bool) {
	digits, ok := strings.CutPrefix(name, prefix)
	n, err := strconv.Atoi(digits)
	return n, ok && err == nil && n >= 0 && n < limit && strconv.Itoa(n) == digits
}

// A VM is one of a group, and the host on which it starts.
type VM struct {
	Name  string
	Host  string
	Group *Group
}

// SeedOf is a VM's own seed, which follows from the scenario's.
func (s *Scenario) SeedOf(vm VM) uint64 {
	seed := fnv.New64a()
	fmt.Fprint(seed, s.Seed, vm.Name)
	return seed.Sum64()
}

// TenantOf is the tenant of a VM's group, or else is drawn from tenant-0, tenant-1 and so on.
func (s *Scenario) TenantOf(vm VM) string {
	if vm.Group.Bridged {
		return Bridges
	}
	if vm.Group.Tenants == 0 {
		return vm.Group.Tenant
	}
	return "tenant-" + strconv.Itoa(rand.New(rand.NewPCG(s.SeedOf(vm), 0)).IntN(vm.Group.Tenants))
}

// HasLinuxGuests reports whether any of the VMs runs under QEMU.
func (s *Scenario) HasLinuxGuests() bool {
	return slices.ContainsFunc(s.Groups, func(g Group) bool { return g.Hypervisor.Abilities().Machine })
}

// HasDomains reports whether libvirt runs any of the VMs.
func (s *Scenario) HasDomains() bool {
	return slices.ContainsFunc(s.Groups, func(g Group) bool { return g.Hypervisor == fleet.Libvirt })
}

// Bridges stands for a tenant whose network is the hosts' own bridges. Ferry knows nothing of it.
const Bridges = "own-bridges"

// HasBridges reports whether any domain stays on those.
func (s *Scenario) HasBridges() bool {
	return slices.ContainsFunc(s.Groups, func(g Group) bool { return g.Bridged })
}

// SharesDomainsDisks reports whether some domain has a disk that every host sees.
func (s *Scenario) SharesDomainsDisks() bool {
	return slices.ContainsFunc(s.Groups, func(g Group) bool { return g.Hypervisor == fleet.Libvirt && g.Disk && !g.LocalDisk })
}

// LocalDiskBytes is the size of all the local disks together.
func (s *Scenario) LocalDiskBytes() (total fleet.Bytes) {
	for _, g := range s.Groups {
		if g.LocalDisk {
			total += g.DiskSize * fleet.Bytes(g.Count)
		}
	}
	return total
}

// VMs places each group's VMs on its hosts in turn.
func (s *Scenario) VMs() []VM {
	var vms []VM
	for i := range s.Groups {
		g := &s.Groups[i]
		hosts := s.Fleet.Hosts(g.At...)
		for n := range g.Count {
			vms = append(vms, VM{g.vmName(n), hosts[n%len(hosts)], g})
		}
	}
	return vms
}

// Members lists the VMs of a group, or else the one VM of that name.
func (s *Scenario) Members(name string) []string {
	var members []string
	for _, g := range s.Groups {
		if g.has(name) {
			return []string{name}
		}
		if g.Name == name {
			for n := range g.Count {
				members = append(members, g.vmName(n))
			}
		}
	}
	return members
}

// Awaits reports whether a fault counts an event towards its nth.
func (s *Scenario) Awaits(f Fault, e trace.Event) bool {
	return f.When.Phase == e.Phase && (f.When.VM == AnyVM || slices.Contains(s.Members(f.When.VM), e.VM))
}

func (g Group) vmName(n int) string { return g.Name + "-" + strconv.Itoa(n) }

func (g Group) has(vm string) bool {
	_, ok := numbered(vm, g.Name+"-", g.Count)
	return ok
}
