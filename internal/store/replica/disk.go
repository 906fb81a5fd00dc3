package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/roster"
	"github.com/tallowmere/ferry/internal/system/durable"
)

const (
	replicaPrefix = "replica-"
	asidePrefix   = "aside-"
	keptFile      = "kept.json"
	scratchFile   = replicaPrefix + "scratch"
	memoFile      = "memo.json"

	// spareFile, in a replica's directory, keeps it from being deleted. It is a copy of the keptFile that named it.
	spareFile = "spare.json"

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
// A replica that is set aside goes into a data directory of its own inside this one.
type Disk struct {
	Dir      string
	Certs    string
	Identity *pki.Identity // the one in Certs
	Members  []netip.Addr  // as configured, sorted
}

type kept struct {
	Replica string `json:"replica"`
	Epoch   int64  `json:"epoch"`

	// See roster.Position.
	Restored     bool           `json:"restored,omitzero"`
	Backup       int64          `json:"backup,omitzero"`
	WholeSince   int64          `json:"whole_since,omitzero"`
	Restore      roster.Restore `json:"restore,omitzero"`
	PastRestores string         `json:"past_restores,omitzero"`
	Waiver       roster.Waiver  `json:"waiver,omitzero"`

	Served  bool         `json:"served,omitzero"`
	Members []netip.Addr `json:"members,omitzero"`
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
func (d Disk) Keep(r *Replica) error { return d.keep(d.noteOf(r)) }

// KeepServed is Keep for a replica whose cluster has a majority.
func (d Disk) KeepServed(r *Replica) error {
	k := d.noteOf(r)
	k.Served = true
	return d.keep(k)
}

// KeepRestored is Keep for a replica that was made from a backup. Its cluster's origin names the restore.
func (d Disk) KeepRestored(r *Replica) error {
	k := d.noteOf(r)
	k.Restored, k.Backup, k.WholeSince = true, k.Epoch, k.Epoch
	k.Restore = r.Cluster.Origin.Restore
	return d.keep(k)
}

func (d Disk) noteOf(r *Replica) kept {
	c := r.Cluster
	return kept{Replica: filepath.Base(r.Cfg.DataDir), Epoch: c.Epoch, Backup: c.Origin.Backup, PastRestores: c.Origin.PastRestores, Waiver: c.Origin.Waiver, WholeSince: c.WholeSince, Members: d.Members}
}

// KeptMembers is the list of members under which the kept replica ran, if that is known.
func (d Disk) KeptMembers() []netip.Addr {
	k, _ := d.kept() // Position reports the damage
	return k.Members
}

func (d Disk) keep(k kept) error {
	note, _ := json.Marshal(k)
	if err := durable.WriteFile(filepath.Join(d.Dir, keptFile), note); err != nil {
		return fmt.Errorf("note which replica to keep: %w", err)
	}
	return d.Tidy()
}

// Tidy removes every replica but the kept one, and sets aside those that are spared. None of
// them may be running.
func (d Disk) Tidy() error {
	k, err := d.kept()
	if err != nil {
		return err
	}
	replicas, err := d.named(replicaPrefix)
	for _, dir := range replicas {
		if filepath.Base(dir) != k.Replica {
			err = errors.Join(err, d.discard(dir))
		}
	}
	return err
}

func (d Disk) discard(dir string) error {
	note, err := os.ReadFile(filepath.Join(dir, spareFile))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return os.RemoveAll(dir)
	}
	aside := filepath.Join(d.Dir, asidePrefix+strings.TrimPrefix(filepath.Base(dir), replicaPrefix))
	if err == nil {
		err = os.MkdirAll(aside, 0o700)
	}
	if err == nil {
		err = durable.WriteFile(filepath.Join(aside, keptFile), note)
	}
	if err != nil {
		return err
	}
	return os.Rename(dir, filepath.Join(aside, filepath.Base(dir)))
}

// Spare has the replica that the disk keeps so far set aside, and not deleted, when next
// takes its place. If the note of which that is cannot be read, it spares them all.
func (d Disk) Spare(next *Replica) error {
	k, unknown := d.kept()
	note, _ := json.Marshal(k)
	replicas, err := d.named(replicaPrefix)
	for _, dir := range replicas {
		if name := filepath.Base(dir); name != d.noteOf(next).Replica && name != scratchFile && (name == k.Replica || unknown != nil) {
			err = errors.Join(err, durable.WriteFile(filepath.Join(dir, spareFile), note))
		}
	}
	return err
}

// SetAside lists the data directories of the replicas that were spared. Only an operator deletes them.
func (d Disk) SetAside() []string {
	dirs, _ := d.named(asidePrefix) // Tidy reports the damage
	return dirs
}

func (d Disk) named(prefix string) (paths []string, err error) {
	entries, err := os.ReadDir(d.Dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			paths = append(paths, filepath.Join(d.Dir, entry.Name()))
		}
	}
	return paths, err
}

// Activity gives a number that changes whenever a replica is written to, and says how large
// the largest database is. A database's own time says nothing, since ReserveRoom sets it.
func (d Disk) Activity() (mark int64, largest fleet.Bytes) {
	replicas, _ := d.named(replicaPrefix) // Tidy reports the damage
	for _, dir := range replicas {
		_ = filepath.Walk(dir, func(path string, file fs.FileInfo, err error) error {
			switch {
			case err != nil: // it has just been removed
			case path == datadir.ToBackendFileName(dir):
				largest = max(largest, fleet.Bytes(file.Size()))
			default:
				mark += file.ModTime().UnixNano()
			}
			return nil
		})
	}
	return mark, largest
}

// A Memo is what a member remembers of foundings, whether or not it took part in them.
type Memo struct {
	LastEpoch int64 `json:"last_epoch"` // see roster.Report

	// Attempts counts the foundings in a row that the member began and did not live to finish.
	// Some damage to a database ends the process that opens it.
	Attempts int `json:"attempts,omitzero"`
}

// Memo reads the memo. One that is missing or damaged is as on an empty disk.
func (d Disk) Memo() (memo Memo) {
	note, _ := os.ReadFile(filepath.Join(d.Dir, memoFile))
	_ = json.Unmarshal(note, &memo)
	return memo
}

// WriteMemo replaces the memo.
func (d Disk) WriteMemo(memo Memo) error {
	note, _ := json.Marshal(memo)
	return durable.WriteFile(filepath.Join(d.Dir, memoFile), note)
}

// CheckRoom fails if the disk is nearly full, or read-only.
func (d Disk) CheckRoom(running bool) error {
	need := roomToStart
	if running {
		need = roomToRun
	}
	var stat unix.Statfs_t
	if err := unix.Statfs(d.Dir, &stat); err != nil {
		return fmt.Errorf("measure the disk of %s: %w", d.Dir, err)
	}
	if stat.Flags&unix.ST_RDONLY != 0 {
		return fmt.Errorf("the disk of %s is read-only; repair it, and the member rejoins by itself", d.Dir)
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
