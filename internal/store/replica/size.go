package replica

import (
	"context"
	"errors"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// maxDatabase is the size at which the store is full. Only a test changes it.
var maxDatabase = 8 * fleet.GiB

// A full store has an eighth more for writes that add no VM and at most smallWrite, as the
// steps of a move do, and the event without which no operator could delete a VM.
const smallWrite = 64 << 10

// historyWhenFull is how much history a full database keeps. A list of the records may need that long.
var historyWhenFull = time.Minute

// ErrFull is the error of a write for which the database has no room.
var ErrFull = errors.New("the store has reached its 8GiB, and has no room for this write; delete VMs, and it goes on within two minutes")

// checkRoomFor takes the place of etcd's own quota. That goes by the size of a file which never
// shrinks, and raises an alarm that stops every write, deletions too, until somebody clears it.
func (r *Replica) checkRoomFor(changes []*ledgerv1.Change) error {
	growth, addsVM := 0, false
	for _, change := range changes {
		if key := change.Old.Key; change.Value != nil && !isVital(key) {
			growth += sizeOf(key, change.Value) - sizeOf(key, change.Old.Value)
			addsVM = addsVM || strings.HasPrefix(key, ledgerv1.VMPrefix) && len(change.Old.Value) == 0
		}
	}
	limit := int64(maxDatabase)
	if growth <= smallWrite && !addsVM {
		limit += limit / 8
	}
	if growth > 0 && r.Backend().SizeInUse() >= limit {
		return ErrFull
	}
	return nil
}

func sizeOf(key string, value []byte) int {
	if len(value) == 0 {
		return 0
	}
	return len(key) + len(value)
}

// isVital picks the small records without which nobody could shut out whoever has filled the store, or lead the clearing up.
func isVital(key string) bool {
	return key == ledgerv1.RevokedKey || strings.HasPrefix(key, ledgerv1.RevokedPrefix) || key == ledgerv1.LeaderKey || key == ledgerv1.HeartbeatKey
}

// A mark is where TrimHistory will cut next.
type mark struct {
	revision int64
	size     int64 // of the database then
	at       time.Time
}

// TrimHistory keeps between one and two steps of history, by its size, and less in a full database.
// etcd's own compaction goes by time, in which callers can write more than the database holds.
// Every replica must be asked often, since any may come to lead.
func (r *Replica) TrimHistory(ctx context.Context, step fleet.Bytes) error {
	if r.Backend().SizeInUse() >= int64(maxDatabase) {
		// Only a commit counts the pages which have been freed.
		if err := r.withDatabase(func() error { r.KV().Commit(); return nil }); err != nil {
			return err
		}
		if time.Since(r.mark.at) > historyWhenFull {
			step = 0
		}
	}
	size := r.Backend().SizeInUse()
	if r.mark.size = min(r.mark.size, size); size-r.mark.size < int64(step) {
		return nil
	}
	if r.Leads() && r.mark.revision > r.KV().FirstRev() {
		if _, err := r.Compact(ctx, &pb.CompactionRequest{Revision: r.mark.revision}); err != nil {
			return err
		}
	}
	r.mark = mark{r.KV().Rev(), size, time.Now()}
	return nil
}
