package localvm

import (
	"context"
	"fmt"

	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/domain/movehook"
)

// JudgeMoves tells the move hook how each move has ended, by the ledger or by the labels of its disks.
func JudgeMoves(self string, records Records, domains domain.Config, findDisks func(id string) (localdisk.Labelled, bool)) movehook.Judge {
	return func(ctx context.Context, debt movehook.Debt) movehook.Place {
		if debt.Disks != "" {
			disks, _ := findDisks(debt.Disks)
			return placeOfDisks(disks, debt.ID)
		}
		record, err := records.Read(ctx, debt.VM)
		if err != nil || record.VM.AbortPresumed && record.VM.Move.ID == debt.ID && domains.Holds(debt.VM) {
			return movehook.Undecided
		}
		if record.VM.Move.ID != debt.ID {
			record.VM.Move = fleet.Move{} // a later move to or from this host waits for this verdict
		}
		isRecorded := record.Exists && record.VM.Domain.UUID == debt.UUID
		if debt.Defined {
			// The ledger may have yet to follow the domain's local disks here.
			if disks, found := findDisks(record.VM.DisksID()); !isRecorded || record.VM.Host == self || found && disks.Label.MayBoot() {
				return movehook.Here
			}
		}
		return domains.PlaceOf(ctx, debt, ownerOf(record, debt.UUID, self), isRecorded)
	}
}

func placeOfDisks(disks localdisk.Labelled, move string) movehook.Place {
	switch label := disks.Label; {
	case disks.IsUnsettled(), label.State == handover.DiskDamaged, label.State == handover.DiskIncoming && label.Move == move:
		return movehook.Undecided
	case label.MayBoot():
		return movehook.Here
	}
	return movehook.Elsewhere
}

// bootFrom is what the hook is told of a domain that has changed hosts without a move. Both hosts work its ID out from the record.
func bootFrom(host string, vm fleet.VM) fleet.Move {
	return fleet.Move{ID: fmt.Sprintf("boot-%s-%d", vm.Domain.UUID, vm.Sequence), From: host, To: vm.Host}
}
