package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/durable"
)

const (
	replicaPrefix = "replica-"
	keptFile      = "kept.json"

	// etcd dies on a write that fails, so a member stops while there is still
	// room for the next 64 MB of log. A new replica allocates two of those, and
	// needs room for a copy of the records as well.
	roomToRun   = 96 * fleet.MiB
	roomToStart = 384 * fleet.MiB

	// reserveAhead is twice the step by which etcd's database file grows.
	reserveAhead = 32 * fleet.MiB
)

// A Disk is a member's data directory. It holds a directory for each replica,
// and a note of the one that is kept: the last that was known to be whole.
type Disk struct {
	Dir      string
	Certs    string
	Identity *pki.Identity // the one in Certs
}

type kept struct {
	Replica  string `json:"replica"`
	Epoch    int64  `json:"epoch"`
	Restored bool   `json:"restored,omitzero"` // see roster.Position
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
		err = errors.New("the file names no replica")
	}
	if err != nil {
		return kept{}, fmt.Errorf("read %s: %w", keptFile, err)
	}
	return k, nil
}

// Keep makes r the replica that the disk keeps. Until then a crash leaves the
// one before, so a member that is catching up never holds less than it did.
func (d Disk) Keep(r *Replica) error {
	return d.keep(kept{Replica: filepath.Base(r.Cfg.DataDir), Epoch: r.Cluster.Epoch})
}

// KeepRestored is Keep for a replica that was made from a backup.
func (d Disk) KeepRestored(r *Replica) error {
	return d.keep(kept{Replica: filepath.Base(r.Cfg.DataDir), Epoch: r.Cluster.Epoch, Restored: true})
}

func (d Disk) keep(k kept) error {
	note, _ := json.Marshal(k)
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

// ReserveRoom allocates the blocks into which the replica's database will grow next.
// Something else can fill the disk between two calls of CheckRoom, and etcd must
// survive that, and then write once more as it stops. Its log is allocated ahead already.
func (r *Replica) ReserveRoom() error {
	database, err := os.OpenFile(r.Cfg.BackendPath(), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer database.Close()
	info, err := database.Stat()
	if err != nil {
		return err
	}
	// The end of the file is sparse, so the reserve begins before it.
	from := max(info.Size()-int64(reserveAhead), 0)
	return unix.Fallocate(int(database.Fd()), unix.FALLOC_FL_KEEP_SIZE, from, info.Size()-from+int64(reserveAhead))
}
