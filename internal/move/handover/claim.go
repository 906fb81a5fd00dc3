package handover

import (
	"errors"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
)

const (
	// recoveryStep skips the sequence that was set aside for a move's destination.
	recoveryStep = 2

	// restoreJump lifts a sequence clear of any that a restored store has
	// forgotten. Those are at most a few above the running copy's own: one set aside
	// for a destination, and a recovery's.
	restoreJump = 1000

	// bootJump does that for a VM that has no running copy, and so may have gone on through many moves
	// and restores. It also puts the boot's permit a restoreJump above any backup from those times.
	bootJump = 64 * restoreJump
)

// ErrDeleted means that an operator deleted the VM while its host could not be
// reached. It keeps running, but has no place on the network.
var ErrDeleted = errors.New("the ledger says that it was deleted")

// ErrDrifted means that the copy's sequence is too far above its permit's for the store to take the
// host's word. The host has the record, and a controller has yet to raise its sequence.
var ErrDrifted = errors.New("its sequence needs a new permit, which a controller gives by itself")

// Claim returns the record as it must be, given that a copy with this label
// runs on host and is in no move. The agent swaps until the two agree, and only
// then takes the record's sequence for its own.
//
// A running copy is the truth and the ledger follows it. That one rule settles
// a move, aborts one, and repairs a restored store. An error means that the
// ledger cannot follow; the VM is never killed for that.
//
// Of the copy's settings and the record's, the later ones hold.
func Claim(r Record, spec fleet.Spec, label Label, host string) (fleet.VM, error) {
	spec = spec.WithNewerSettings(r.VM.Spec)
	vm, err := claimPlace(r, spec, label, host)
	vm.Spec = vm.WithNewerSettings(spec)
	return vm, err
}

func claimPlace(r Record, spec fleet.Spec, label Label, host string) (fleet.VM, error) {
	vm := r.VM
	highest := func(permit fleet.Permit) uint32 {
		return max(vm.Sequence, min(label.Sequence, permit.Sequence+MaxDrift))
	}
	switch {
	case !r.Exists && r.Incarnation == label.Incarnation:
		return vm, ErrDeleted
	case r.yieldsTo(label.Permit), r.precedesRestoreSeenBy(spec, label.Permit):
		return reclaimed(rebuilt(spec, label.Permit), host, r.Incarnation, highest(label.Permit)), nil
	case !r.Exists:
		return vm, errors.New("the store has lost its record, and the VM is older than permits; restore a backup of the store")
	case vm.NIC != spec.NIC:
		return vm, fmt.Errorf("the ledger has another VM of that name, on %s", vm.Host)
	case r.mayBeConfirmedBy(host) && label.Sequence == vm.Sequence && label.Permit == vm.Permit:
		// The store has forgotten nothing about this VM, so its route can stay as it is.
		return confirmed(vm, r.Incarnation), nil
	case r.mayBeReclaimedBy(host) && (vm.Host == host || label.Move.ID == vm.Move.ID):
		// A destination claims only for the copy that the move brought, not for a stray one.
		return reclaimed(vm, host, r.Incarnation, highest(vm.Permit)), nil
	case vm.Host == host && vm.Move.UnderWay() && label.Sequence == vm.Sequence+recoveryStep:
		return recovered(vm), nil // the source had redirected: see Source.heard
	case vm.Host == host && vm.Reclaimed && vm.Sequence < label.Sequence:
		return vm, ErrDrifted
	case vm.Host == host && vm.Move.UnderWay():
		return aborted(vm), nil
	case vm.Host == host:
		return running(vm), nil
	case label.stateIn(r) == fleet.Open && vm.Move.To == host:
		return settled(vm), nil
	}
	return vm, fmt.Errorf("the ledger gives it to %s at sequence %d; see `ferry audit`", vm.Host, vm.Sequence)
}

// Agree returns the label of a running copy once Claim has nothing to change in
// the record.
func (l Label) Agree(r Record) Label {
	l.Sequence, l.Incarnation, l.Permit = r.VM.Sequence, r.Incarnation, r.VM.Permit
	return l
}

// Open returns the record with the permitted move opened, for the owner to swap
// in. That sets the next sequence aside for the destination. The record must be
// one in which Claim has nothing to change.
func Open(r Record, permit fleet.Permit) fleet.VM {
	vm := r.VM
	vm.Permit, vm.Move, vm.Reclaimed, vm.AbortPresumed = permit, permit.Move(), false, false
	return vm
}

// Opened reports whether the record has the move open, for this running copy.
func (l Label) Opened(r Record, id string) bool {
	sameEpoch := l.Sequence == r.VM.Sequence && l.Incarnation == r.Incarnation
	return r.VM.Move.ID == id && r.VM.Move.UnderWay() && !r.stale() && sameEpoch
}

// Names reports whether the record has just this move open, with a permit for it,
// so that its destination may stage a copy.
func Names(r Record, move fleet.Move) bool {
	move.State = fleet.Open
	return !r.stale() && r.VM.Move == move && r.VM.Permit.Move() == move
}

// MayBoot reports whether host may start the VM afresh: it is the owner, the VM is not
// stopped, its disk is on record, and no other host has ever had a copy. A stale record can say
// that only of an External VM, which never moves.
func MayBoot(r Record, spec fleet.Spec, host string) bool {
	trusted := !r.stale() || r.Exists && spec.Hypervisor == fleet.External
	diskIsKnown := spec.Guest.Disk == "" || spec.Guest.DiskID != ""
	return trusted && diskIsKnown && r.VM.Spec == spec && r.VM.Host == host && r.VM.Move.ID == "" && !r.VM.Stopped
}

// yieldsTo reports whether the holder of a permit knows better than the record.
// That is so if the permit is newer, and the record is missing, is from before a
// restore, or has since been claimed by a host that may have been lying.
func (r Record) yieldsTo(permit fleet.Permit) bool {
	return (r.stale() || r.VM.Reclaimed) && permit.Serial > r.VM.Permit.Serial
}

// precedesRestoreSeenBy reports whether the record comes from a backup, and the permit was issued
// for the same VM after a restore or a wipe that the backup does not know. Such a permit is the
// newer of the two even if its serial is lower, as it is when its controller's clock was slow.
func (r Record) precedesRestoreSeenBy(spec fleet.Spec, permit fleet.Permit) bool {
	sameVM := r.Exists && r.VM.NIC == spec.NIC
	// A host that puts a record back chooses its sequence, but cannot choose its permit's.
	known := max(r.VM.Sequence, r.VM.Permit.Sequence)
	return sameVM && r.stale() && int64(permit.Sequence) >= int64(known)+restoreJump
}

// mayBeConfirmedBy reports whether the record is from before the store began again, and has the
// VM running on host and in no move.
func (r Record) mayBeConfirmedBy(host string) bool {
	return r.Exists && r.stale() && r.VM.Host == host && !r.VM.Move.UnderWay() && !r.VM.Stopped
}

// mayBeReclaimedBy reports whether, for all that the record shows, the VM may run
// on host because of something that a restored store has forgotten.
func (r Record) mayBeReclaimedBy(host string) bool {
	vm := r.VM
	mayHaveArrived := vm.Move.To == host && (vm.AbortPresumed || r.stale() && vm.Move.UnderWay())
	return r.Exists && (mayHaveArrived || r.stale() && vm.Host == host)
}

// The functions below are all the changes that hosts make to a record, with Open and those of stop.go.
// CheckWrite holds a host to them.

// aborted ends an open move, and leaves the VM with its source.
func aborted(vm fleet.VM) fleet.VM {
	vm.Move.State, vm.Move.Declined = fleet.Aborted, 0
	return vm
}

// declined notes that the destination will never commit one pause of an open move.
func declined(vm fleet.VM, pause int) fleet.VM {
	vm.Move.Declined = pause
	return vm
}

// settled ends an open move, and gives the VM to its destination.
func settled(vm fleet.VM) fleet.VM {
	vm.Host, vm.Sequence = vm.Move.To, vm.Sequence+1
	vm.Move.State, vm.Move.Declined = fleet.Settled, 0
	return vm
}

// recovered aborts an open move whose destination may have advertised the VM, or been redirected to.
func recovered(vm fleet.VM) fleet.VM {
	vm.Sequence += recoveryStep
	return aborted(vm)
}

// rebuilt is all that a permit proves of a record that the store has lost. The
// caller sets its sequence and incarnation.
func rebuilt(spec fleet.Spec, permit fleet.Permit) fleet.VM {
	return fleet.VM{Spec: spec, Host: permit.Host, Move: permit.Move(), Permit: permit}
}

// IsOnlyConfirmedBy reports whether next says only that the record is still true. No move ends by such a swap.
func (r Record) IsOnlyConfirmedBy(next fleet.VM) bool {
	return r.Exists && !r.VM.Move.UnderWay() && next == confirmed(r.VM, r.Incarnation)
}

// confirmed is a record that its host has found to be still true. The host may be lying, so the
// record counts as Reclaimed, and yields to the holder of a newer permit.
func confirmed(vm fleet.VM, incarnation string) fleet.VM {
	vm.Incarnation = incarnation
	vm.Reclaimed = true
	return vm
}

// reclaimed gives the VM to host after a restore, at a sequence that no other
// host can have used. highest is the highest sequence that host knows of.
func reclaimed(vm fleet.VM, host, incarnation string, highest uint32) fleet.VM {
	switch {
	case host == vm.Move.To && (vm.Move.UnderWay() || vm.AbortPresumed):
		vm.Move.State, vm.AbortPresumed = fleet.Settled, false
	case vm.Move.UnderWay():
		vm.Move.State, vm.AbortPresumed = fleet.Aborted, true
	}
	vm.Host, vm.Incarnation, vm.Reclaimed, vm.Move.Declined = host, incarnation, true, 0
	vm.Sequence = highest + recoveryStep + restoreJump
	return running(vm)
}
