package libvirt

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

// This file is what a host's own files say to package claim.

const lentSuffix, migratedSuffix, refusedSuffix = ".lent", ".migrated", ".refused"

// Lend notes that a domain may run elsewhere, though the ledger still gives it to this host. The
// note need not outlast a boot, which ends the domain's confirmation.
func (a Adoptions) Lend(id string) error {
	if a.confirmed == "" {
		return nil
	}
	if err := errors.Join(a.confirmed.create(), os.WriteFile(a.confirmed.path(id+lentSuffix), nil, 0o600)); err != nil {
		return err
	}
	return a.adopted.Remove(id + migratedSuffix) // the leader knows where it is
}

// NoteMigration is Lend for a guest that libvirt may have sent to a host that the leader has not been told of.
// Nobody else knows of that, so this note does outlast a boot.
func (a Adoptions) NoteMigration(id string) error {
	return durable.WriteFile(a.adopted.path(id+migratedSuffix), nil)
}

// Migrated lists the UUIDs that NoteMigration was given, until EndLoan.
func (a Adoptions) Migrated() (ids []string) {
	files, _ := os.ReadDir(string(a.adopted)) // most hosts have no such directory
	for _, file := range files {
		if id, found := strings.CutSuffix(file.Name(), migratedSuffix); found {
			ids = append(ids, id)
		}
	}
	return ids
}

// IsLent holds from Lend or NoteMigration until EndLoan.
func (a Adoptions) IsLent(id string) bool {
	return isThere(a.confirmed.path(id+lentSuffix)) || isThere(a.adopted.path(id+migratedSuffix))
}

// EndLoan needs the leader's word that the domain runs nowhere else, or a handover.
func (a Adoptions) EndLoan(id string) error {
	if !a.IsLent(id) {
		return nil
	}
	return errors.Join(a.confirmed.Remove(id+lentSuffix), a.adopted.Remove(id+migratedSuffix))
}

// NoteRefusal says that the hook has named the domain's file to an operator. If that file then goes
// otherwise than by Remove, the operator has vouched for the domain.
func (a Adoptions) NoteRefusal(id string) error {
	return errors.Join(a.deferred.create(), os.WriteFile(a.deferred.path(id+refusedSuffix), nil, 0o600))
}

// isThere is true if it cannot tell.
func isThere(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, os.ErrNotExist)
}

// HoldingOf is for the hook.
func (m Markers) HoldingOf(id string) claim.Holding {
	a := AdoptionsForHook(m, id)
	switch adoption, _ := a.Find(id); {
	case isThere(m.path(id)):
		return claim.Moving
	case !isThere(a.Path(id)) && isThere(a.deferred.path(id+refusedSuffix)) && !a.IsLent(id):
		return claim.Overruled
	case !isThere(a.Path(id)):
		return claim.None
	case !a.IsConfirmed(id):
		return claim.Unconfirmed
	case adoption.Arriving:
		return claim.Expected
	case a.IsLent(id):
		return claim.Lent
	}
	return claim.Held
}

// AllAdopted is for the hook, which cannot tell which of two places AdoptionsOf has given the agent.
func (m Markers) AllAdopted() []Marker {
	return slices.Concat(AdoptionsOf(DefaultDaemon, m).All(), m.adoptedBeside().All())
}

const mannerSuffix = ".manner"

// NoteManner tells the hook's next `prepare` for the domain what kind of start it is in.
func (d Door) NoteManner(id string, manner claim.Manner) error {
	if manner == claim.Plain {
		_ = os.Remove(d.Path(id + mannerSuffix)) // seldom there
		return nil
	}
	return errors.Join(os.MkdirAll(string(d), 0o700), os.WriteFile(d.Path(id+mannerSuffix), []byte(manner), 0o600))
}

// TakeManner returns what NoteManner was given, once. An old note is from a start that failed before the hook.
func (d Door) TakeManner(id string) claim.Manner {
	path := d.Path(id + mannerSuffix)
	defer os.Remove(path)
	note, err := os.Stat(path)
	if err != nil || time.Since(note.ModTime()) > mannerLifetime {
		return claim.Plain
	}
	text, _ := os.ReadFile(path) // or else it is plain
	return claim.Manner(text)
}

// mannerLifetime leaves time for an operator's own hooks. It is a guess.
const mannerLifetime = time.Minute

// HasSavedMemory reports whether a plain start restores the domain. It goes by this process's own /var.
func HasSavedMemory(name string) bool {
	file, err := os.Stat(savedMemories + name + ".save")
	return err == nil && file.Mode().IsRegular()
}

// An IndexCopy is the directory that has a host's copy of the claim.Index, with a file for each shard.
type IndexCopy string

// IndexCopy returns the one beside the markers.
func (m Markers) IndexCopy() IndexCopy {
	return IndexCopy(filepath.Join(filepath.Dir(string(m)), "domain-index"))
}

// Head describes the shards that are there.
func (c IndexCopy) Head() claim.Head {
	head := claim.Head{}
	files, _ := os.ReadDir(string(c)) // a new host has none
	for _, file := range files {
		if text, err := os.ReadFile(filepath.Join(string(c), file.Name())); err == nil && len(file.Name()) == len(claim.ShardOf(0)) {
			head[file.Name()] = claim.Digest(text)
		}
	}
	return head
}

// Put replaces one shard.
func (c IndexCopy) Put(shard string, text []byte) error {
	if len(text) == 0 {
		return durable.Remove(filepath.Join(string(c), shard))
	}
	if err := durable.MkdirAll(string(c), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(string(c), shard), text)
}

// Find lists the fleet's domains that have any of the keys. It passes over a damaged shard, on which
// every start of a domain that Ferry does not manage would otherwise depend.
func (c IndexCopy) Find(keys []claim.Key) []string {
	var index claim.Index
	read := map[string]bool{}
	for _, key := range keys {
		if shard := claim.ShardOf(key); !read[shard] {
			text, _ := os.ReadFile(filepath.Join(string(c), shard)) // an empty one has no file
			read[shard], _ = true, index.AddShard(text)
		}
	}
	return index.Find(keys)
}

// Lists reports whether a shard has a key of the domain with that name.
func (c IndexCopy) Lists(shard, name string) bool {
	text, _ := os.ReadFile(filepath.Join(string(c), shard)) // an empty one has no file
	return bytes.Contains(text, []byte(strconv.Quote(name)))
}
