// Package tables records what the hosts' kernels forward by.
//
// It reads their eBPF maps from outside, so the evidence does not come from an
// agent. A route is stamped when it is seen, never before it was installed and
// about a millisecond after: convergence can only look worse than it was.
package tables

import (
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A Table is one host's routes, such as a forwarder.Table.
type Table interface {
	Lookup(location.Key) (location.Route, bool, error)
	Close() error
}

// A Watcher records the routes of some VMs in the tables that it follows. It is
// safe for concurrent use.
type Watcher struct {
	out     *record.Installs
	vms     []fleet.VM
	stop    chan struct{}
	stopped chan struct{}

	mu      sync.Mutex
	hosts   map[netip.Addr]*host
	awaited map[int]awaited // by index into vms
	err     error
}

type host struct {
	table Table
	seen  []location.Route // by index into vms
}

// An awaited route is one above some sequence.
type awaited struct {
	above uint32
	until time.Time
}

// Watch starts a Watcher that writes into the record at dir.
func Watch(dir string, vms []fleet.VM) (*Watcher, error) {
	out, err := record.CreateInstalls(dir, "hosts")
	if err != nil {
		return nil, err
	}
	w := &Watcher{
		out: out, vms: vms, stop: make(chan struct{}), stopped: make(chan struct{}),
		hosts: map[netip.Addr]*host{}, awaited: map[int]awaited{},
	}
	go w.run()
	return w, nil
}

// Follow takes over a host's table, in place of any from before it lost power.
func (w *Watcher) Follow(addr netip.Addr, table Table) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if old := w.hosts[addr]; old != nil {
		old.table.Close()
	}
	w.hosts[addr] = &host{table, make([]location.Route, len(w.vms))}
	for vm := range w.vms {
		w.read(addr, vm)
	}
}

// Observe is to be given every event, to know which routes are about to change.
func (w *Watcher) Observe(e trace.Event) {
	above := e.Sequence
	switch e.Phase {
	case trace.Paused:
	case trace.Resumed: // perhaps long after the pause, or on another machine
		above--
	default:
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for vm := range w.vms {
		if w.vms[vm].Name == e.VM {
			w.awaited[vm] = awaited{above, time.Now().Add(closeWatchTime)}
		}
	}
}

// Close reads every table once more, and ends the record of them.
func (w *Watcher) Close() error {
	close(w.stop)
	<-w.stopped
	w.mu.Lock()
	defer w.mu.Unlock()
	for addr, h := range w.hosts {
		for vm := range w.vms {
			w.read(addr, vm)
		}
		h.table.Close()
	}
	return errors.Join(w.err, w.out.Close())
}

func (w *Watcher) run() {
	defer close(w.stopped)
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for n := 0; ; n++ {
		select {
		case <-w.stop:
			return
		case now := <-ticker.C:
			w.poll(n, now)
		}
	}
}

// poll reads the awaited routes, and one turn's share of the others.
func (w *Watcher) poll(ticks int, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for vm, a := range w.awaited {
		if now.After(a.until) {
			delete(w.awaited, vm)
		}
	}
	for addr, h := range w.hosts {
		for vm, a := range w.awaited {
			if h.seen[vm].Sequence <= a.above {
				w.read(addr, vm)
			}
		}
	}
	turns := max(sweepTicks, len(w.hosts)*len(w.vms)/maxSweptPerTick)
	for addr := range w.hosts {
		for vm := ticks % turns; vm < len(w.vms); vm += turns {
			w.read(addr, vm)
		}
	}
}

func (w *Watcher) read(addr netip.Addr, vm int) {
	h, key := w.hosts[addr], location.KeyOf(w.vms[vm].NIC)
	route, _, err := h.table.Lookup(key)
	if err != nil {
		w.err = err
	} else if route != h.seen[vm] {
		h.seen[vm] = route
		w.out.Add(record.Install{At: time.Now().UnixNano(), Endpoint: addr, VNI: key.VNI, MAC: key.MAC, Host: route.Host, Sequence: route.Sequence})
	}
}
