package forwarder

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/ferry/internal/network/location"
)

// SetRights tells the checks of claims.h who may say what. A right that was in effect and still is, is in effect throughout.
func (f *Forwarder) SetRights(rights []location.Right) error {
	bits := allBits[kernelRight]()
	wanted := map[kernelRight]bool{{Bits: bits, Kind: kernelRightKindRIGHTS_LISTED}: true}
	for _, r := range rights {
		ip := kernelIp6{Bytes: r.Addr.As16()}
		if r.IsThirdParty() {
			wanted[kernelRight{Bits: bits, Ip: ip, Kind: kernelRightKindTHIRD_PARTY}] = true
			continue
		}
		wanted[holderOf(r)] = true
		wanted[kernelRight{Bits: bits, Vni: r.VNI, Ip: ip, Kind: kernelRightKindVIRTUAL}] = true
	}
	var revoked []kernelRight
	err := each(f.kernel.Rights, func(right kernelRight, _ uint8) {
		if !wanted[right] {
			revoked = append(revoked, right)
		}
		delete(wanted, right)
	})
	// The kinds that allow are the later ones. They go in before those that forbid, and out after them.
	byKind := func(a, b kernelRight) int { return int(a.Kind) - int(b.Kind) }
	for _, right := range slices.Backward(slices.SortedFunc(maps.Keys(wanted), byKind)) {
		err = errors.Join(err, f.kernel.Rights.Put(right, uint8(1)))
	}
	slices.SortFunc(revoked, byKind)
	for _, right := range revoked {
		err = errors.Join(err, remove(f.kernel.Rights, right))
	}
	if err != nil {
		return fmt.Errorf("list the holders of virtual IPs and the third parties: %w", err)
	}
	return nil
}

// AddRights lets those VMs claim their addresses. It forbids nothing, since an address may have other holders.
func (f *Forwarder) AddRights(rights []location.Right) error {
	for _, r := range rights {
		if err := f.kernel.Rights.Put(holderOf(r), uint8(1)); err != nil {
			return fmt.Errorf("list a holder of %s: %w", r.Addr, err)
		}
	}
	return nil
}

func holderOf(r location.Right) kernelRight {
	return kernelRight{Bits: allBits[kernelRight](), Vni: r.VNI, Ip: kernelIp6{Bytes: r.Addr.As16()}, Mac: kernelMac{Bytes: r.MAC}, Kind: kernelRightKindHOLDER}
}
