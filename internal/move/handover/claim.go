package handover

import (
	"errors"
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
)

// restoreJump lifts a sequence clear of any that a restored store has
// forgotten. Those are at most a few above the running copy's own: one set aside
// for a destination, and a recovery's.
const restoreJump = 1000

// ErrDeleted means that an operator deleted the VM while its host could not be
// reached. It keeps running, but has no place on the network.
var ErrDeleted = errors.New("the ledger says that it was deleted")

// Claim returns the record as it must be, given that a copy with this label
// runs on host and is in no move. The agent swaps until the two agree, and only
// then takes the record's sequence for its own.
//
// A running copy is the truth and the ledger follows it. That one rule settles
// a move, aborts one, and repairs a restored store. An error means that the
// ledger cannot follow; the VM is never killed for that.
func Claim(r Record, spec fleet.Spec, label Label, host string) (fleet.VM, error) {
	vm := r.VM
	switch {
	case !r.Exists && r.Incarnation == label.Incarnation:
		return vm, ErrDeleted
	case !r.stale() && vm.NIC != spec.NIC:
		return vm, fmt.Errorf("the ledger has another VM of that name, on %s", vm.Host)
	case r.stale():
		if !r.Exists || vm.NIC != spec.NIC || vm.Sequence < label.Sequence {
			r.VM.Spec = spec
		}
		return takeOver(r, label, host), nil
	case vm.Host == host:
		if vm.Move.UnderWay() {
			vm.Move = ended(vm.Move, host)
		}
		return vm, nil
	case label.stateIn(r) == fleet.Open && vm.Move.To == host:
		vm.Host, vm.Sequence, vm.Move = host, label.Sequence, ended(vm.Move, host)
		return vm, nil
	}
	return vm, fmt.Errorf("the ledger gives it to %s at sequence %d; was this host declared fenced while it ran?", vm.Host, vm.Sequence)
}

// Agree returns the label of a running copy once Claim has nothing to change in
// the record.
func (l Label) Agree(r Record) Label {
	l.Sequence, l.Incarnation = r.VM.Sequence, r.Incarnation
	return l
}

// Open returns the record with a move opened, for the owner to swap in. That sets
// the next sequence aside for the destination. The record must be one in which Claim has nothing to change.
func Open(r Record, id, to string) fleet.VM {
	vm := r.VM
	vm.Move = fleet.Move{ID: id, From: vm.Host, To: to, State: fleet.Open}
	return vm
}

// Opened reports whether the record has the move open, for this running copy.
func (l Label) Opened(r Record, id string) bool {
	return r.VM.Move.ID == id && r.VM.Move.State == fleet.Open && !r.stale() && l == l.Agree(r)
}

// Names reports whether the record has just this move open, so that its
// destination may stage a copy.
func Names(r Record, move fleet.Move) bool {
	move.State = fleet.Open
	return !r.stale() && r.VM.Move == move
}

// MayBoot reports whether host may start the VM afresh: it is the owner, and no
// other host has ever had a copy. A stale record can say that only of an
// External VM, which never moves.
func MayBoot(r Record, spec fleet.Spec, host string) bool {
	trusted := !r.stale() || r.Exists && spec.Hypervisor == fleet.External
	return trusted && r.VM.Spec == spec && r.VM.Host == host && r.VM.Move.ID == ""
}

// takeOver gives the VM to host, at a sequence that no other host can have used.
func takeOver(r Record, label Label, host string) fleet.VM {
	vm := r.VM
	vm.Sequence = max(vm.Sequence, label.Sequence) + 2 // the next was set aside for a destination
	if r.stale() {
		vm.Sequence += restoreJump
	}
	vm.Host, vm.Incarnation, vm.Move = host, r.Incarnation, ended(label.Move, host)
	return vm
}

// ended is the move as it has turned out, given that the VM runs on host.
func ended(m fleet.Move, host string) fleet.Move {
	switch host {
	case m.To:
		m.State = fleet.Settled
	case m.From:
		m.State = fleet.Aborted
	}
	return m
}
