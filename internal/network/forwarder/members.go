package forwarder

import (
	"errors"
	"fmt"

	"github.com/cilium/ebpf"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A memberList is the VMs to which a tenant's broadcasts and multicasts are copied:
// all that have a route. A move does not change it. The host has one for each tenant
// with a port here, and keeps the kernel's copy in step. Forwarder.routing guards it.
type memberList struct {
	numbers map[fleet.MAC]uint32
	free    []uint32           // the numbers of members that have gone
	waiting map[fleet.MAC]bool // the members beyond maxMembers, which have no number
	ports   map[uint32]bool    // the tenant's on this host, by interface index
}

func newMemberList() *memberList {
	return &memberList{numbers: map[fleet.MAC]uint32{}, waiting: map[fleet.MAC]bool{}, ports: map[uint32]bool{}}
}

// span is one more than the highest number that a member has had.
func (l *memberList) span() uint32 { return uint32(len(l.numbers) + len(l.free)) }

func memberOf(vni, number uint32) kernelMember {
	return kernelMember{Bits: allBits[kernelMember](), Vni: vni, Number: number}
}

// joinTenant notes a port, and lists its tenant's members unless they are listed.
func (f *Forwarder) joinTenant(vni, ifindex uint32) error {
	f.listing.Lock()
	defer f.listing.Unlock()
	if !f.addPort(vni, ifindex) {
		return nil
	}
	if err := f.listMembers(vni); err != nil {
		return errors.Join(fmt.Errorf("list the VMs of VNI %d: %w", vni, err), f.leaveTenant(vni, ifindex))
	}
	return nil
}

// addPort reports whether the tenant's members have yet to be listed.
func (f *Forwarder) addPort(vni, ifindex uint32) (unlisted bool) {
	f.routing.Lock()
	defer f.routing.Unlock()
	if f.tenants[vni] == nil {
		f.tenants[vni] = newMemberList()
		unlisted = true
	}
	f.tenants[vni].ports[ifindex] = true
	return unlisted
}

// listMembers adds each of the tenant's routes to its list. Reading the whole table takes
// milliseconds, so routes go on being installed meanwhile, and update the list themselves.
func (f *Forwarder) listMembers(vni uint32) error {
	var found []location.Key
	err := f.eachRoute(func(route location.Route) {
		if route.VNI == vni {
			found = append(found, route.Key)
		}
	})
	for _, key := range found {
		err = errors.Join(err, f.addMemberIfRouted(key))
	}
	f.routing.Lock()
	defer f.routing.Unlock()
	return errors.Join(err, f.putTenant(vni))
}

func (f *Forwarder) addMemberIfRouted(key location.Key) error {
	f.routing.Lock()
	defer f.routing.Unlock()
	_, routed, err := f.lookupOnce(key)
	if !routed {
		return err
	}
	return f.addMember(key)
}

// addMember does nothing unless the tenant is listed. The caller holds routing.
func (f *Forwarder) addMember(key location.Key) error {
	list := f.tenants[key.VNI]
	if list == nil {
		return nil
	}
	if _, listed := list.numbers[key.MAC]; listed {
		return nil
	}
	if len(list.numbers) == maxMembers {
		list.waiting[key.MAC] = true
		return f.putTenant(key.VNI)
	}
	number := list.span()
	if len(list.free) > 0 {
		number = list.free[0]
	}
	if err := f.kernel.Members.Put(memberOf(key.VNI, number), kernelMac{Bytes: key.MAC}); err != nil {
		return err
	}
	list.numbers[key.MAC] = number
	delete(list.waiting, key.MAC)
	if len(list.free) > 0 {
		list.free = list.free[1:]
	}
	return f.putTenant(key.VNI)
}

// removeMember undoes addMember. The caller holds routing.
func (f *Forwarder) removeMember(key location.Key) error {
	list := f.tenants[key.VNI]
	if list == nil {
		return nil
	}
	number, listed := list.numbers[key.MAC]
	if !listed {
		delete(list.waiting, key.MAC)
		return f.putTenant(key.VNI)
	}
	if err := remove(f.kernel.Members, memberOf(key.VNI, number)); err != nil {
		return err
	}
	delete(list.numbers, key.MAC)
	list.free = append(list.free, number)
	for mac := range list.waiting { // any one of them takes the number
		return f.addMember(location.Key{VNI: key.VNI, MAC: mac})
	}
	return f.putTenant(key.VNI)
}

// putTenant tells the kernel how far a list goes. The caller holds routing.
func (f *Forwarder) putTenant(vni uint32) error {
	list := f.tenants[vni]
	if list == nil {
		return nil
	}
	tenant := kernelTenant{Numbers: list.span()}
	if len(list.waiting) > 0 {
		tenant.TooLarge = 1
	}
	return errors.Join(f.kernel.Tenants.Put(vni, tenant), f.kernel.Vacancies.Put(vni, uint32(len(list.free))))
}

// leaveTenant undoes joinTenant. The list goes with the tenant's last port.
func (f *Forwarder) leaveTenant(vni, ifindex uint32) error {
	f.routing.Lock()
	defer f.routing.Unlock()
	err := remove(f.kernel.SpentUntil, kernelSender{Ifindex: ifindex, Vni: vni})
	list := f.tenants[vni]
	if list == nil {
		return err
	}
	delete(list.ports, ifindex)
	if len(list.ports) > 0 {
		return err
	}
	return errors.Join(err, f.dropList(vni))
}

func (f *Forwarder) dropList(vni uint32) error {
	err := errors.Join(remove(f.kernel.Tenants, vni), remove(f.kernel.Vacancies, vni))
	for _, number := range f.tenants[vni].numbers {
		err = errors.Join(err, remove(f.kernel.Members, memberOf(vni, number)))
	}
	delete(f.tenants, vni)
	return errors.Join(err, remove(f.kernel.SpentUntil, kernelSender{Ifindex: uint32(f.tunnel.Attrs().Index), Vni: vni}))
}

// adoptMemberLists takes over the lists that an earlier agent left, with their numbers,
// and finishes any change in which that agent was interrupted.
func (f *Forwarder) adoptMemberLists() error {
	f.tenants = map[uint32]*memberList{}
	err := errors.Join(
		each(f.kernel.Guests, func(ifindex uint32, guest kernelGuest) { f.addPort(guest.Key.Vni, ifindex) }),
		each(f.kernel.Members, f.adoptMember),
	)
	if err != nil || len(f.tenants) == 0 {
		return err
	}
	for _, list := range f.tenants {
		list.findFreeNumbers()
	}
	errRead := f.eachRoute(func(route location.Route) { err = errors.Join(err, f.addMember(route.Key)) })
	for vni, list := range f.tenants {
		err = errors.Join(err, f.putTenant(vni))
		if len(list.ports) == 0 {
			err = errors.Join(err, f.dropList(vni))
		}
	}
	return errors.Join(errRead, err)
}

func (f *Forwarder) adoptMember(member kernelMember, mac kernelMac) {
	if f.tenants[member.Vni] == nil {
		f.tenants[member.Vni] = newMemberList()
	}
	f.tenants[member.Vni].numbers[mac.Bytes] = member.Number
}

func (l *memberList) findFreeNumbers() {
	taken := map[uint32]bool{}
	for _, number := range l.numbers {
		taken[number] = true
	}
	for number := uint32(0); len(taken) > 0; number++ {
		if !taken[number] {
			l.free = append(l.free, number)
		}
		delete(taken, number)
	}
}

// each visits the entries of a table that nothing is changing.
func each[K, V any](table *ebpf.Map, visit func(K, V)) error {
	var key K
	var value V
	entries := table.Iterate()
	for entries.Next(&key, &value) {
		visit(key, value)
	}
	return entries.Err()
}
