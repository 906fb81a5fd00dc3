package audit

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/network/forwarder"
	"github.com/tallowmere/ferry/internal/network/location"
)

// A model is what a VM is made from. One that is lost is replaced by another of the same model.
type model struct {
	tenant    string
	dirtyRate string // of a stand-in
	format    string // of a guest's disk
}

// A vm is what the audit has seen of one.
type vm struct {
	model
	name             string
	ip               netip.Addr
	mac              string
	client           *client
	created, deleted time.Time
	localTo          *node // the host on whose own drive the audit looks for its disk, if that is not shared

	copies []*replica // those alive, oldest first
	owner  *replica   // the last to be committed, or to answer

	handing    bool // its move is held between the commit and the settling
	struck     bool // the audit has killed a copy since the fleet was last at rest
	mayBeLost  bool // and the promise yields to that
	booted     bool // the audit has asked to boot it from its disk since then
	recoveries []time.Time
}

// answers says so if the VM has answered nothing that was sent since a time, in any way that it is called.
func (v *vm) answers(since time.Time) error {
	if !v.client.heardSince(v.name, since) {
		return fmt.Errorf("%s does not answer", v.name)
	}
	if v.isGuest() && !v.client.caller.heardSince(v.name, since) {
		return fmt.Errorf("%s does not answer all of %q", v.name, streamsTo(v.name))
	}
	return nil
}

// A replica is one copy of a VM: a hypervisor's process.
type replica struct {
	pid, keeper int
	host        *node
	size        int64 // of its memory
	isGuest     bool
	isDomain    bool
	tap         string // of a guest, once it is known
	written     int    // bytes, which are all frames that the guest has sent
	answered    bool
	still       []byte    // its memory, from when a later copy first answered
	compareAt   time.Time // when to compare that next, since a guest's takes long
}

// memory is nil if the copy has gone.
func (r *replica) memory() []byte {
	if r.isDomain {
		return r.mappedMemory()
	}
	files, _ := filepath.Glob(procPath(r.keeper, "fd/*"))
	for _, file := range files {
		if info, err := os.Stat(file); err == nil && info.Size() == r.size {
			if memory, err := os.ReadFile(file); err == nil && r.alive() { // else it may have been freed meanwhile
				return memory
			}
		}
	}
	return nil
}

// mappedMemory reads a domain's memory, which is the one mapping of that size in its QEMU.
func (r *replica) mappedMemory() []byte {
	mappings, _ := os.ReadFile(procPath(r.pid, "maps")) // a process that has ended has none
	var starts []int64
	for line := range strings.Lines(string(mappings)) {
		var from, to int64
		if _, err := fmt.Sscanf(line, "%x-%x rw", &from, &to); err == nil && to-from == r.size {
			starts = append(starts, from)
		}
	}
	file, err := os.Open(procPath(r.pid, "mem"))
	if err != nil {
		return nil
	}
	defer file.Close()
	if len(starts) != 1 {
		return nil
	}
	memory := make([]byte, r.size)
	if _, err := file.ReadAt(memory, starts[0]); err != nil {
		return nil
	}
	return memory
}

func (r *replica) alive() bool {
	_, err := os.Readlink(procPath(r.pid, "ns/net")) // a zombie has none
	return err == nil
}

// sentFrame reports whether the guest has, since it was last asked.
func (r *replica) sentFrame() bool {
	const smallestFrame = 42
	written, ok := procNumber(r.pid, "io", "wchar")
	if r.isGuest { // QEMU also writes to its disk and its monitor
		written, ok = r.writtenToTAP()
	}
	if !ok {
		return false
	}
	before := r.written
	r.written = written
	return written-before >= smallestFrame
}

func (r *replica) writtenToTAP() (written int, ok bool) {
	if r.tap == "" {
		files, _ := filepath.Glob(procPath(r.pid, "fdinfo/*"))
		for _, file := range files {
			info, _ := os.ReadFile(file)
			if _, name, found := strings.Cut(string(info), "iff:"); found {
				r.tap = strings.TrimSpace(name)
			}
		}
	}
	if r.tap == "" {
		return 0, false
	}
	return procNumber(r.keeper, "net/dev", r.tap)
}

// A watch follows every copy of every VM, and every host's routes.
type watch struct {
	t       *testing.T
	hosts   []*node
	memory  int64 // of each VM
	hostile netip.Addr

	mu        sync.Mutex
	vms       map[string]*vm
	tables    map[*node]*table
	issued    map[grant]netip.Addr
	compared  int // memories
	refreshed int // prepared copies whose bytes changed while they waited
}

type table struct {
	*forwarder.Table
	routes map[location.Key]location.Route
}

func (t *table) routeTo(v *vm) location.Route {
	for key, route := range t.routes {
		if key.MAC.String() == v.mac {
			return route
		}
	}
	return location.Route{}
}

type grant struct {
	vm       location.Key
	sequence uint32
}

func newWatch(t *testing.T, hosts []*node, memory int64) *watch {
	w := &watch{t: t, hosts: hosts, memory: memory, vms: map[string]*vm{}, tables: map[*node]*table{}, issued: map[grant]netip.Addr{}}
	w.hostile = hosts[slices.IndexFunc(hosts, func(n *node) bool { return n.name == hostile })].addr()
	var looking sync.WaitGroup
	t.Cleanup(looking.Wait)
	looking.Go(func() {
		for tick := time.Tick(10 * time.Millisecond); t.Context().Err() == nil; <-tick {
			w.look(w.readTables)
		}
	})
	return w
}

// look brings the copies up to date, and calls f before anything else does.
func (w *watch) look(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range processes() {
		if v := w.vms[p.runs()]; v != nil && !slices.ContainsFunc(v.copies, func(r *replica) bool { return r.pid == p.pid }) {
			keeper := keeperOf(p.pid)
			if i := slices.IndexFunc(w.hosts, func(n *node) bool { return n.net == p.net }); i >= 0 { // or else it is dying with its keeper
				v.copies = append(v.copies, &replica{pid: p.pid, keeper: keeper, host: w.hosts[i], size: w.memory, isGuest: v.isGuest()})
			}
		}
	}
	for _, v := range w.vms {
		v.copies = slices.DeleteFunc(v.copies, func(r *replica) bool { return !r.alive() })
		for _, r := range v.copies {
			r.keeper = keeperOf(r.pid)
		}
		w.oneRuns(v)
	}
	f()
}

// oneRuns checks that once a copy has answered, no earlier one sends a frame or
// changes a byte.
func (w *watch) oneRuns(v *vm) {
	for i, r := range v.copies {
		sent := r.sentFrame()
		if r.still != nil {
			if sent || r.changed() {
				w.t.Errorf("one copy: at %s %s ran on %s, after a later copy had", clock(time.Now()), v.name, r.host.name)
				r.still = nil
			}
		} else if sent && !r.answered {
			r.answered, v.owner = true, r
			for _, earlier := range v.copies[:i] {
				if earlier.answered {
					earlier.sentFrame()
					earlier.still = earlier.memory()
				}
			}
		}
	}
}

// changed compares a copy's memory with what it was: a stand-in's every time, and a guest's every second.
func (r *replica) changed() bool {
	if r.isGuest && time.Now().Before(r.compareAt) {
		return false
	}
	now := r.memory()
	r.compareAt = time.Now().Add(time.Second)
	return now != nil && !bytes.Equal(now, r.still)
}

// on is the latest copy on a host, or nil.
func (v *vm) on(host string) *replica {
	for _, r := range slices.Backward(v.copies) {
		if r.host.name == host {
			return r
		}
	}
	return nil
}

// committed compares the two copies of a move that is held at its commit.
func (w *watch) committed(v *vm, from, to string) {
	source, destination := v.on(from), v.on(to)
	if destination == nil {
		return
	}
	v.owner = destination
	if source == nil {
		return
	}
	if had, has := source.memory(), destination.memory(); had != nil && has != nil {
		w.compared++
		if !bytes.Equal(had, has) {
			w.t.Errorf("identical memory: %s differs between %s and %s", v.name, from, to)
		}
	}
}

// dies notes that the audit is about to kill a copy. That may lose the VM only
// if the copy's host owns it, and not while its source must still hold it whole.
func (v *vm) dies(r *replica) {
	if r == v.owner {
		v.mayBeLost = v.mayBeLost || !v.handing || v.struck
	} else if r.answered && !slices.Contains(v.copies, v.owner) {
		v.mayBeLost = true
	}
	v.struck = true
}

// recovering allows a VM to go back in time, if its later copy has died.
func (v *vm) recovering() {
	if len(v.copies) == 1 && v.copies[0].answered && v.copies[0] != v.owner {
		if v.isGuest() { // it boots from its disk, which has every confirmed write
			v.mayBeLost, v.booted = true, true
			return
		}
		v.owner, v.copies[0].still, v.recoveries = v.copies[0], nil, append(v.recoveries, time.Now())
	}
}

// readTables checks that no host's route goes back while it has power, and that
// no sequence leads to two hosts.
func (w *watch) readTables() {
	for _, host := range w.hosts {
		if w.tables[host] == nil {
			inside(host.space, func() {
				if kernel, err := forwarder.OpenTable(); err == nil {
					w.tables[host] = &table{kernel, map[location.Key]location.Route{}}
				}
			})
			continue
		}
		w.tables[host].Table = inUse(host, w.tables[host].Table)
		for _, route := range get(w.tables[host].Routes()) {
			key, before := grant{route.Key, route.Sequence}, w.tables[host].routes[route.Key]
			if other, known := w.issued[key]; known && other != route.Host || route.Sequence < before.Sequence {
				w.t.Errorf("sequence order: at %s %s installed %s, after %s; that sequence has led to %s", clock(time.Now()), host.name, route, before, other)
			}
			if route != before && route.Host == w.hostile {
				w.t.Errorf("hostile host: at %s %s installed %s, which leads to %s", clock(time.Now()), host.name, route, hostile)
			}
			w.issued[key], w.tables[host].routes[route.Key] = route.Host, route
		}
	}
}

// inUse returns the table by which a host forwards now. An upgrade may have replaced the one that is open.
func inUse(host *node, open *forwarder.Table) *forwarder.Table {
	if open.Outgrown() {
		inside(host.space, func() {
			if current, err := forwarder.OpenTable(); err == nil {
				open.Close()
				open = current
			}
		})
	}
	return open
}

// rebooted is called under look, as a host's table is destroyed.
func (w *watch) rebooted(host *node) {
	if w.tables[host] != nil {
		w.tables[host].Close()
		delete(w.tables, host)
	}
}

// routed says which host does not forward to the VM's only copy, if one does not.
func (w *watch) routed(v *vm, sequence uint32) error {
	for _, host := range w.hosts {
		if w.tables[host] == nil {
			return fmt.Errorf("convergence: %s has no table", host.name)
		}
		if route := w.tables[host].routeTo(v); route.Sequence != sequence || route.Host.String() != *v.copies[0].host.flag("addr") {
			return fmt.Errorf("convergence: %s is on %s at %d, and %s has %s", v.name, v.copies[0].host.name, sequence, host.name, route)
		}
	}
	return nil
}

// dependsOn reports whether a place has the only copy of a VM that must not be lost.
func (v *vm) dependsOn(place string) bool {
	return !v.mayBeLost && len(v.copies) == 1 && strings.HasPrefix(v.copies[0].host.name, place)
}

// runsIn reports whether the VM's owner is alive in a rack or on a host.
func (v *vm) runsIn(place string) bool {
	return slices.Contains(v.copies, v.owner) && strings.HasPrefix(v.owner.host.name, place)
}
