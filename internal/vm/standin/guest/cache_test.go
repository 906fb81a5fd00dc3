package guest

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAGuestCachesItsDiskAsRealOnesDo(t *testing.T) {
	const size = 64 * fleet.MiB
	w := fleet.Workload{Fill: fleet.Fill{Disk: 0.5, Text: 0.3, Zero: 0.2}}
	var disk bytes.Buffer
	must.Do(t, WriteDisk(&disk, "db", w, size))
	blocks := map[string]bool{}
	for at := 0; at < disk.Len(); at += fleet.PageSize {
		blocks[string(disk.Bytes()[at:][:fleet.PageSize])] = true
	}
	g := New(make([]byte, size), "db", w)
	g.Boot(func([]byte) {})
	runUntil := func(end time.Duration) (read fleet.Bytes) {
		for step := g.NextDiskStep(); step.Due <= end; step = g.NextDiskStep() {
			if g.Take(&step, disk.Bytes()[step.Offset:][:ReadSize]); step.Reads {
				read += ReadSize
			}
		}
		return read
	}
	near := func(what string, got, want float64) {
		if math.Abs(got/want-1) > 0.05 {
			t.Errorf("%s is %.3f, want %v", what, got, want)
		}
	}
	if g.isWarm() {
		t.Error("the guest is warm before it has read anything")
	}
	near("the share read at boot", float64(runUntil(firmwareTime))/float64(size), 0.5)
	if !g.isWarm() {
		t.Error("the guest is not warm")
	}
	near("the share of the cache read in 50 minutes", float64(runUntil(50*time.Minute))/float64(size/2), 0.5)

	var cached, heap []byte
	for i := range g.pages() {
		if p := g.page(i); blocks[string(p)] {
			cached = append(cached, p...)
		} else if !bytes.Equal(p, make([]byte, fleet.PageSize)) {
			heap = append(heap, p...)
		}
	}
	near("the share on disk", float64(len(cached))/float64(size), 0.45)
	near("the share of the heap", float64(len(heap))/float64(size), 0.35)
	encoder := must.Get(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)))
	near("the cache's compression", float64(len(cached))/float64(len(encoder.EncodeAll(cached, nil))), 2.7)
	near("the heap's compression", float64(len(heap))/float64(len(encoder.EncodeAll(heap, nil))), 2.7)
}
