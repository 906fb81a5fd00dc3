package forwarder

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/cilium/ebpf"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A deleted VM's address may pass to another VM, and their routes can come in either order: a session,
// a datagram and the controller each bring some. The last one has the address, until its route ends.

type tenantAddr struct {
	vni uint32
	ip  netip.Addr
}

// bind answers for ip, which is entry in table, with key's MAC. It notes whom that displaces. The caller holds routing.
func (f *Forwarder) bind(table *ebpf.Map, entry any, key location.Key, ip netip.Addr) error {
	var owner kernelMac
	switch err := table.Lookup(entry, &owner); {
	case err == nil && owner.Bytes == key.MAC:
		return nil
	case err == nil:
		f.noteDisplaced(key.VNI, ip, append(f.displacedBesides(key, ip), owner.Bytes))
	case !errors.Is(err, ebpf.ErrKeyNotExist):
		return err
	}
	return table.Put(entry, kernelMac{Bytes: key.MAC})
}

// unbind undoes bind, and gives the address back to the VM that it displaced.
func (f *Forwarder) unbind(table *ebpf.Map, entry any, key location.Key, ip netip.Addr) error {
	others := f.displacedBesides(key, ip)
	f.noteDisplaced(key.VNI, ip, others)
	var owner kernelMac
	switch err := table.Lookup(entry, &owner); {
	case errors.Is(err, ebpf.ErrKeyNotExist):
		return nil
	case err != nil || owner.Bytes != key.MAC:
		return err
	case len(others) == 0:
		return remove(table, entry)
	}
	last := len(others) - 1
	f.noteDisplaced(key.VNI, ip, others[:last])
	return table.Put(entry, kernelMac{Bytes: others[last]})
}

// adoptDisplaced finds the routes that share an address, of those that an earlier agent has left.
func (f *Forwarder) adoptDisplaced() error {
	routes, err := f.Routes()
	first := make(map[tenantAddr]fleet.MAC, len(routes))
	for _, route := range routes {
		for _, ip := range []netip.Addr{route.IP, route.IP6} {
			addr := tenantAddr{route.VNI, ip}
			if mac, shared := first[addr]; shared {
				f.displaced[addr] = append(f.displaced[addr], mac, route.MAC) // unbind passes over the owner
			} else if ip.IsValid() {
				first[addr] = route.MAC
			}
		}
	}
	return err
}

func (f *Forwarder) displacedBesides(key location.Key, ip netip.Addr) []fleet.MAC {
	return slices.DeleteFunc(f.displaced[tenantAddr{key.VNI, ip}], func(mac fleet.MAC) bool { return mac == key.MAC })
}

func (f *Forwarder) noteDisplaced(vni uint32, ip netip.Addr, macs []fleet.MAC) {
	if f.displaced[tenantAddr{vni, ip}] = macs; len(macs) == 0 {
		delete(f.displaced, tenantAddr{vni, ip})
	}
}
