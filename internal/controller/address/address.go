// Package address gives new VMs their place on a tenant's network.
//
// No two tenants get one VNI, and no two VMs of a tenant get one MAC or one IP
// address. The package does no I/O. Keeping others from handing out addresses
// at the same time is left to the caller.
package address

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

const vniCount = 1 << 24 // of which 0 is not used

// A Book holds the addresses that are taken.
type Book struct {
	tenants map[string]*network
	owners  map[uint32]string // tenants, by VNI

	allowsLarge bool
}

type network struct {
	vni      uint32
	settings fleet.Network // zero unless the tenant has a network of its own
	settled  bool          // by a VM whose record is known to be current
	usage    Usage
	macs     map[fleet.MAC]string // VMs, by address
	ips      map[netip.Addr]string
	virtual  map[netip.Addr]string // one of the VMs that may hold each
	highest  netip.Addr
}

// ErrFull is in the error of a VM for which its tenant's subnet has no address left.
var ErrFull = errors.New("no address is left")

// NewBook returns a book of those networks, in which no address is taken.
func NewBook(networks ...fleet.TenantNetwork) *Book {
	b := &Book{tenants: map[string]*network{}, owners: map[uint32]string{}}
	for _, n := range networks {
		b.network(n.Tenant, n.VNI).settings = n.Network
	}
	return b
}

// Note marks an existing VM's addresses as taken.
func (b *Book) Note(vm fleet.Spec) {
	b.NoteNetwork(vm)
	n := b.tenants[vm.Tenant]
	n.macs[vm.MAC] = vm.Name
	n.ips[vm.IP] = vm.Name
	if vm.IP6.IsValid() {
		n.ips[vm.IP6] = vm.Name
	}
	for _, addr := range vm.Virtual.All() {
		n.virtual[addr] = vm.Name
	}
	if n.highest.Less(vm.IP) {
		n.highest = vm.IP
	}
}

// Reserve marks the addresses of something that has no record as taken.
func (b *Book) Reserve(tenant, holder string, nic fleet.NIC) {
	n := b.network(tenant, nic.VNI)
	n.macs[nic.MAC] = holder
	n.ips[nic.IP] = holder
	if nic.IP6.IsValid() {
		n.ips[nic.IP6] = holder
	}
}

// NoteNetwork notes only which network a VM is on. That is enough, and far quicker,
// for a tenant that will be assigned nothing.
//
// A VM's copy of its network outranks the network's own record. They differ only if the
// store has lost writes, and hosts put back the records of VMs alone.
func (b *Book) NoteNetwork(vm fleet.Spec) {
	n := b.network(vm.Tenant, vm.VNI)
	if n.vni != vm.VNI {
		b.owners[vm.VNI] = vm.Tenant
	}
	if !n.settled {
		n.vni, n.settings = vm.VNI, vm.Network
	}
	n.usage.Count++
	if n.usage.First == "" || vm.Name < n.usage.First {
		n.usage.First = vm.Name
	}
}

// Settle gives a tenant the network of a VM that has been noted, and whose record is known to be
// current. A restored record may be of a VM that was deleted, with its network.
func (b *Book) Settle(vm fleet.Spec) {
	n := b.tenants[vm.Tenant]
	n.vni, n.settings, n.settled = vm.VNI, vm.Network, true
}

func (b *Book) network(tenant string, vni uint32) *network {
	n := b.tenants[tenant]
	if n == nil {
		n = &network{vni: vni, macs: map[fleet.MAC]string{}, ips: map[netip.Addr]string{}, virtual: map[netip.Addr]string{}}
		b.tenants[tenant] = n
		b.owners[vni] = tenant
	}
	return n
}

// Assign fills in what a new VM leaves out of its NIC, checks what it states,
// and marks it all as taken.
func (b *Book) Assign(vm *fleet.Spec) (err error) {
	vm.VNI, err = b.vni(vm.Tenant, vm.VNI)
	if err != nil {
		return err
	}
	n := b.network(vm.Tenant, vm.VNI)
	if vm.MAC == (fleet.MAC{}) {
		vm.MAC = n.freeMAC()
	}
	vm.Network = n.settings
	vm.Virtual = Change{}.Apply(vm.Virtual)
	n.offerGateway(vm)
	if !vm.IP.IsValid() {
		vm.IP = n.freeIP(*vm)
	}
	if !vm.IP.IsValid() {
		return fmt.Errorf("%w in %s; delete a VM of tenant %s, or use another tenant", ErrFull, n.settings.OrDefault().Subnet, vm.Tenant)
	}
	if !vm.IP6.IsValid() && n.settings.Subnet6.IsValid() {
		vm.IP6 = n.freeIP6(*vm)
		if !vm.IP6.IsValid() {
			return fmt.Errorf("%w in %s; delete a VM of tenant %s, or use another tenant", ErrFull, n.settings.Subnet6, vm.Tenant)
		}
	}
	if other := n.macs[vm.MAC]; other != "" {
		return fmt.Errorf("%s already has %s; leave out --mac, and Ferry assigns one", other, vm.MAC)
	}
	if err := cmp.Or(n.check(vm.IP, "--ip"), n.check(vm.IP6, "--ip6")); err != nil {
		return err
	}
	if err := cmp.Or(n.checkNotVirtual(*vm), b.CheckVirtual(*vm), b.checkSize(*vm)); err != nil {
		return err
	}
	b.Note(*vm)
	return nil
}

// check says why a new VM cannot have ip, which flag sets.
func (n *network) check(ip netip.Addr, flag string) error {
	if !ip.IsValid() {
		return nil
	}
	if other := n.ips[ip]; other != "" {
		return fmt.Errorf("%s already has %s; leave out %s, and Ferry assigns one", other, ip, flag)
	}
	return n.settings.CheckAddr(ip)
}

// vni starts from a hash of the tenant's name, so that a tenant keeps its
// network through a time when it has no VMs, or the store has lost them.
func (b *Book) vni(tenant string, wanted uint32) (uint32, error) {
	if n := b.tenants[tenant]; n != nil {
		if wanted != 0 && wanted != n.vni {
			return 0, fmt.Errorf("tenant %s has VNI %d, not %d; leave the VNI out", tenant, n.vni, wanted)
		}
		return n.vni, nil
	}
	if wanted != 0 {
		if owner := b.owners[wanted]; owner != "" {
			return 0, fmt.Errorf("VNI %d belongs to tenant %s; leave the VNI out, and Ferry assigns one", wanted, owner)
		}
		return wanted, nil
	}
	hash := fnv.New32a()
	hash.Write([]byte(tenant))
	vni := hash.Sum32() % vniCount
	for vni == 0 || b.owners[vni] != "" {
		vni = (vni + 1) % vniCount
	}
	return vni, nil
}

// freeMAC is random, so that it is not one that a deleted VM had.
func (n *network) freeMAC() fleet.MAC {
	for {
		r := rand.Uint64()
		mac := fleet.MAC{0x02, byte(r), byte(r >> 8), byte(r >> 16), byte(r >> 24), byte(r >> 32)}
		if n.macs[mac] == "" {
			return mac
		}
	}
}

// isUnused reports whether ip is neither the address nor a virtual IP of any VM, the new one included.
func (n *network) isUnused(ip netip.Addr, vm fleet.Spec) bool {
	return n.ips[ip] == "" && n.virtual[ip] == "" && !slices.Contains(vm.Virtual.All(), ip)
}

// isFree reports whether ip may go to a VM that did not ask for it.
func (n *network) isFree(ip netip.Addr, vm fleet.Spec) bool {
	return n.isUnused(ip, vm) && ip != n.settings.Gateway && ip != n.settings.Gateway6
}

// freeIP fills gaps last, as neighbours may still have a deleted VM's address
// in their ARP caches. If the subnet is full, it returns the zero Addr.
func (n *network) freeIP(vm fleet.Spec) netip.Addr {
	subnet, end := n.settings.OrDefault().Subnet, n.settings.DHCPServer()
	for _, after := range []netip.Addr{n.highest, subnet.Addr()} {
		for ip := after.Next(); subnet.Contains(ip) && ip.Less(end); ip = ip.Next() {
			if n.isFree(ip, vm) {
				return ip
			}
		}
	}
	return netip.Addr{}
}

// freeIP6 prefers the address that a guest derives from its MAC, which needs no
// DHCPv6 client. If the subnet is full, it returns the zero Addr.
func (n *network) freeIP6(vm fleet.Spec) netip.Addr {
	subnet := n.settings.Subnet6
	if vm.IP == n.settings.Gateway && n.isUnused(n.settings.Gateway6, vm) {
		return n.settings.Gateway6
	}
	if ip := vm.MAC.Address6(subnet); subnet.Bits() <= 64 && n.isFree(ip, vm) {
		return ip
	}
	for ip := subnet.Addr().Next(); subnet.Contains(ip); ip = ip.Next() {
		if n.isFree(ip, vm) {
			return ip
		}
	}
	return netip.Addr{}
}
