package forwarder

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallowmere/ferry/internal/network/location"
)

// SetRights tells the checks of claims.h who may say what. A right that was in effect and still is, is in effect throughout.
// It keeps the list, so the caller must not change that. No call of it or of AddRights may overlap another.
//
// Routes wait meanwhile, so it reads the kernel's whole list only if it does not know what that has.
func (f *Forwarder) SetRights(rights []location.Right) (err error) {
	var had, wanted map[kernelRight]bool
	if f.knowsRights {
		changes, tenants := location.RightList{Rights: f.rights}.ChangesTo(location.RightList{Rights: rights}), map[uint32]bool{}
		for _, r := range slices.Concat(changes.Added, changes.Removed) {
			tenants[r.VNI] = true
		}
		had, wanted = entriesOf(f.rights, tenants), entriesOf(rights, tenants)
	} else {
		had, wanted = map[kernelRight]bool{}, entriesOf(rights, nil)
		err = each(f.kernel.Rights, func(right kernelRight, _ uint8) { had[right] = true })
	}
	var revoked []kernelRight
	for right := range had {
		if !wanted[right] {
			revoked = append(revoked, right)
		}
		delete(wanted, right)
	}
	// The kinds that allow are the later ones. They go in before those that forbid, and out after them.
	byKind := func(a, b kernelRight) int { return int(a.Kind) - int(b.Kind) }
	for _, right := range slices.Backward(slices.SortedFunc(maps.Keys(wanted), byKind)) {
		err = errors.Join(err, f.kernel.Rights.Put(right, uint8(1)))
	}
	slices.SortFunc(revoked, byKind)
	for _, right := range revoked {
		err = errors.Join(err, remove(f.kernel.Rights, right))
	}
	if f.rights, f.knowsRights = rights, err == nil; err != nil {
		return fmt.Errorf("list the holders of virtual IPs and the third parties: %w", err)
	}
	return nil
}

// entriesOf is what the kernel needs for the rights in those tenants, or in all if that is nil.
func entriesOf(rights []location.Right, tenants map[uint32]bool) map[kernelRight]bool {
	bits := allBits[kernelRight]()
	entries := map[kernelRight]bool{{Bits: bits, Kind: kernelRightKindRIGHTS_LISTED}: true}
	for _, r := range rights {
		switch ip := (kernelIp6{Bytes: r.Addr.As16()}); {
		case tenants != nil && !tenants[r.VNI]:
		case r.IsThirdParty():
			entries[kernelRight{Bits: bits, Ip: ip, Kind: kernelRightKindTHIRD_PARTY}] = true
		default:
			if r.MAC != [6]byte{} {
				entries[holderOf(r)] = true
			}
			entries[kernelRight{Bits: bits, Vni: r.VNI, Ip: ip, Kind: kernelRightKindVIRTUAL}] = true
		}
	}
	return entries
}

// AddRights lets those VMs claim their addresses. It forbids nothing, since an address may have other holders.
func (f *Forwarder) AddRights(rights []location.Right) error {
	f.knowsRights = false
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
