package handover

import (
	"errors"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
)

// MaxDrift is how far a host may say that a VM's sequence has risen since its
// permit was issued. It allows for a thousand restores of the store between two
// moves of one VM.
const MaxDrift = 1 << 20

// Renewal returns the sequence that a controller must exceed when it renews a drifted record, given
// the one that its host reports. A liar may have used up the drift once, and the true host's claims add to that.
func Renewal(vm fleet.VM, reported uint32) uint32 {
	return max(vm.Sequence, uint32(min(int64(reported), int64(vm.Permit.Sequence)+2*MaxDrift)))
}

// CheckWrite fails unless replacing the record by next is a step that an honest
// host could take. The store runs it on every write by a host, so that a host
// which has been broken into can affect only the VMs that a controller put there.
//
// If next has another permit than the record, the caller must also verify that
// permit's signature. If it has the same one, CheckWrite lets no part of the
// Spec change, except to later settings. The caller must verify the signature of any new settings.
// If the write IsCountersigning, the caller must also check that the new signature is a later authority's.
func CheckWrite(host string, r Record, next fleet.VM) error {
	if next.WithNewerSettings(r.VM.Spec) != next.Spec || next.Permit != r.VM.Permit && next.Signed.Serial < next.Permit.SettingsSerial {
		return errors.New("the VM has had a later policy or later virtual IPs than those")
	}
	if IsCountersigning(host, r, next) {
		return nil
	}
	if newer := r.VM.WithNewerSettings(next.Spec); r.Exists && newer != r.VM.Spec {
		r.VM.Spec = newer
		if next == r.VM && host == next.Host && !next.Move.UnderWay() {
			return nil
		}
	}
	fromLaterHistory := r.precedesRestoreSeenBy(next.Spec, next.Permit)
	rises := next.Sequence != r.VM.Sequence
	switch {
	case rises && next.Sequence > fleet.MaxSequence, next.Move.UnderWay() && next.Sequence > fleet.MaxSequence-recoveryStep:
		return errors.New("the VM's sequence can rise no further")
	case r.Exists && next.Permit == r.VM.Permit:
		return checkUnderSamePermit(host, r, next)
	case next.Permit.Serial <= r.VM.Permit.Serial && !fromLaterHistory:
		return errors.New("the write needs a permit from a controller that is newer than the record's")
	case host != next.Permit.Host && host != next.Permit.To:
		return fmt.Errorf("the permit does not name %s", host)
	case opens(host, r, next) && r.VM.Reclaimed && next.Permit.Incarnation != r.Incarnation:
		// Opening a move ends the true host's right to overrule the record.
		return errors.New("the move was permitted before the store began again, and needs a new permit")
	case opens(host, r, next), (r.yieldsTo(next.Permit) || fromLaterHistory) && restores(host, r, next):
		return nil
	}
	return errors.New("the write neither opens the permitted move nor restores a lost record")
}

func checkUnderSamePermit(host string, r Record, next fleet.VM) error {
	vm := r.VM
	// After a restore the source's word alone does not abort a move for certain:
	// the store may have forgotten that the move settled.
	isSource := vm.Move.UnderWay() && host == vm.Host && !r.stale()
	isDestination := vm.Move.UnderWay() && host == vm.Move.To
	if next.Stopped && !vm.Stopped {
		vm.DiskGeneration = max(vm.DiskGeneration, next.DiskGeneration)
	}
	isOwnerAtRest := !vm.Move.UnderWay() && host == vm.Host && !r.stale()
	switch {
	case isOwnerAtRest && next != vm && (next == stopped(vm) || next == running(vm)),
		isSource && (next == aborted(vm) || next == recovered(vm)),
		isDestination && (next == aborted(vm) || next == settled(vm) && !r.stale()),
		isDestination && next.Move.Declined > vm.Move.Declined && next == declined(vm, next.Move.Declined),
		r.stale() && r.mayBeReclaimedBy(host) && !vm.Stopped && putsBack(host, r, vm, next),
		r.mayBeConfirmedBy(host) && next == confirmed(vm, r.Incarnation),
		r.mayBeReclaimedBy(host) && reclaims(host, r, vm, next):
		return nil
	}
	return fmt.Errorf("the write neither belongs to a move of %s, nor stops its VM, nor claims its VM after a restore", host)
}

func opens(host string, r Record, next fleet.VM) bool {
	atRestHere := !r.stale() && r.VM.Host == host && !r.VM.Move.UnderWay() && !r.VM.Stopped
	return atRestHere && next.Move.From == host && next == Open(r, next.Permit)
}

// restores reports whether next is what its permit proves, written by a
// host that runs the VM, may run it or has it stopped, or by a source that waits to hear how its move ended.
func restores(host string, r Record, next fleet.VM) bool {
	vm := rebuilt(next.Spec, next.Permit)
	if !next.Move.UnderWay() {
		kept := vm
		kept.DiskGeneration = next.DiskGeneration
		return reclaims(host, r, vm, next) || putsBack(host, r, kept, stopped(next))
	}
	vm.Sequence, vm.Incarnation = next.Sequence, next.Incarnation
	plausible := int64(next.Sequence) <= int64(next.Permit.Sequence)+MaxDrift
	return next == vm && host == vm.Host && plausible && next.Incarnation != r.Incarnation
}

// reclaims reports whether next is vm as host reclaims it, with a sequence that
// the record or the permit bears out.
func reclaims(host string, r Record, vm, next fleet.VM) bool {
	highest := int64(next.Sequence) - recoveryStep - restoreJump
	least := int64(r.VM.Sequence)
	most := max(least, int64(next.Permit.Sequence)+MaxDrift)
	return least <= highest && highest <= most && next == reclaimed(vm, host, r.Incarnation, uint32(highest))
}

// putsBack reports whether next is vm as host puts it back stopped, with a sequence that the record or
// the permit bears out.
func putsBack(host string, r Record, vm, next fleet.VM) bool {
	least := max(r.VM.Sequence, next.Permit.Sequence)
	plausible := least <= next.Sequence && int64(next.Sequence) <= max(int64(least), int64(next.Permit.Sequence)+MaxDrift)
	return plausible && next.Incarnation != r.Incarnation && next == putBack(vm, host, next.Incarnation, next.Sequence)
}
