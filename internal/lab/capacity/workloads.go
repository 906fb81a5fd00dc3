package capacity

import (
	"cmp"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// A workload is how one real program changed its memory, in percent of that memory. Each was
// measured once, for half an hour, with about 1 GB and a sixteenth of the load of a 16 GB VM
// (journal/forecasts.md). The last four are the guests of `ferry bench guests`.
type workload struct {
	name   string
	ratio  float64    // under zstd
	onDisk float64    // the share that was blocks of its disks, in a guest of that program; zero if none was counted
	pages  [5]float64 // written within each of shortTimes
	blocks [6]float64 // changed within each of longTimes
}

var (
	shortTimes = [...]time.Duration{260 * time.Millisecond, time.Second, 3 * time.Second, 10 * time.Second, time.Minute}
	longTimes  = [...]time.Duration{time.Minute, 2 * time.Minute, 5 * time.Minute, 10 * time.Minute, 20 * time.Minute, 30 * time.Minute}
)

var workloads = []workload{
	{"PostgreSQL", 2.41, 0.56, [...]float64{0.06, 0.19, 0.52, 1.5, 5.8}, [...]float64{1.5, 2.7, 5.7, 9.8, 16.8, 22.5}},
	{"Redis", 2.63, 0.35, [...]float64{0.25, 0.83, 2.0, 4.8, 11.4}, [...]float64{1.8, 3.0, 5.6, 8.4, 11.6, 13.7}},
	{"a JVM", 3.01, 0.25, [...]float64{0.83, 3.1, 8.3, 25.7, 52.4}, [...]float64{46.8, 47.3, 48.8, 51.1, 53.9, 56.2}},
	{"a Go service", 2.83, 0, [...]float64{0.57, 1.7, 4.4, 12.8, 67.7}, [...]float64{52.0, 54.0, 55.9, 57.8, 60.5, 62.8}},
	{ChurningGuest, 2.44, 0.56, [...]float64{0.19, 0.50, 1.2, 3.0, 12.3}, [...]float64{8.2, 15.5, 35.3, 56.8, 72.0, 80.3}},
	{"a Redis guest", 2.30, 0.35, [...]float64{0.34, 0.98, 2.3, 5.2, 17.4}, [...]float64{12.0, 23.2, 40.2, 44.3, 47.8, 51.7}},
	{"a JVM guest", 3.20, 0.25, [...]float64{0.34, 0.85, 2.0, 6.3, 35.7}, [...]float64{31.9, 36.6, 38.6, 40.0, 43.4, 47.0}},
	{"a quiet guest", 2.69, 0, [...]float64{0.12, 0.17, 0.23, 0.45, 1.6}, [...]float64{1.0, 2.0, 2.6, 3.5, 5.0, 5.3}},
}

// ChurningGuest is the workload that changes the most: a database that is larger than its
// buffers, and so keeps replacing the guest's page cache.
const ChurningGuest = "a PostgreSQL guest"

// busiestSize is the size beyond which a VM is taken to write no faster from second to second.
const busiestSize = 16e9

// profile is the workload in a VM of some size, on one of the rack's hosts.
func (w workload) profile(size fleet.Bytes, r Rack) precopy.Profile {
	p := precopy.Profile{Memory: size, NonZero: size, Compression: precopy.Compression{Ratio: w.ratio, Cores: r.Cores, Vector: !r.Scalar}}
	p.OnDisk = fleet.Bytes(cmp.Or(r.OnDisk, w.onDisk) * float64(size))
	for i, within := range shortTimes {
		p.Curve = append(p.Curve, precopy.Point{Within: within, Written: fleet.Bytes(w.pages[i] / 100 * float64(min(size, busiestSize)))})
	}
	for i, within := range longTimes {
		p.LongCurve = append(p.LongCurve, precopy.Point{Within: within, Written: fleet.Bytes(w.blocks[i] / 100 * float64(size))})
	}
	return p
}
