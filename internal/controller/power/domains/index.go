package domains

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

// This file keeps the claim.Index in the ledger, from which every host copies it.

// A storedIndex is how the ledger's index differs from the inventory's.
type storedIndex struct {
	writing sync.Mutex
	head    claim.Head      // needs writing
	unsaved map[string]bool // shards; used only in WithIndex
}

// Load reads what earlier leaders have stored. It must return before the term answers any call.
func (m *Manager) Load() error {
	documents, err := m.Ledger.Documents(m.Ctx, ledgerv1.DomainIndexPrefix)
	if err != nil {
		return err
	}
	m.Fleet.Domains.WithIndex(func(index *claim.Index) {
		for _, document := range documents {
			if shard := strings.TrimPrefix(document.Key, ledgerv1.DomainIndexPrefix); shard != claim.HeadName {
				m.index.head[shard] = claim.Digest(document.Value)
				if index.AddShard(document.Value) != nil { // the hosts offer their definitions again
					m.index.unsaved[shard] = true
				}
			}
		}
	})
	return m.loadLoans()
}

// setKeys reports whether the ledger lacks any change, so far.
func (m *Manager) setKeys(name string, keys []claim.Key) (unsaved bool) {
	m.Fleet.Domains.WithIndex(func(index *claim.Index) {
		for _, shard := range index.Set(name, keys) {
			m.index.unsaved[shard] = true
		}
		unsaved = len(m.index.unsaved) > 0
	})
	return unsaved
}

// storeKeys returns once the ledger has a domain's keys.
func (m *Manager) storeKeys(ctx context.Context, name string, keys []claim.Key) error {
	if !m.setKeys(name, keys) {
		return nil
	}
	return m.storeIndex(ctx)
}

// storeIndex also writes the changes of the callers that have waited for it.
func (m *Manager) storeIndex(ctx context.Context) error {
	m.index.writing.Lock()
	defer m.index.writing.Unlock()
	var shards []string
	m.Fleet.Domains.WithIndex(func(*claim.Index) { shards = slices.Sorted(maps.Keys(m.index.unsaved)) })
	for some := range slices.Chunk(shards, shardsInAWrite) {
		var documents []ledger.Document
		m.Fleet.Domains.WithIndex(func(index *claim.Index) {
			for _, shard := range some {
				text := index.Shard(shard)
				documents = append(documents, ledger.Document{Key: ledgerv1.DomainIndexPrefix + shard, Value: text})
				if m.index.head[shard] = claim.Digest(text); text == nil {
					delete(m.index.head, shard)
				}
			}
		})
		head, _ := json.Marshal(m.index.head) // of plain values, so it cannot fail
		if err := m.Ledger.PutDocuments(ctx, append(documents, ledger.Document{Key: ledgerv1.DomainIndexPrefix + claim.HeadName, Value: head})); err != nil {
			return err
		}
		m.Fleet.Domains.WithIndex(func(index *claim.Index) {
			for _, shard := range some {
				if claim.Digest(index.Shard(shard)) == m.index.head[shard] {
					delete(m.index.unsaved, shard)
				}
			}
		})
	}
	return nil
}

// keepIndexing adds the domains whose hosts have saved no definition, and drops those that have no record. It returns when the term ends.
func (m *Manager) keepIndexing() {
	for wait.For(m.Ctx, findUnsavedInterval) {
		var names []string
		m.Fleet.Domains.WithIndex(func(index *claim.Index) { names = index.Names() })
		for _, name := range names {
			if vm, _ := m.Fleet.VM(name); vm.Hypervisor != fleet.Libvirt && !m.Fleet.History.Recovery().Recovering() {
				m.setKeys(name, nil)
			}
		}
		for _, vm := range m.Fleet.VMs(func(vm fleet.VM) bool {
			_, isListed := slices.BinarySearch(names, vm.Name)
			return vm.Hypervisor == fleet.Libvirt && !isListed
		}) {
			m.setKeys(vm.Name, m.Fleet.Domains.KeysOf(vm))
		}
		if err := m.storeIndex(m.Ctx); err != nil {
			slog.Debug("cannot yet store the index of domains", "error", err)
		}
	}
}
