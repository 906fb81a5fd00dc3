package modelled

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/system/uptime"
)

// Links is every host's link, every rack's and pod's uplink and the storage's link, as queues that hold
// only numbers. They are in a file that the lab and all the racks map. It is safe for concurrent use.
type Links struct {
	fleet  scenario.Fleet
	names  []string
	byName map[string]*link
}

type link struct {
	slowedTo atomic.Int64 // a fleet.Rate, or zero
	out, in  queue
}

// A queue is one direction of a link. Its times are the machine's uptime.
type queue struct {
	emptyAt    atomic.Int64
	hotEmptyAt atomic.Int64 // of hot pages, which pass the others
	carried    atomic.Int64
}

// A class is a kind of pass.
type class int

const (
	bulk class = iota
	hot
	last // hot, and not held to the move's rate
)

func (c class) chunkTime() time.Duration {
	if c == bulk {
		return bulkChunkTime
	}
	return hotChunkTime
}

// OpenLinks maps the links of a fleet. They are idle if the file is new.
func OpenLinks(path string, f scenario.Fleet) (*Links, error) {
	l := &Links{fleet: f, names: append(f.RackNames(), f.AllHosts()...), byName: map[string]*link{}}
	if f.StorageLink > 0 {
		l.names = append(l.names, record.StorageLink)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	withPods := slices.Clone(l.names)
	for _, rack := range f.RackNames() {
		if pod := f.PodOf(rack); pod != "" && pod != withPods[len(withPods)-1] {
			withPods = append(withPods, pod)
		}
	}
	size := len(withPods) * int(unsafe.Sizeof(link{}))
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the modelled links: %w", err)
	}
	all := unsafe.Slice((*link)(unsafe.Pointer(&mapped[0])), len(withPods))
	for i, name := range withPods {
		l.byName[name] = &all[i]
	}
	return l, nil
}

// Slow sets the rate of a link, or restores it if rate is zero. It reports whether there is such a link.
func (l *Links) Slow(name string, rate fleet.Rate) (found bool) {
	link, found := l.byName[name]
	if found {
		link.slowedTo.Store(int64(rate))
	}
	return found
}

// Read reads every link's counters.
func (l *Links) Read() []topology.Reading {
	readings, now := make([]topology.Reading, len(l.names)), time.Now()
	for i, name := range l.names {
		link := l.byName[name]
		readings[i] = topology.Reading{
			Link: name, Rate: l.plannedRate(name), From: now, To: now,
			Out: fleet.Bytes(link.out.carried.Load()), In: fleet.Bytes(link.in.carried.Load()),
		}
	}
	return readings
}

func (l *Links) plannedRate(name string) fleet.Rate {
	if name == record.StorageLink {
		return l.fleet.StorageLink
	}
	if scenario.IsRack(name) {
		return l.fleet.RackUplink
	}
	return l.fleet.HostLink
}

// A path is the queues between two hosts.
type path []hop

type hop struct {
	*queue
	link    *link
	planned fleet.Rate
}

func (h hop) rate() fleet.Rate { return cmp.Or(fleet.Rate(h.link.slowedTo.Load()), h.planned) }

func (l *Links) path(from, to string) (p path) {
	add := func(from, to string, rate fleet.Rate) {
		out, in := l.byName[from], l.byName[to]
		p = append(p, hop{&out.out, out, rate}, hop{&in.in, in, rate})
	}
	add(from, to, l.fleet.HostLink)
	if from, to := l.fleet.PodOf(from), l.fleet.PodOf(to); from != to {
		add(from, to, l.fleet.PodUplink)
	}
	if from, to := scenario.RackOf(from), scenario.RackOf(to); from != to {
		add(from, to, l.fleet.RackUplink)
	}
	return p
}

// pathFromStorage is the queues between the shared storage, which is on the spine, and a host.
func (l *Links) pathFromStorage(to string) (p path) {
	if storage := l.byName[record.StorageLink]; storage != nil {
		p = append(p, hop{&storage.out, storage, l.fleet.StorageLink})
	}
	for name, rate := range map[string]fleet.Rate{to: l.fleet.HostLink, scenario.RackOf(to): l.fleet.RackUplink, l.fleet.PodOf(to): l.fleet.PodUplink} {
		if in := l.byName[name]; in != nil {
			p = append(p, hop{&in.in, in, rate})
		}
	}
	return p
}

// rate is that of the path's slowest link.
func (p path) rate() fleet.Rate {
	slowest := p[0].rate()
	for _, h := range p {
		slowest = min(slowest, h.rate())
	}
	return slowest
}

// carry queues pages on every link at once, and returns when the last link will have carried them.
func (p path) carry(sent time.Time, pages fleet.Bytes, class class) time.Time {
	wire := fleet.Bytes(float64(pages) / precopy.Goodput)
	from := time.Duration(uptime.Now()) - time.Since(sent)
	end := from
	for _, h := range p {
		takes := h.rate().Time(wire)
		h.carried.Add(int64(wire))
		carriedAt := enqueue(&h.emptyAt, from, takes)
		if class != bulk {
			carriedAt = enqueue(&h.hotEmptyAt, from, takes)
		}
		end = max(end, carriedAt)
	}
	return sent.Add(end - from)
}

func enqueue(emptyAt *atomic.Int64, from, takes time.Duration) (end time.Duration) {
	for {
		old := emptyAt.Load()
		if end = max(time.Duration(old), from) + takes; emptyAt.CompareAndSwap(old, int64(end)) {
			return end
		}
	}
}
