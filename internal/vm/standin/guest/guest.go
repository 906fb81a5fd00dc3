// Package guest is the program that the lab's VMs run: it fills its memory,
// rewrites it at a set rate, and answers the service protocol.
//
// All of its state, the writers' included, is in the memory that it is given,
// so a faithful copy of that memory carries on exactly where it stopped. It does
// no I/O and reads no clock: threads, time and packets come from the stand-in
// process, or from Linux inside QEMU.
package guest

import (
	"errors"
	"fmt"
	"hash/fnv"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// A Clock is a reading of the guest's own time.
type Clock struct {
	Ran     time.Duration // since boot, pauses left out
	Stalled time.Duration // the part of Ran that was lost to throttling
}

// state is the first page of memory. The writers leave it out of their working set.
type state struct {
	writers   [maxWriters]writerState
	registers [service.Registers]uint64
	cursor    atomic.Uint64 // of the sequential pattern
	clock     Clock
	diskSteps atomic.Int64 // that have been taken; see cache.go
}

// This does not compile if state outgrows its page.
var _ [fleet.PageSize - unsafe.Sizeof(state{})]byte

// A Guest is a view of one VM's memory. It holds nothing that changes.
type Guest struct {
	state    *state
	data     []byte // the pages after the first
	seed     uint64
	workload fleet.Workload
	schedule schedule
	cache    cache

	// Arrival, unless nil, is told before each write.
	Arrival *witness.Arrival
}

// Check says what is wrong with running a workload in that much memory.
func Check(w fleet.Workload, memory fleet.Bytes) error {
	d := w.Dirty
	switch {
	case memory < 2*fleet.PageSize:
		return errors.New("a stand-in needs at least two pages of memory")
	case w.Fill.Zero < 0 || w.Fill.Text < 0 || w.Fill.Disk < 0 || w.Fill.Zero+w.Fill.Text+w.Fill.Disk > 1+1e-9:
		return errors.New("the shares of zero, text and disk pages must add up to between 0 and 1")
	case d.Rate < 0 || d.Burst.Rate < 0 || d.Drift < 0 || d.Burst.For < 0:
		return errors.New("the rates and times of a workload may not be negative")
	case d.WorkingSet < 0 || d.WorkingSet > 1:
		return errors.New("the working set must be a share from 0 to 1")
	case d.BytesPerPage < 0 || d.BytesPerPage > fleet.PageSize:
		return fmt.Errorf("a stand-in can write from 1 to %d bytes per page", fleet.PageSize)
	case d.Burst.For > d.Burst.Every:
		return errors.New("a burst must end before the next begins")
	}
	switch d.Pattern {
	case "", fleet.Uniform, fleet.Zipf, fleet.Sequential:
		return nil
	}
	return fmt.Errorf("there is no write pattern %q; use uniform, zipf or sequential", d.Pattern)
}

// New returns the guest that lives in memory, which it does not yet touch. The
// workload must have passed Check. VMs that share a seed differ by their names.
func New(memory []byte, name string, w fleet.Workload) *Guest {
	seed := seedOf(name, w)
	return &Guest{
		state:    (*state)(unsafe.Pointer(&memory[0])),
		data:     memory[fleet.PageSize:],
		seed:     seed,
		workload: w,
		schedule: newSchedule(w.Dirty, seed),
		cache:    newCache(w.Fill, fleet.Bytes(len(memory))),
	}
}

func seedOf(name string, w fleet.Workload) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return mix(w.Seed, hash.Sum64())
}

// BeforeResume must be called before the guest runs, and writes to its first page.
func (g *Guest) BeforeResume() {
	g.Arrival.BeforeWrite(0, unsafe.Slice((*byte)(unsafe.Pointer(g.state)), fleet.PageSize))
}

// SavedClock is where a hypervisor keeps the guest's time during a pause.
func (g *Guest) SavedClock() *Clock { return &g.state.clock }

// Registers is the memory of the service's registers, for a guest that keeps them on a disk.
func (g *Guest) Registers() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&g.state.registers)), unsafe.Sizeof(g.state.registers))
}

// Answer turns a request into its reply, in place, and reports whether it was
// one. It may run beside the writers, but not beside itself. A guest answers nobody until it has filled its cache.
func (g *Guest) Answer(message []byte, now Clock) bool {
	request, err := service.ParseRequest(message)
	if err != nil || !g.isWarm() {
		return false
	}
	register := &g.state.registers[request.Register]
	*register = request.Apply(*register)

	reply := service.Reply{ID: request.ID, Value: *register, Stalled: now.Stalled}
	for i := range g.schedule.writers {
		done, due := g.state.writers[i].count(g.schedule, now)
		reply.Done, reply.Due = reply.Done+done, reply.Due+due
	}
	reply.Put(message)
	return true
}

func (g *Guest) pages() int { return len(g.data) / fleet.PageSize }

func (g *Guest) page(i int) []byte { return g.data[i*fleet.PageSize:][:fleet.PageSize] }
