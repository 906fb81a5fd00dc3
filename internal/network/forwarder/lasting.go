package forwarder

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"

	"github.com/cilium/ebpf"

	"github.com/tallowmere/ferry/internal/network/location"
)

// This file keeps in the kernel what the routes alone would not tell the next agent.

// MarkFilled notes that a reflector has sent all the routes, under that incarnation of the store.
func (f *Forwarder) MarkFilled(incarnation string) error {
	var value kernelFilling
	copy(value.Incarnation[:], incarnation)
	if err := f.kernel.Filled.Put(uint32(0), value); err != nil {
		return fmt.Errorf("note that the routes are whole: %w", err)
	}
	return nil
}

// Filled returns what MarkFilled has noted, if it has been called since the host booted.
func (f *Forwarder) Filled() (incarnation string, filled bool, err error) {
	var value kernelFilling
	err = f.kernel.Filled.Lookup(uint32(0), &value)
	if errors.Is(err, ebpf.ErrKeyNotExist) {
		return "", false, nil
	}
	return string(bytes.TrimRight(value.Incarnation[:], "\x00")), err == nil, err
}

// noteTombstone keeps the latest tombstone of a key. It stays when a later route comes, which beats it.
func (f *Forwarder) noteTombstone(route location.Route) error {
	value := kernelTombstone{Sequence: route.Sequence, Ip6: kernelIp6{Bytes: route.IP6.As16()}}
	if route.IP.Is4() {
		value.Ip = route.IP.As4()
	}
	return f.kernel.Tombstones.Put(key6Of(route.Key), value)
}

// Forget removes the tombstone of a key.
func (f *Forwarder) Forget(key location.Key) error { return remove(f.kernel.Tombstones, key6Of(key)) }

// Tombstones returns the last tombstone that was installed for each key. No call of Install may overlap it.
func (f *Forwarder) Tombstones() (tombstones []location.Route, err error) {
	err = each(f.kernel.Tombstones, func(key kernelKey6, value kernelTombstone) {
		tombstone := routeOf(key.Key, kernelRoute{Sequence: value.Sequence, Ip: value.Ip})
		tombstone.Host = netip.Addr{}
		if ip := netip.AddrFrom16(value.Ip6.Bytes); !ip.IsUnspecified() {
			tombstone.IP6 = ip
		}
		tombstones = append(tombstones, tombstone)
	})
	return tombstones, err
}
