package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/durable"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/store/roster"
)

const (
	replicaPrefix = "replica-"
	keptFile      = "kept.json"

	// etcd dies on a write that fails, so a member stops while there is still
	// room for the next 64 MB of log. A new replica allocates two of those, and
	// needs room for a copy of the records as well.
	roomToRun   = 96 * fleet.MiB
	roomToStart = 384 * fleet.MiB
)

// A Disk is a member's data directory. It holds a directory for each replica,
// and a note of the one that is kept: the last that was known to be whole.
type Disk struct {
	Dir   string
	Certs string
}

type kept struct {
	Replica string `json:"replica"`
	Epoch   int64  `json:"epoch"`
}

func (d Disk) kept() (k kept, err error) {
	note, err := os.ReadFile(filepath.Join(d.Dir, keptFile))
	if errors.Is(err, fs.ErrNotExist) {
		return kept{}, nil
	}
	if err == nil {
		err = json.Unmarshal(note, &k)
	}
	if err == nil && (k.Epoch <= 0 || filepath.Base(k.Replica) != k.Replica) {
		err = errors.New("it names no replica")
	}
	if err != nil {
		return kept{}, fmt.Errorf("read %s: %w", keptFile, err)
	}
	return k, nil
}

// Keep makes r the replica that the disk keeps. Until then a crash leaves the
// one before, so a member that is catching up never holds less than it did.
func (d Disk) Keep(r *Replica) error {
	note, _ := json.Marshal(kept{filepath.Base(r.Cfg.DataDir), r.Cluster.Epoch})
	if err := durable.WriteFile(filepath.Join(d.Dir, keptFile), note); err != nil {
		return fmt.Errorf("note which replica to keep: %w", err)
	}
	return d.Tidy()
}

// Tidy removes every replica but the kept one. None of them may be running.
func (d Disk) Tidy() error {
	k, err := d.kept()
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(d.Dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), replicaPrefix) && entry.Name() != k.Replica {
			err = errors.Join(err, os.RemoveAll(filepath.Join(d.Dir, entry.Name())))
		}
	}
	return err
}

// CheckRoom fails if the disk is nearly full.
func (d Disk) CheckRoom(running bool) error {
	need := roomToStart
	if running {
		need = roomToRun
	}
	var stat unix.Statfs_t
	if err := unix.Statfs(d.Dir, &stat); err != nil {
		return fmt.Errorf("measure the disk of %s: %w", d.Dir, err)
	}
	if fleet.Bytes(stat.Bavail)*fleet.Bytes(stat.Bsize) < need {
		return fmt.Errorf("the disk of %s is full: less than %s is free; make room, and the member rejoins by itself", d.Dir, need)
	}
	return nil
}

// Position says how far the kept replica came. It must not be running.
func (d Disk) Position() (roster.Position, error) {
	k, err := d.kept()
	if k == (kept{}) {
		return roster.Position{}, err
	}
	log, _, last, err := openLog(filepath.Join(d.Dir, k.Replica))
	if err != nil {
		return roster.Position{}, err
	}
	last.Epoch = k.Epoch
	return last, log.Close()
}

// Records reads all that the kept replica holds. It must not be running.
func (d Disk) Records(ctx context.Context) ([]*ledgerv1.Record, error) {
	k, err := d.kept()
	if k == (kept{}) {
		return nil, err
	}
	config := isolated(filepath.Join(d.Dir, k.Replica))
	config.ForceNewCluster = true
	if err := commitAll(config.Dir); err != nil {
		return nil, err
	}
	r, err := start(config, roster.Cluster{})
	if err != nil {
		return nil, err
	}
	defer r.Stop()
	if err := r.await(ctx); err != nil {
		return nil, err
	}
	var all []*ledgerv1.Record
	err = r.Scan(ctx, "", r.KV().Rev(), func(page []*ledgerv1.Record) error {
		all = append(all, page...)
		return nil
	})
	return all, err
}

// commitAll marks a whole log as committed. The last writes that were confirmed
// are in it, but the news that they were is not, and etcd would drop them. The
// authors of the others were told that the outcome is unknown.
func commitAll(dir string) error {
	log, state, last, err := openLog(dir)
	if err != nil {
		return err
	}
	state.Commit, state.Term = new(last.Index), new(max(state.GetTerm(), last.Term))
	return errors.Join(log.Save(state, nil), log.Close())
}

func openLog(dir string) (*wal.WAL, *raftpb.HardState, roster.Position, error) {
	dir = datadir.ToWALDir(dir)
	log, state, last, err := readLog(dir)
	if errors.Is(err, io.ErrUnexpectedEOF) && wal.Repair(zap.NewNop(), dir) { // power failed in mid-write
		log, state, last, err = readLog(dir)
	}
	if err != nil {
		err = fmt.Errorf("read the log in %s: %w", dir, err)
	}
	return log, state, last, err
}

func readLog(dir string) (*wal.WAL, *raftpb.HardState, roster.Position, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if len(snapshots) == 0 {
		return nil, nil, roster.Position{}, errors.Join(errors.New("it has no beginning"), err)
	}
	from := snapshots[len(snapshots)-1]
	log, err := wal.Open(zap.NewNop(), dir, from)
	if err != nil {
		return nil, nil, roster.Position{}, err
	}
	_, state, entries, err := log.ReadAll()
	if err != nil {
		log.Close()
		return nil, nil, roster.Position{}, err
	}
	last := roster.Position{Term: from.GetTerm(), Index: from.GetIndex()}
	if n := len(entries); n > 0 {
		last = roster.Position{Term: entries[n-1].GetTerm(), Index: entries[n-1].GetIndex()}
	}
	return log, state, last, nil
}
