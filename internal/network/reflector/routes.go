package reflector

import (
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
)

// routes is the reflector's table, kept ready to send a bucket at a time. It
// does no I/O and reads no clock.
type routes struct {
	cluster netip.Addr
	table   location.Table
	latest  []location.Key // of the last routes to change, oldest first
	buckets [location.Buckets]struct {
		keys    map[location.Key]struct{}
		updates []byte // nil until they are wanted after a change
	}
}

// apply returns the updates that tell of those facts that were new.
func (t *routes) apply(facts []location.Route) []byte {
	var news []location.Route
	for _, fact := range facts {
		old, known := t.table.Get(fact.Key)
		if !t.table.Apply(fact) {
			continue
		}
		if known {
			t.file(old, false)
		}
		t.file(fact, true)
		news, t.latest = append(news, fact), append(t.latest, fact.Key)
	}
	t.latest = t.latest[max(len(t.latest)-maxLatestRoutes, 0):]
	return evpn.AppendRoutes(nil, news, t.cluster)
}

func (t *routes) file(r location.Route, present bool) {
	bucket := &t.buckets[r.Bucket()]
	bucket.updates = nil
	switch {
	case !present:
		delete(bucket.keys, r.Key)
	case bucket.keys == nil:
		bucket.keys = map[location.Key]struct{}{r.Key: {}}
	default:
		bucket.keys[r.Key] = struct{}{}
	}
}

// encoded returns the updates for every route in a bucket.
func (t *routes) encoded(n int) []byte {
	bucket := &t.buckets[n]
	if bucket.updates == nil {
		all := make([]location.Route, 0, len(bucket.keys))
		for key := range bucket.keys {
			r, _ := t.table.Get(key)
			all = append(all, r)
		}
		bucket.updates = evpn.AppendRoutes(nil, all, t.cluster)
	}
	return bucket.updates
}

// latestIn returns the updates for those of the latest routes that are in the buckets,
// which are in order.
func (t *routes) latestIn(buckets []int) []byte {
	var found []location.Route
	for _, key := range t.latest {
		r, held := t.table.Get(key)
		if _, wanted := slices.BinarySearch(buckets, r.Bucket()); held && wanted {
			found = append(found, r)
		}
	}
	return evpn.AppendRoutes(nil, found, t.cluster)
}

// An updateLog is the latest updates, as every peer is to get them. A place in
// it counts bytes from the reflector's start. It is never changed, so it can be
// read without a lock: append makes a new one, which mostly shares its memory.
type updateLog struct {
	start   uint64
	updates []byte
}

// newLog starts at place 1, so that 0 can mean no place.
func newLog() *updateLog { return &updateLog{start: 1} }

func (l *updateLog) end() uint64 { return l.start + uint64(len(l.updates)) }

// append may be called only on the newest log. What it drops is freed when the
// slice next grows.
func (l *updateLog) append(updates []byte) *updateLog {
	all := append(l.updates, updates...)
	dropped := max(len(all)-logSize, 0)
	return &updateLog{l.start + uint64(dropped), all[dropped:]}
}

// between returns the updates from one place to another, unless they are gone.
func (l *updateLog) between(from, to uint64) (updates []byte, ok bool) {
	if from < l.start {
		return nil, false
	}
	return l.updates[from-l.start : max(from, min(to, l.end()))-l.start], true
}
