package agent

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
	"github.com/tallowmere/ferry/internal/vm/libvirt/door"
)

// This file keeps the host's copy of the claim.Index, and tells libvirt's hook what the ledger says.

// The copy is renewed every indexInterval, and then rests for as long as its bytes would take at
// indexRate. 4,000 hosts so take at most 8 MB/s from the store. Both are guesses.
const indexInterval, indexRate = 3 * time.Second, 2 << 10

// An indexKeeper is safe for concurrent use.
type indexKeeper struct {
	store *ledger.Client
	files libvirt.IndexCopy

	mu   sync.Mutex
	head claim.Head // of the files
}

func newIndexKeeper(store *ledger.Client, markers libvirt.Markers) *indexKeeper {
	return &indexKeeper{store: store, files: markers.IndexCopy(), head: markers.IndexCopy().Head()}
}

// keep returns when ctx ends. A host without libvirt reads nothing.
func (k *indexKeeper) keep(ctx context.Context, daemon libvirt.Daemon, log *slog.Logger) {
	for ok := true; ok; ok = wait.For(ctx, indexInterval) {
		if !daemon.HasSocket() {
			continue
		}
		rest := func(bytes int) { wait.For(ctx, time.Duration(bytes)*time.Second/indexRate) }
		if err := k.renew(ledger.Routine(ctx), func(string) bool { return true }, rest); err != nil {
			log.Debug("cannot renew the index of the fleet's domains", "error", err)
		}
	}
}

// renewKeys brings the shards that have these keys up to date.
func (k *indexKeeper) renewKeys(ctx context.Context, keys []claim.Key) error {
	isWanted := func(shard string) bool {
		return slices.ContainsFunc(keys, func(key claim.Key) bool { return claim.ShardOf(key) == shard })
	}
	return k.renew(ctx, isWanted, func(int) {})
}

// renew drops nothing while the store has no index: it may be of the last release, or have lost its data.
func (k *indexKeeper) renew(ctx context.Context, isWanted func(shard string) bool, rest func(bytes int)) error {
	text, err := k.read(ctx, claim.HeadName)
	if len(text) == 0 && (err == nil || ledger.Denied(err)) {
		return nil
	}
	var head claim.Head
	if err != nil || json.Unmarshal(text, &head) != nil {
		return errors.Join(errors.New("cannot read the index of domains"), err)
	}
	defer rest(len(text))
	k.mu.Lock()
	had := maps.Clone(k.head)
	k.mu.Unlock()
	all := maps.Clone(had)
	maps.Copy(all, head)
	for shard := range fleet.InOrder(all) {
		if had[shard] == head[shard] || !isWanted(shard) {
			continue
		}
		text, err := k.read(ctx, shard)
		if err == nil {
			err = k.put(shard, had[shard], text)
		}
		if err != nil {
			return err
		}
		rest(len(text))
	}
	return nil
}

func (k *indexKeeper) read(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, localvm.StoreTimeout)
	defer cancel()
	return k.store.Document(ctx, ledgerv1.DomainIndexPrefix+name)
}

// put does nothing if another renewal has replaced the shard meanwhile, since that may have read it later.
func (k *indexKeeper) put(shard string, replaces uint64, text []byte) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.head[shard] != replaces {
		return nil
	}
	err := k.files.Put(shard, text)
	if err == nil {
		k.head[shard] = claim.Digest(text)
	}
	return err
}

// renewDomain comes before the host forgets a released domain, which its copy would otherwise call another host's.
func (k *indexKeeper) renewDomain(ctx context.Context, daemon libvirt.Daemon, adoptions libvirt.Adoptions, name string) {
	if k != nil && daemon.HasSocket() && slices.ContainsFunc(adoptions.All(), func(m libvirt.Marker) bool { return m.Name == name }) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = k.renew(ctx, func(shard string) bool { return k.files.Lists(shard, name) }, func(int) {}) // or else the next round does
	}
}

func (w doorLedger) ReadRecords(ctx context.Context, d libvirt.Marker, keys []claim.Key) (map[string]door.Record, error) {
	errIndex := w.index.renewKeys(ctx, keys) // a full drive must not hide the records
	names := append(w.index.files.Find(keys), d.Name)
	if adoption, adopted := w.domains.Adoptions().Find(d.UUID); adopted {
		names = append(names, adoption.Name)
	}
	records := map[string]door.Record{}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		entry, err := w.store.VM(ctx, name)
		if err != nil {
			return nil, errors.Join(localvm.ErrStoreUnavailable, errIndex)
		}
		records[name] = door.Record{Record: recordFor(w.self, entry), UUID: entry.VM.Domain.UUID, Host: entry.VM.Host}
	}
	return records, nil
}

func recordFor(self string, entry ledger.Entry) claim.Record {
	switch vm := entry.VM; {
	case vm.Hypervisor != fleet.Libvirt:
		return claim.Absent
	case vm.Host == self:
		return claim.Here
	case vm.Move.UnderWay() && vm.Move.To == self:
		return claim.Coming
	case vm.Incarnation != entry.Incarnation:
		return claim.Unread
	}
	return claim.Elsewhere
}

// runKeys remembers the keys of the running domains' disks, since a status is made several times a second.
type runKeys struct {
	mu     sync.Mutex
	byName map[string]keysAt
}

type keysAt struct {
	version int64
	keys    []claim.Key
}

// maxKeysInStatus keeps the status under its limit. The domains beyond it are known by their UUIDs alone.
const maxKeysInStatus = 16 << 10

func (r *runKeys) of(daemon libvirt.Daemon, domains []libvirt.Active) map[string]keysAt {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, room := map[string]keysAt{}, maxKeysInStatus
	for _, domain := range domains {
		known := r.byName[domain.Name]
		if version := daemon.StatusVersion(domain.Name); version != known.version {
			known = keysAt{version, daemon.DiskKeysOfRun(domain.Name)}
		}
		if room -= len(known.keys); room < 0 {
			break
		}
		now[domain.Name] = known
	}
	r.byName = now
	return now
}
