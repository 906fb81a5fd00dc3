package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/store/roster"
)

// Position says how far the kept replica came. It must not be running.
func (d Disk) Position() (roster.Position, error) {
	k, err := d.kept()
	if k.Replica == "" {
		return roster.Position{}, err
	}
	log, err := readLog(filepath.Join(d.Dir, k.Replica))
	if err != nil {
		return roster.Position{}, err
	}
	p := roster.Position{Restored: k.Restored, Backup: k.Backup, WholeSince: k.WholeSince, Epoch: k.Epoch, Term: log.snapshot.GetTerm(), Index: log.snapshot.GetIndex()}
	p.Restore, p.PastRestores, p.Waiver = k.Restore, k.PastRestores, k.Waiver
	if n := len(log.entries); n > 0 {
		p.Term, p.Index = log.entries[n-1].GetTerm(), log.entries[n-1].GetIndex()
	}
	if k.Restored {
		p.Backup = k.Epoch // which an earlier release did not note
	}
	if k.Served {
		p.Confirmed = log.committed
	}
	return p, nil
}

// Records reads all that the kept replica holds, by applying its log to a copy
// of its database. It must not be running, and is left as it was.
//
// All of the log is applied, committed or not. The last writes that were
// confirmed are in it, but the news that they were is not; and the authors of
// the others were told that the outcome is unknown.
func (d Disk) Records(ctx context.Context) (records []*ledgerv1.Record, err error) {
	k, err := d.kept()
	if k.Replica == "" {
		return nil, err
	}
	dir, scratch := filepath.Join(d.Dir, k.Replica), filepath.Join(d.Dir, scratchFile)
	defer os.Remove(scratch)
	log, err := readLog(dir)
	if err == nil {
		err = copyFile(log.database(dir), scratch)
	}
	if err != nil {
		return nil, err
	}
	defer func() {
		if damage := recover(); damage != nil { // how etcd reports a bad database
			err = fmt.Errorf("read the database in %s: %v", dir, damage)
		}
	}()
	database := backend.NewDefaultBackend(zap.NewNop(), scratch)
	defer database.Close()
	applied, _ := schema.ReadConsistentIndex(database.ReadTx())
	kv := mvcc.NewStore(zap.NewNop(), database, new(lease.FakeLessor), mvcc.StoreConfig{})
	defer kv.Close()

	if err := log.apply(ctx, kv, applied); err != nil {
		return nil, fmt.Errorf("apply the log in %s: %w", dir, err)
	}
	all, _, err := txn.Range(ctx, zap.NewNop(), kv, &pb.RangeRequest{RangeEnd: []byte(AfterAll)}, false)
	for _, kv := range all.GetKvs() {
		records = append(records, RecordOf(kv))
	}
	return slices.DeleteFunc(records, isInternal), err
}

// A raftLog is what a replica logged after its last snapshot.
type raftLog struct {
	snapshot  *walpb.Snapshot
	entries   []*raftpb.Entry
	committed uint64
}

// readLog stops at a record that a power loss has torn.
func readLog(dir string) (log raftLog, err error) {
	dir = datadir.ToWALDir(dir)
	defer func() {
		if err != nil {
			err = fmt.Errorf("read the log in %s: %w", dir, err)
		}
	}()
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if len(snapshots) == 0 {
		return log, errors.Join(errors.New("the log has no beginning"), err)
	}
	log.snapshot = snapshots[len(snapshots)-1]
	file, err := wal.OpenForRead(zap.NewNop(), dir, log.snapshot)
	if err != nil {
		return log, err
	}
	defer file.Close()
	_, state, entries, err := file.ReadAll()
	log.entries, log.committed = entries, state.GetCommit()
	return log, err
}

// database is the replica's own, unless it stopped between receiving a newer
// one from the leader and putting that in its place.
func (l raftLog) database(dir string) string {
	if received, err := snap.New(zap.NewNop(), datadir.ToSnapDir(dir)).DBFilePath(l.snapshot.GetIndex()); err == nil {
		return received
	}
	return datadir.ToBackendFileName(dir)
}

// apply makes the writes that come after an index.
func (l raftLog) apply(ctx context.Context, kv mvcc.KV, after uint64) error {
	if after < l.snapshot.GetIndex() {
		return fmt.Errorf("the log begins at %d, and the database ends at %d", l.snapshot.GetIndex(), after)
	}
	for _, entry := range l.entries {
		if entry.GetIndex() <= after || entry.GetType() != raftpb.EntryNormal {
			continue
		}
		var request pb.InternalRaftRequest
		err := proto.Unmarshal(entry.Data, &request)
		if request.Txn != nil { // all of Ferry's writes are
			_, _, err = txn.Txn(ctx, zap.NewNop(), request.Txn, true, kv, new(lease.FakeLessor), true)
		}
		if err != nil {
			return fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
		}
	}
	return nil
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copy, err := os.OpenFile(to, os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(copy, source)
	return errors.Join(err, copy.Close())
}
