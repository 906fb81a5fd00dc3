package pages

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// BenchmarkReceiver measures what storing pages costs the destination, without
// the network and the cipher. It reports the CPU time of a first pass, of a pass
// of scattered pages and of unmapping, and the time on the clock of a last pass.
func BenchmarkReceiver(b *testing.B) {
	const (
		size      = 512 * fleet.MiB
		hotShare  = 0.1
		lastShare = 0.002 // 1MiB
	)
	region := launch(b, standin(size, fleet.Workload{}), true).Memory()
	var first, hot, last, unmap []time.Duration
	for b.Loop() {
		must.Do(b, region.Clear())
		f := newFeeder(region)
		cpu, _ := f.pass(1)
		first = append(first, cpu)
		for range 3 {
			cpu, _ = f.pass(hotShare)
			hot = append(hot, cpu)
		}
		for range 20 {
			_, clock := f.pass(lastShare)
			last = append(last, clock)
		}
		before := cpuTime()
		f.stop()
		time.Sleep(300 * time.Millisecond) // the receiver unmaps its views
		unmap = append(unmap, cpuTime()-before)
	}
	median := func(all []time.Duration) float64 {
		slices.Sort(all)
		return all[len(all)/2].Seconds()
	}
	perGiB := float64(fleet.GiB) / float64(size)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(1e3*median(first)*perGiB, "first-cpu-ms/GiB")
	b.ReportMetric(1e3*median(hot)*perGiB/hotShare, "hot-cpu-ms/GiB")
	b.ReportMetric(1e3*median(unmap)*perGiB, "unmap-cpu-ms/GiB")
	b.ReportMetric(1e6*median(last), "last-µs")
}

// A feeder hands a receiver passes that it has prepared in memory.
type feeder struct {
	receiver *Receiver
	pages    int
	passes   int
	feeds    []*feed
}

// A feed is a connection that reads from one prepared pass after another.
type feed struct {
	next    chan io.Reader
	current io.Reader
}

func (f *feed) Write(p []byte) (int, error) { return len(p), nil }
func (f *feed) Flush() error                { return nil }
func (f *feed) Format() format.Format       { return nil }

func (f *feed) Read(p []byte) (int, error) {
	for open := true; open; f.current, open = <-f.next {
		if n, _ := f.current.Read(p); n > 0 {
			return n, nil
		}
	}
	return 0, io.EOF
}

func newFeeder(region memory.Region) *feeder {
	f := &feeder{receiver: NewReceiver(NewMemorySink(region), testKeys, usualChannels), pages: region.Pages()}
	for range usualChannels {
		conn := &feed{next: make(chan io.Reader), current: bytes.NewReader(nil)}
		f.feeds = append(f.feeds, conn)
		go f.receiver.Serve(conn)
	}
	return f
}

func (f *feeder) stop() {
	for _, conn := range f.feeds {
		close(conn.next)
	}
}

// pass feeds new versions of a share of the pages, chosen at random. It returns
// the process's CPU time and the time on the clock until all were stored.
func (f *feeder) pass(share float64) (cpu, clock time.Duration) {
	f.passes++
	data := make([]byte, maxBatch*page) // every batch has the same, so it is in the cache, as it is after the cipher
	rand.NewChaCha8([32]byte{byte(f.passes)}).Read(data)
	var streams []io.Reader
	for number := range f.feeds {
		var chosen []uint32
		for stripe := range stripes(memory.Span{End: f.pages}, scannedStripe(f.pages), number, len(f.feeds)) {
			for index := stripe.First; index < stripe.End; index++ {
				if rand.Float64() < share {
					chosen = append(chosen, uint32(index))
				}
			}
		}
		var parts []io.Reader
		for index := range slices.Chunk(chosen, maxBatch) {
			header := binary.BigEndian.AppendUint32(nil, uint32(len(index)))
			for _, i := range index {
				header = binary.BigEndian.AppendUint64(header, uint64(i)<<32|page)
			}
			for _, part := range compress.Plain(header, data[:len(index)*page]) {
				parts = append(parts, bytes.NewReader(part))
			}
		}
		streams = append(streams, io.MultiReader(append(parts, bytes.NewReader(framed(batchOf())))...))
	}

	cpuBefore, began := cpuTime(), time.Now()
	for i, conn := range f.feeds {
		conn.next <- streams[i]
	}
	must.Work(f.receiver.await(f.passes))
	return cpuTime() - cpuBefore, time.Since(began)
}

func cpuTime() time.Duration {
	var now unix.Timespec
	must.Work(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}
