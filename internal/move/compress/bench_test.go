package compress

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/system/cputime"
	"github.com/tallowmere/ferry/internal/system/must"
)

var images = flag.String("memory", "/proc/self/exe", "a pattern that matches the images of memory for BenchmarkCodecs")

// BenchmarkCodecs goes by the thread's own clock. Each frame is in the cache, as in a move.
func BenchmarkCodecs(b *testing.B) {
	var memory []byte
	for _, image := range must.Get(filepath.Glob(*images)) {
		memory = append(memory, must.Get(os.ReadFile(image))...)
	}
	for codec := precopy.S2; codec <= precopy.LastCodec; codec++ {
		b.Run(fmt.Sprint(codec), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			held, out, back := new(buffer), new(buffer), new(buffer)
			var plain, wire float64
			var packing, unpacking time.Duration
			for b.Loop() {
				for frame := range slices.Chunk(memory, 256<<10) {
					frame = append(held[:0], frame...)
					began := cputime.OfThread()
					packed := encode(codec, out, frame)
					between := cputime.OfThread()
					unpacked, err := decode(codec, back, packed)
					packing, unpacking = packing+between-began, unpacking+cputime.OfThread()-between
					if err != nil || !bytes.Equal(unpacked, frame) {
						b.Fatalf("a frame came back changed: %v", err)
					}
					plain, wire = plain+float64(len(frame)), wire+float64(min(len(packed), len(frame)))
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(plain/wire, "ratio")
			b.ReportMetric(plain/1e6/packing.Seconds(), "pack-MB/s")
			b.ReportMetric(plain/1e6/unpacking.Seconds(), "unpack-MB/s")
		})
	}
}
