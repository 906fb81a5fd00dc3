package forwarder

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/cilium/ebpf"

	"github.com/tallowmere/ferry/internal/network/location"
)

// Routes' IPv6 addresses have tables of their own, so that a route without one costs nothing there.

// ip6Of returns the IPv6 address of key's route, if it has one.
func (t *Table) ip6Of(key location.Key) (netip.Addr, error) {
	var ip kernelIp6
	err := t.routes6.Lookup(key6Of(key), &ip)
	if errors.Is(err, ebpf.ErrKeyNotExist) {
		return netip.Addr{}, nil
	}
	if err != nil {
		return netip.Addr{}, fmt.Errorf("look up the IPv6 address of %s: %w", key, err)
	}
	return netip.AddrFrom16(ip.Bytes), nil
}

// addIP6s fills in the IPv6 addresses of routes.
func (t *Table) addIP6s(routes []location.Route) (err error) {
	if errors.Is(t.routes6.NextKey(nil, new(kernelKey6)), ebpf.ErrKeyNotExist) {
		return nil
	}
	for i, route := range routes {
		if routes[i].IP6, err = t.ip6Of(route.Key); err != nil {
			return err
		}
	}
	return nil
}

// bind6 answers solicitations with route's MAC.
func (f *Forwarder) bind6(route location.Route) error {
	if err := f.bind(f.kernel.Addresses6, address6Of(route), route.Key, route.IP6); err != nil {
		return err
	}
	return f.routes6.Put(key6Of(route.Key), kernelIp6{Bytes: route.IP6.As16()})
}

// unbind6 undoes bind6.
func (f *Forwarder) unbind6(route location.Route) error {
	if err := f.unbind(f.kernel.Addresses6, address6Of(route), route.Key, route.IP6); err != nil {
		return err
	}
	return remove(f.routes6, key6Of(route.Key))
}

func address6Of(route location.Route) kernelAddress6 {
	return kernelAddress6{Bits: allBits[kernelAddress6](), Vni: route.VNI, Ip: kernelIp6{Bytes: route.IP6.As16()}}
}

func key6Of(key location.Key) kernelKey6 {
	return kernelKey6{Bits: allBits[kernelKey6](), Key: keyOf(key)}
}
