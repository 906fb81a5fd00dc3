package simulation

import (
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
)

// Half of a large VM's memory is on its disks. Every third run states what the storage can spare.

const (
	storageRule rule = "storage"

	spareStorage = linkRate / 4
	readLatency  = time.Millisecond
)

func onDisk(vm fleet.Spec) fleet.Bytes {
	if vm.Memory < largeVM {
		return 0
	}
	return vm.Memory / 2
}

func (w *world) stateStorage(s script) {
	if s.seed%3 != 1 {
		return
	}
	if _, r := tell(w, ferryv1.FerryServiceClient.SetStorage, &ferryv1.SetStorageRequest{Spare: new(float64(spareStorage))}); r.done() {
		w.storageStatedIn = w.store.incarnation()
	}
}

// checkStorage asks that a grant keep to the stated rate, under any leader, unless the store may have forgotten that.
func (w *world) checkStorage(m *move) {
	switch g := m.grant; {
	case g.Storage == 0:
	case g.Rate == 0:
		w.fail(storageRule, "the move of %s may read %s although it waits", m.spec.Name, g.Storage.Bits())
	case g.Storage > spareStorage && w.storageStatedIn == w.store.incarnation():
		w.fail(storageRule, "the move of %s may read %s, and the storage can spare %s", m.spec.Name, g.Storage.Bits(), spareStorage.Bits())
	default:
		w.count("grants of the storage")
	}
}

// leftOnDisk is what the destination could still read. The source sends those pages last.
func (m *move) leftOnDisk() fleet.Bytes {
	if m.stage != control.Copying {
		return 0
	}
	return min(onDisk(m.spec)-m.filled, m.left)
}

func (m *move) fill(elapsed time.Duration) {
	read := min(m.leftOnDisk(), m.to.carries(m.grant.Storage).In(elapsed))
	m.filled, m.sent, m.left = m.filled+read, m.sent+read, m.left-read
}
