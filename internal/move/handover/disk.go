package handover

import (
	"errors"
	"fmt"
)

// This file decides which copy of a local disk is the true copy. Each host keeps a durable label
// beside its copy, and only the labels decide. The ledger follows the labels, so no restore of the
// store can make an old copy bootable. A restored drive has an old label, which only another host's
// label can reveal: see DiskLabel.Outdates.
//
//	source                             destination
//	Offer: live, a new epoch ────────► Accept: incoming
//	the blocks ──────────────────────► flush them
//	Leave: leaving ──────────────────► Arrive: arrived; this copy is now the true one
//	Settle: spare ◄───────────────────
//	               ──────────────────► Settle: live
//
// A host must make each label durable before it acts on that label or shows it to anybody.

// A DiskState says what a host may do with its copy of a local disk.
type DiskState string

const (
	DiskLive      DiskState = "live"      // the true copy, and the only one that may boot
	DiskLeaving   DiskState = "leaving"   // the true copy, unless the peer's has arrived
	DiskIncoming  DiskState = "incoming"  // being filled by the peer
	DiskArrived   DiskState = "arrived"   // the true copy, unless an operator has given it up
	DiskSpare     DiskState = "spare"     // an old or partial copy, which may be deleted or refilled
	DiskAbandoned DiskState = "abandoned" // given up by an operator, who alone may delete it
	DiskDamaged   DiskState = "damaged"   // the label cannot be read, and proves nothing
)

// A DiskLabel is what one host knows of a VM's local disk. The zero value stands for a host that
// has no label. That proves nothing, since the host may have lost its storage.
type DiskLabel struct {
	State DiskState `json:"state"`

	// Epoch rises with each attempt at a move, and when an operator gives up a host's writes.
	Epoch uint64 `json:"epoch"`

	// Move is the attempt that wrote the label, and Peer is its other host.
	Move string `json:"move,omitzero"`
	Peer string `json:"peer,omitzero"`
}

// MayBoot reports whether a VM may boot from this copy. It needs the ledger's consent as well.
func (l DiskLabel) MayBoot() bool { return l.State == DiskLive }

// MayDelete reports whether Ferry may delete this copy. The label must stay: the peer may need it.
func (l DiskLabel) MayDelete() bool { return l.State == DiskSpare }

// AwaitsPeer reports whether only the peer's label can say if this copy is the true one.
func (l DiskLabel) AwaitsPeer() bool { return l.State == DiskLeaving || l.State == DiskArrived }

// MayBeTrue reports whether this copy may be the true copy. It is false for a copy that is known to
// be old or partial, and for a host that has no label.
func (l DiskLabel) MayBeTrue() bool { return l.MayBoot() || l.AwaitsPeer() || l.State == DiskDamaged }

// Outdates reports whether this copy may have writes that another lacks, because the other's drive has
// been restored. After a restore of the store, a copy boots only if no host's label outdates its own.
func (l DiskLabel) Outdates(other DiskLabel) bool {
	tookItsOffer := l.Epoch == other.Epoch && other.MayBoot() && other.Move != ""
	return l.MayBeTrue() && (l.Epoch > other.Epoch || tookItsOffer || l.State == DiskDamaged)
}

// Outrank returns a live label with at least the given epoch, when an operator has given up a host
// whose label is unknown. The epoch must be above any that was ever used, so that this copy
// outdates whatever that host comes back with. Outrank changes only a live or missing label.
func (l DiskLabel) Outrank(epoch uint64) DiskLabel {
	if l.MayBoot() || l.State == "" {
		return DiskLabel{State: DiskLive, Epoch: max(l.Epoch+1, epoch)}
	}
	return l
}

// Offer begins an attempt to move the disk. The copy stays live.
func (l DiskLabel) Offer(move, to string) (DiskLabel, error) {
	if l.State != DiskLive {
		return l, fmt.Errorf("only a live copy of a disk can be sent, and this one is %v", l)
	}
	return DiskLabel{DiskLive, l.Epoch + 1, move, to}, nil
}

// Accept returns the destination's label for an incoming disk, given the source's label. The new
// label must be durable before the destination overwrites any of its copy.
func (l DiskLabel) Accept(offer DiskLabel, from string) (DiskLabel, error) {
	switch {
	case offer.State != DiskLive || offer.Move == "":
		return l, fmt.Errorf("%s has not offered the disk", from)
	case l != DiskLabel{} && l.State != DiskSpare && l.State != DiskIncoming:
		return l, fmt.Errorf("only a spare copy of a disk is overwritten, and this one is %v", l)
	case offer.Epoch <= l.Epoch:
		// The label may be the only proof of how a later attempt ended.
		return l, fmt.Errorf("%s offers the disk at epoch %d, and this host has seen epoch %d", from, offer.Epoch, l.Epoch)
	}
	return DiskLabel{DiskIncoming, offer.Epoch, offer.Move, from}, nil
}

var errDiskMoveIsOver = errors.New("the move of the disk has ended")

// Leave marks the source's copy as leaving. It must come before the source lets the destination
// have the disk.
func (l DiskLabel) Leave(move string) (DiskLabel, error) {
	return l.advance(move, DiskLive, DiskLeaving)
}

// Arrive makes the destination's copy the true one, and only Retract undoes it. The copy must be
// whole and flushed, and the source must have let go.
func (l DiskLabel) Arrive(move string) (DiskLabel, error) {
	return l.advance(move, DiskIncoming, DiskArrived)
}

func (l DiskLabel) advance(move string, from, to DiskState) (DiskLabel, error) {
	if l.Move != move || l.State != from && l.State != to {
		return l, errDiskMoveIsOver
	}
	l.State = to
	return l, nil
}

// Drop ends an attempt at the destination, unless the copy has arrived. The new label proves to the
// source that the copy never will.
func (l DiskLabel) Drop() DiskLabel {
	if l.State == DiskIncoming {
		l.State = DiskSpare
	}
	return l
}

// Settle returns this host's next label, given a label that the peer has shown. It is safe however
// old the peer's label is.
func (l DiskLabel) Settle(peer DiskLabel) DiskLabel {
	switch sameMove := peer.Epoch == l.Epoch && peer.Move == l.Move; {
	case !l.AwaitsPeer():
	case peer.Epoch > l.Epoch:
		// The peer could go on without this host only by LoseWrites.
		l.State = DiskAbandoned
	case sameMove && peer.State == DiskSpare:
		return DiskLabel{State: DiskLive, Epoch: l.Epoch}
	case l.State == DiskLeaving && (sameMove && peer.State == DiskArrived || peer.Epoch == l.Epoch && peer.MayBoot()):
		l.State = DiskSpare
	}
	return l
}

// LoseWrites is an operator's order to make this copy live without the peer's answer. It gives up
// whatever the named host has written. The operator must have made sure that the VM does not run there.
func (l DiskLabel) LoseWrites(host string) (DiskLabel, error) {
	if !l.AwaitsPeer() || host != l.Peer {
		return l, fmt.Errorf("this copy of the disk is %v, and is not waiting for %s", l, host)
	}
	return DiskLabel{State: DiskLive, Epoch: l.Epoch + 1}, nil
}

// Retract follows a Resume that has failed, and takes its label back. The copy must have ended
// without ever running, and no other host may have been shown that label.
type Retract struct{}

func (Retract) action() {}

// Before ties the labels to the handover of a running VM. It returns the label that must be durable
// before an action of that move's Source or Destination. If it fails, the action must not be taken.
// The destination must also flush its copy in each Check.
func (l DiskLabel) Before(action Action, move string) (DiskLabel, error) {
	switch action := action.(type) {
	case LetGo:
		return l.Leave(move)
	case Resume:
		if l.State != DiskLive && l.State != DiskLeaving {
			return l.Arrive(action.Label.Move.ID)
		}
	case Retract:
		return l.advance(move, DiskArrived, DiskIncoming)
	case Tell:
		if action.Word == Discarded && (l.State == DiskArrived || l.State == DiskLive) {
			return l, errors.New("the VM's disk has arrived, so its source may not resume it")
		}
	}
	return l, nil
}

// TakeBack makes a leaving copy live again. Call it only on a source whose VM runs and is in no
// move, which proves that the destination's copy will never arrive. An operator may Recover a
// released copy only once its disk's label is live.
func (l DiskLabel) TakeBack() DiskLabel {
	if l.State == DiskLeaving || l.State == DiskLive {
		return DiskLabel{State: DiskLive, Epoch: l.Epoch}
	}
	return l
}

func (l DiskLabel) String() string {
	switch l.State {
	case "":
		return "without a label"
	case DiskDamaged:
		return "under a damaged label"
	case DiskLeaving:
		return "leaving for " + l.Peer
	case DiskIncoming, DiskArrived:
		return fmt.Sprintf("%s from %s", l.State, l.Peer)
	}
	return string(l.State)
}
