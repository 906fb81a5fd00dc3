package claim

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// This file finds the fleet's domains by their keys. The leader keeps the index in the ledger, and each
// host keeps a copy, from which its hook knows the fleet's domains while the agent or the store is down.

// A Key stands for a UUID, or for a disk that only one guest may write. Two domains are the same VM if they share one.
type Key = uint64

// MaxKeys bounds those of one domain's disks, as agent.proto does.
const MaxKeys = 1024

// KeyOf hashes the parts of a name.
func KeyOf(parts ...string) Key {
	sum := sha256.Sum256([]byte(strings.Join(parts, "\x00")))
	return binary.BigEndian.Uint64(sum[:])
}

// KeysOf returns all of a domain's.
func KeysOf(uuid string, disks []Key) []Key { return append([]Key{KeyOf("uuid", uuid)}, disks...) }

// Overlap reports whether two domains are the same VM.
func Overlap(a, b []Key) bool {
	return slices.ContainsFunc(a, func(key Key) bool { return slices.Contains(b, key) })
}

// ShardOf names the part of the index that has a key. A change to one domain so costs each host a 256th of the index for each key.
func ShardOf(key Key) string { return fmt.Sprintf("%02x", key>>56) }

// HeadName is that of the document which has a Head.
const HeadName = "head"

// A Head has the Digest of each shard that is not empty.
type Head map[string]uint64

// Digest is zero for an empty shard.
func Digest(shard []byte) uint64 {
	if len(shard) == 0 {
		return 0
	}
	return KeyOf(string(shard))
}

type shard map[Key][]string

// An Index has the keys of domains, by their names. The zero value is empty.
type Index struct {
	shards map[string]shard
	keys   map[string][]Key
}

// AddShard takes what Shard has returned.
func (x *Index) AddShard(text []byte) error {
	var s shard
	if len(text) == 0 {
		return nil
	}
	if err := json.Unmarshal(text, &s); err != nil {
		return fmt.Errorf("read the index of domains: %w", err)
	}
	for _, key := range slices.Sorted(maps.Keys(s)) {
		for _, name := range s[key] {
			x.add(name, key)
		}
	}
	return nil
}

func (x *Index) add(name string, key Key) {
	if x.shards == nil {
		x.shards, x.keys = map[string]shard{}, map[string][]Key{}
	}
	s := x.shards[ShardOf(key)]
	if s == nil {
		s = shard{}
		x.shards[ShardOf(key)] = s
	}
	if i, found := slices.BinarySearch(s[key], name); !found {
		s[key], x.keys[name] = slices.Insert(s[key], i, name), append(x.keys[name], key)
	}
}

// Set replaces a domain's keys, and returns the shards that this changes.
func (x *Index) Set(name string, keys []Key) (changed []string) {
	old := x.keys[name]
	for _, key := range old {
		s := x.shards[ShardOf(key)]
		if s[key] = slices.DeleteFunc(s[key], func(other string) bool { return other == name }); len(s[key]) == 0 {
			delete(s, key)
		}
		if !slices.Contains(keys, key) {
			changed = append(changed, ShardOf(key))
		}
	}
	delete(x.keys, name)
	for _, key := range keys {
		if x.add(name, key); !slices.Contains(old, key) {
			changed = append(changed, ShardOf(key))
		}
	}
	return changed
}

// Shard encodes one. It is nil if it is empty.
func (x *Index) Shard(name string) []byte {
	if len(x.shards[name]) == 0 {
		return nil
	}
	text, _ := json.Marshal(x.shards[name]) // of plain values, so it cannot fail
	return text
}

// Keys returns a domain's.
func (x *Index) Keys(name string) []Key { return slices.Clone(x.keys[name]) }

// Names lists all the domains, in order.
func (x *Index) Names() []string { return slices.Sorted(maps.Keys(x.keys)) }

// Find lists the domains that have any of the keys, in order.
func (x *Index) Find(keys []Key) (names []string) {
	for _, key := range keys {
		names = append(names, x.shards[ShardOf(key)][key]...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
