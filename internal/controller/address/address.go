// Package address gives new VMs their place on a tenant's network.
//
// No two tenants get one VNI, and no two VMs of a tenant get one MAC or one IP
// address. The package does no I/O. Keeping others from handing out addresses
// at the same time is left to the caller.
package address

import (
	"cmp"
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
}

type network struct {
	vni     uint32
	macs    map[fleet.MAC]string // VMs, by address
	ips     map[netip.Addr]string
	virtual map[netip.Addr]string // one of the VMs that may hold each
	highest netip.Addr
}

// NewBook returns a book in which nothing is taken.
func NewBook() *Book { return &Book{map[string]*network{}, map[uint32]string{}} }

// Note marks an existing VM's addresses as taken.
func (b *Book) Note(vm fleet.Spec) {
	n := b.network(vm.Tenant, vm.VNI)
	b.owners[vm.VNI] = vm.Tenant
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

// NoteNetwork marks only a VM's VNI as taken. That is enough, and far quicker,
// for a tenant that will be assigned nothing.
func (b *Book) NoteNetwork(vm fleet.Spec) { b.owners[vm.VNI] = vm.Tenant }

func (b *Book) network(tenant string, vni uint32) *network {
	if b.tenants[tenant] == nil {
		b.tenants[tenant] = &network{vni, map[fleet.MAC]string{}, map[netip.Addr]string{}, map[netip.Addr]string{}, fleet.TenantPrefix.Addr()}
	}
	return b.tenants[tenant]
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
	vm.Virtual = Change{}.Apply(vm.Virtual)
	n.offerGateway(vm)
	if !vm.IP.IsValid() {
		vm.IP = n.freeIP(vm.Virtual.All())
	}
	if other := n.macs[vm.MAC]; other != "" {
		return fmt.Errorf("%s already has %s; leave out --mac, and Ferry assigns one", other, vm.MAC)
	}
	if other := n.ips[vm.IP]; other != "" {
		return fmt.Errorf("%s already has %s; leave out --ip, and Ferry assigns one", other, vm.IP)
	}
	if err := cmp.Or(n.checkNotVirtual(*vm), b.CheckVirtual(*vm)); err != nil {
		return err
	}
	b.Note(*vm)
	return nil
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

// freeIP fills gaps last, as neighbours may still have a deleted VM's address
// in their ARP caches. If the range is full, it returns one that is taken.
func (n *network) freeIP(avoid []netip.Addr) netip.Addr {
	taken := func(ip netip.Addr) bool { return n.ips[ip] != "" || n.virtual[ip] != "" || slices.Contains(avoid, ip) }
	usable := func(ip netip.Addr) bool { return fleet.TenantPrefix.Contains(ip.Next()) } // not the broadcast address
	for next := n.highest.Next(); usable(next); next = next.Next() {
		if !taken(next) {
			return next
		}
	}
	ip := fleet.TenantPrefix.Addr().Next()
	for taken(ip) && usable(ip.Next()) {
		ip = ip.Next()
	}
	return ip
}
