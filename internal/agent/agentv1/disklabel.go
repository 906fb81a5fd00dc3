package agentv1

import "github.com/tallowmere/ferry/internal/move/handover"

// DiskLabelOf is the inverse of Handover.
func DiskLabelOf(l handover.DiskLabel) *DiskLabel {
	return &DiskLabel{State: string(l.State), Epoch: l.Epoch, Move: l.Move, Peer: l.Peer}
}

// Handover returns the label in the terms of package handover.
func (l *DiskLabel) Handover() handover.DiskLabel {
	return handover.DiskLabel{State: handover.DiskState(l.GetState()), Epoch: l.GetEpoch(), Move: l.GetMove(), Peer: l.GetPeer()}
}
