package reflector

import (
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/network/reflector/reflectorv1"
)

// A third party without a key can have no session. It is a VTEP whose BGP is spoken from other
// addresses, as by a pair of switches. Nothing says which, so every third party that has a key
// counts as one of its speakers.

// keyless returns the third parties that have no key here, in order. The caller holds mu.
func (r *Reflector) keyless() (addrs []netip.Addr) {
	for _, right := range r.rights.list().Rights {
		if right.IsThirdParty() && r.config.Keys[right.Addr] == "" {
			addrs = append(addrs, right.Addr)
		}
	}
	return addrs
}

func (r *Reflector) keyed() *reflectorv1.Keyed {
	keyed := new(reflectorv1.Keyed)
	for addr := range r.config.Keys {
		keyed.Addrs = append(keyed.Addrs, numberOf(addr))
	}
	return keyed
}

// keylessIfServed returns the third parties that have a key at no reflector, once all the others
// have the routes and there is at least one. A reflector that has never answered may have any key.
func (c *Client) keylessIfServed(thirdParties []uint32, unconfirmed awaitedHosts) []uint32 {
	keyless := slices.Clone(thirdParties)
	for i := range c.reflectors {
		keyed, answered := c.keys.Load(i)
		if !answered {
			return nil
		}
		keyless = slices.DeleteFunc(keyless, func(addr uint32) bool { return slices.Contains(keyed.(*reflectorv1.Keyed).Addrs, addr) })
	}
	for addr := range unconfirmed {
		if !slices.Contains(keyless, addr) {
			return nil
		}
	}
	if len(keyless) == len(thirdParties) {
		return nil
	}
	return keyless
}
