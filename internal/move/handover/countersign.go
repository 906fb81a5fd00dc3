package handover

import "github.com/tallowmere/ferry/internal/fleet"

// A rotation of the authority signs every permit again. A backup from before it brings back the old
// signatures, with which nobody could put a record back later. So a host offers the store its own.

// Countersigned returns the record with the signatures that host has, given its spec and permit. It returns
// false unless those are other signatures of the record's own permit. Only the store can say which are newer.
func Countersigned(r Record, spec fleet.Spec, permit fleet.Permit, host string) (next fleet.VM, differs bool) {
	next = r.VM
	unsigned := permit // a rotation also binds a permit of release 0.1 to the VM's settings
	unsigned.Signature, unsigned.SettingsSerial, unsigned.SettingsDigest = next.Permit.Signature, next.Permit.SettingsSerial, next.Permit.SettingsDigest
	samePermit := r.Exists && unsigned == next.Permit && permit.Signature != next.Permit.Signature && permit.SettingsSerial >= next.Permit.SettingsSerial
	// A move's own swaps must find the record as its hosts left it.
	mayWrite := (host == permit.Host || host == permit.To) && (r.stale() || !next.Move.UnderWay())
	if !samePermit || !mayWrite {
		return next, false
	}
	next.Permit = permit
	if spec.Signed.Serial > 0 && spec.Signed.Serial >= next.Signed.Serial {
		next.Spec = next.WithSettings(spec.Settings())
	}
	return next, true
}

// IsCountersigning reports whether a host's write is one that Countersigned gives.
func IsCountersigning(host string, r Record, next fleet.VM) bool {
	want, differs := Countersigned(r, next.Spec, next.Permit, host)
	return differs && next == want
}
