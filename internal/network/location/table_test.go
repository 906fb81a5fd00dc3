package location

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallowmere/ferry/internal/fleet"
)

var nic = fleet.NIC{VNI: 0xabcdef, MAC: fleet.MAC{2, 1, 2, 3, 4, 5}, IP: netip.MustParseAddr("100.64.0.1")}

// parse reads B@2, or -@2 for a tombstone.
func parse(word string) Route {
	var host byte
	var sequence uint32
	fmt.Sscanf(word, "%c@%d", &host, &sequence)
	if host == '-' {
		return Tombstone(nic, sequence)
	}
	return At(nic, netip.AddrFrom4([4]byte{10, 0, 0, host}), sequence)
}

func TestTheHighestSequenceWins(t *testing.T) {
	tests := []struct{ name, heard, want string }{
		{"a move replaces the old host", "A@1 B@2", "B@2"},
		{"there and back, reordered", "A@1 A@3 B@2", "A@3"},
		{"a restarted source repeats itself", "A@1 B@2 A@1", "B@2"},
		{"a tie goes to the lowest address", "B@2 A@2 C@2", "A@2"},
		{"a deletion ends the route", "A@1 -@2", "-@2"},
		{"a tombstone wins a tie", "A@2 -@2 A@2", "-@2"},
		{"a deleted VM never comes back", "-@3 A@1 B@2", "-@3"},
		{"a reused MAC starts above its tombstone", "A@1 -@2 B@3", "B@3"},
		{"a late tombstone spares the MAC's next VM", "A@1 B@3 -@2", "B@3"},
		{"sequences do not wrap", "A@4294967295 B@0 B@1", "A@4294967295"},
	}
	for _, tt := range tests {
		var table Table
		for word := range strings.FieldsSeq(tt.heard) {
			r := parse(word)
			if wants := table.Wants(r); table.Apply(r) != wants {
				t.Errorf("%s: Wants and Apply disagree about %s", tt.name, word)
			}
		}
		if got, _ := table.Get(KeyOf(nic)); got != parse(tt.want) {
			t.Errorf("%s: after %s the table has %s, want %s", tt.name, tt.heard, got, tt.want)
		}
	}
}

func TestATableTakesNothingThatWasNotInstalled(t *testing.T) {
	var table Table
	full := errors.New("the map is full")
	err := table.ApplyAll([]Route{parse("A@1"), parse("B@2"), parse("C@3")}, func(r Route) error {
		if r.Sequence == 2 {
			return full
		}
		return nil
	})
	if got, _ := table.Get(KeyOf(nic)); err != full || got != parse("A@1") {
		t.Errorf("the table has %s after %v, want A@1", got, err)
	}
}

// anyRoute draws from few values, so that routes often meet and tie.
var anyRoute = rapid.Custom(func(t *rapid.T) Route {
	addr := rapid.SampledFrom([]netip.Addr{{}, netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2"), netip.MustParseAddr("200.0.0.1")})
	key := Key{rapid.SampledFrom([]uint32{1, 1 + 1<<16}).Draw(t, "vni"), fleet.MAC{5: rapid.ByteMax(2).Draw(t, "mac")}}
	ip6 := rapid.SampledFrom([]netip.Addr{{}, key.MAC.Address6(subnet6(1)), key.MAC.Address6(subnet6(2)), subnet6(1).Addr().Next()})
	return Route{
		Key:      key,
		IP6:      ip6.Draw(t, "ip6"),
		IP:       addr.Draw(t, "ip"),
		Host:     addr.Draw(t, "host"),
		Sequence: rapid.SampledFrom([]uint32{0, 1, 2, 3, math.MaxUint32}).Draw(t, "sequence"),
	}
})

func subnet6(n uint32) netip.Prefix { return netip.MustParsePrefix(fmt.Sprintf("fd00:%x::/64", n)) }

func contents(table *Table) map[Key]Route {
	all := make(map[Key]Route)
	for r := range table.All() {
		all[r.Key] = r
	}
	return all
}

func TestAnyOrderOfTheSameUpdatesLeavesTheSameTable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		updates := rapid.SliceOf(anyRoute).Draw(t, "updates")
		again := rapid.Permutation(slices.Concat(updates, updates)).Draw(t, "twice, shuffled")

		var first, second Table
		for _, r := range updates {
			first.Apply(r)
		}
		installed := make(map[Key]Route)
		second.ApplyAll(again, func(r Route) error {
			if r.Sequence < installed[r.Key].Sequence {
				t.Fatalf("%s was installed over %s", r, installed[r.Key])
			}
			installed[r.Key] = r
			return nil
		})
		if !maps.Equal(contents(&first), contents(&second)) || !maps.Equal(contents(&first), installed) {
			t.Fatalf("the tables differ:\n%v\n%v\ninstalled %v", contents(&first), contents(&second), installed)
		}
		var afresh Digest
		for r := range first.All() {
			afresh.Toggle(r)
		}
		if first.Digest() != afresh || second.Digest() != afresh {
			t.Fatal("equal tables have different digests")
		}
	})
}

func fleetOf(n int) []Route {
	routes := make([]Route, n)
	for i := range routes {
		number := binary.BigEndian.AppendUint32(nil, uint32(i))
		host := netip.AddrFrom4([4]byte{10, 1, byte(i / 30 >> 8), byte(i / 30)})
		routes[i] = Route{Key{uint32(i % 100), fleet.MAC(append([]byte{2, 0}, number...))}, netip.AddrFrom4([4]byte{100, number[1], number[2], number[3]}), netip.Addr{}, host, 1}
	}
	return routes
}

func agree(Route) error { return nil }

func withIP6(routes []Route) []Route {
	for i, r := range routes {
		routes[i].IP6 = r.MAC.Address6(subnet6(r.VNI))
	}
	return routes
}

func TestAWholeFleetFitsInFourMiB(t *testing.T) {
	t.Run("IPv4", func(t *testing.T) { checkFitsInFourMiB(t, fleetOf(120_000)) })
	t.Run("both", func(t *testing.T) { checkFitsInFourMiB(t, withIP6(fleetOf(120_000))) })
}

func checkFitsInFourMiB(t *testing.T, routes []Route) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	table := new(Table)
	table.ApplyAll(routes, agree)
	size := fleet.Bytes(heap() - before)
	t.Logf("%d routes take %s", table.Len(), size)
	if size > 4*fleet.MiB {
		t.Errorf("the table takes %s", size)
	}
	for _, want := range routes {
		if got, _ := table.Get(want.Key); got != want {
			t.Fatalf("the table has %s, want %s", got, want)
		}
	}
}

func TestAMoveShowsInTheBucketsOfItsTwoHosts(t *testing.T) {
	routes := fleetOf(10_000)
	var table Table
	table.ApplyAll(routes, agree)
	before := table.Digest()

	moved := routes[0]
	moved.Host, moved.Sequence = routes[5000].Host, 2
	table.Apply(moved)
	after := table.Digest()
	want := slices.Sorted(slices.Values([]int{routes[0].Bucket(), moved.Bucket()}))
	if got := before.Differs(&after); !slices.Equal(got, want) {
		t.Errorf("buckets %v differ, want %v", got, want)
	}
}

func BenchmarkFill(b *testing.B) {
	routes := fleetOf(120_000)
	for b.Loop() {
		new(Table).ApplyAll(routes, agree)
	}
}

func BenchmarkFillWithIPv6(b *testing.B) {
	routes := withIP6(fleetOf(120_000))
	for b.Loop() {
		new(Table).ApplyAll(routes, agree)
	}
}
