package forwarder

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A watcher measures the drops and waits at the ports that are being watched. It reads the kernel's
// counters of the TAPs, so it costs a frame nothing, and needs no help from a keeper or a hypervisor.
type watcher struct {
	// devices is /proc/net/dev. Unlike netlink, it never waits for the lock on network devices.
	devices *os.File

	mu       sync.Mutex
	watches  map[*watch]bool
	sampling bool
	table    bytes.Buffer
}

type watch struct {
	port   *Port
	reader string // the TAP that the hypervisor reads: the port, or the guest's TAP behind it

	looked        time.Time
	given, served int64
	meter         waitMeter

	droppedBefore, dropped int64
}

// Watch measures the port's drops and waits until end is called. The first watch after Expect
// counts from the port's creation. hypervisor is the pid of the process that reads the frames, or
// zero if that process reads the port directly.
//
// end returns once the hypervisor has taken every frame, or when end's context ends.
func (p *Port) Watch(hypervisor int) (end func(context.Context) fleet.Frames) {
	w := &watch{port: p, reader: p.name, droppedBefore: p.droppedEarlier}
	for name := range TAPsOf(hypervisor) {
		w.reader = name
		break
	}
	isNew := p.expected.Swap(false)
	p.f.watcher.begin(w, isNew, isNew || p.framesWait())
	return func(ctx context.Context) fleet.Frames { return p.f.watcher.end(ctx, w) }
}

// TAPsOf names the TAPs that a process has open, each once for each of its queues.
func TAPsOf(pid int) iter.Seq[string] {
	return func(yield func(string) bool) {
		open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is well formed
		for _, path := range open {
			if target, _ := os.Readlink(path); !strings.HasSuffix(target, "/tun") {
				continue
			}
			info, _ := os.ReadFile(strings.Replace(path, "/fd/", "/fdinfo/", 1)) // the process may have ended
			_, rest, found := strings.Cut(string(info), "\niff:\t")
			if name, _, _ := strings.Cut(rest, "\n"); found && !yield(name) {
				return
			}
		}
	}
}

func (p *Port) framesWait() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	tap := []unix.PollFd{{Fd: int32(p.tap), Events: unix.POLLIN}}
	_, _ = unix.Poll(tap, 0) // a failure leaves Revents zero
	return tap[0].Revents&unix.POLLIN != 0
}

// begin starts a watch. It takes the difference between the counters for a backlog only if
// mayHaveBacklog is set: a guest that resets its NIC loses frames uncounted, and those frames would
// seem to wait for ever.
func (r *watcher) begin(w *watch, isNew, mayHaveBacklog bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.readTable()
	w.given, w.looked = int64(w.port.Delivered()), time.Now()
	taken, _, _ := r.counters(w.reader)
	var waiting int64
	if mayHaveBacklog {
		waiting = max(w.given-taken, 0)
	}
	w.meter = newWaitMeter(w.looked, w.given, taken, waiting)
	if !isNew {
		_, w.droppedBefore, _ = r.counters(w.port.name)
	}
	r.watches[w] = true
	if !r.sampling {
		r.sampling = true
		go r.sample()
	}
}

func (r *watcher) sample() {
	for sampling := true; sampling; {
		time.Sleep(watchInterval)
		r.mu.Lock()
		r.look()
		r.sampling = len(r.watches) > 0
		sampling = r.sampling
		r.mu.Unlock()
	}
}

func (r *watcher) end(ctx context.Context, w *watch) fleet.Frames {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.look()
	for w.served < w.given && ctx.Err() == nil {
		r.mu.Unlock()
		wait.For(ctx, watchInterval)
		r.mu.Lock()
	}
	delete(r.watches, w)
	return fleet.Frames{Dropped: uint64(w.dropped), LongestWait: w.meter.longest}
}

func (r *watcher) look() {
	began := time.Now()
	r.readTable()
	for w := range r.watches {
		w.given = int64(w.port.Delivered())
	}
	ended := time.Now()
	for w := range r.watches {
		_, dropped, _ := r.counters(w.port.name)
		w.dropped = max(w.dropped, dropped-w.droppedBefore)
		w.served = w.given
		bypassed := w.reader != w.port.name && w.port.redirected.Load() // Redirect reads only the port
		if taken, _, found := r.counters(w.reader); found && !bypassed {
			w.served = w.meter.observe(arrival{w.given, w.looked, ended}, taken, began)
		}
		w.looked = ended
	}
}

func (r *watcher) readTable() {
	r.table.Reset()
	_, _ = r.table.ReadFrom(io.NewSectionReader(r.devices, 0, math.MaxInt64)) // fails only once the forwarder is closed
}

// counters returns how many frames a TAP's reader has taken, and how many the TAP had no room for.
func (r *watcher) counters(device string) (taken, dropped int64, found bool) {
	const takenColumn, droppedColumn = 9, 11
	for _, before := range []string{" ", "\n"} { // a short name is padded
		_, rest, _ := bytes.Cut(r.table.Bytes(), []byte(before+device+":"))
		line, _, _ := bytes.Cut(rest, []byte("\n"))
		if columns := bytes.Fields(line); len(columns) > droppedColumn {
			taken, _ = strconv.ParseInt(string(columns[takenColumn]), 10, 64) // the kernel wrote both numbers
			dropped, _ = strconv.ParseInt(string(columns[droppedColumn]), 10, 64)
			return taken, dropped, true
		}
	}
	return 0, 0, false
}
