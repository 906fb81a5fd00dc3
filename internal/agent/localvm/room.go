package localvm

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// room is the host's memory, and the copies that take it.
type room struct {
	capacity  fleet.Bytes
	available func() fleet.Bytes // see memory.go

	mu           sync.Mutex
	reservations map[string]*reservation // by VM
	unadopted    []*Unadopted            // a VM can have two, if one was destroyed and has not ended yet
	sharers      map[string]bool         // by VM: see Host.WaiveSpread
	spares       []*spare                // the oldest first
	used         fleet.Bytes             // by all those, and by copies whose memory is still being freed
	freeing      fleet.Bytes             // of used, the latter
	changed      wait.News               // when room may have come free
}

// A reservation is held for a copy from before it is launched until it is destroyed.
type reservation struct {
	spec fleet.Spec
	copy *Copy // nil while it is being launched

	expected fleet.Bytes // what a staged copy will really take
}

func newRoom(capacity fleet.Bytes) *room {
	return &room{capacity: capacity, available: availableMemory, reservations: map[string]*reservation{}, sharers: map[string]bool{}}
}

// reserve holds room for a new copy. It waits for copies that are on their way
// out, as when a VM comes straight back, and otherwise refuses at once. A VM that
// moves here from some host may get a spare, which the caller then owns.
func (r *room) reserve(ctx context.Context, spec fleet.Spec, from string) (*spare, error) {
	for {
		r.mu.Lock()
		own, temporary, obstacle := r.tryReserve(spec, from)
		changed := r.changed.Next()
		r.mu.Unlock()
		if obstacle == nil || !temporary {
			return own, obstacle
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, obstacle
		}
	}
}

// tryReserve needs the lock.
func (r *room) tryReserve(spec fleet.Spec, from string) (own *spare, temporary bool, obstacle error) {
	own = r.makeRoomAmongSpares(spec, from)
	needs := spec.Memory
	if alreadyRuns := from == "" && !spec.Hypervisor.Abilities().Boots; own != nil || alreadyRuns {
		needs = 0
	}
	temporary, obstacle = r.obstacle(spec, needs, from != "" && !r.sharers[spec.Name])
	if obstacle != nil {
		return nil, temporary, obstacle
	}
	if r.removeSpare(own) {
		r.used -= spec.Memory
	}
	r.add(spec)
	return own, false, nil
}

// obstacle says why there is no room for the VM, and whether that may pass by itself.
func (r *room) obstacle(spec fleet.Spec, needs fleet.Bytes, spreads bool) (temporary bool, err error) {
	if _, taken := r.reservations[spec.Name]; taken {
		return true, fmt.Errorf("the host still holds another copy of %s", spec.Name)
	}
	for _, other := range r.unadopted {
		if other.Spec.Name == spec.Name || spreads && keptApart(spec, other.Spec) {
			return false, other.err()
		}
	}
	staying := r.used - r.freeing
	for _, other := range r.reservations {
		gate, resident := fleet.Staged, other.spec
		if other.copy != nil {
			gate, resident = other.copy.State().Gate, other.copy.Spec() // whose policy may have changed
		}
		if gate == fleet.Released || gate == fleet.Staged {
			staying -= other.spec.Memory // the staged copy of an aborted move leaves too
		}
		if spreads && keptApart(spec, resident) && gate != fleet.Released {
			return gate == fleet.Staged, fmt.Errorf("the host holds %s, and the VMs of %s are to be spread", other.spec.Name, spec.Group)
		}
	}
	if needs > 0 && r.used+needs > r.capacity {
		free := max(r.capacity-r.used, 0)
		return staying+needs <= r.capacity, fmt.Errorf("%s needs %v, and the host has %v free of %v", spec.Name, spec.Memory, free, r.capacity)
	}
	return false, nil
}

// WaiveSpread lets a VM be staged beside another of its spread group, until done is called.
func (h *Host) WaiveSpread(vm string) (done func()) {
	h.room.change(func() { h.room.sharers[vm] = true })
	return func() { h.room.change(func() { delete(h.room.sharers, vm) }) }
}

func keptApart(comes, other fleet.Spec) bool {
	return (comes.MustSpread() || other.MustSpread()) && other.Group == comes.Group
}

func (r *room) add(spec fleet.Spec) *reservation {
	held := &reservation{spec: spec}
	r.reservations[spec.Name] = held
	r.used += spec.Memory
	return held
}

// occupy puts a copy in the room reserved for it. An adopted copy has no
// reservation, and gets one whatever the host's capacity.
func (r *room) occupy(c *Copy) {
	r.mu.Lock()
	defer r.mu.Unlock()
	held := r.reservations[c.spec.Name]
	if held == nil {
		held = r.add(c.Spec())
	}
	held.copy = c
}

// resize is for a domain that has gained or lost memory, whatever the host's capacity.
func (r *room) resize(vm string, memory fleet.Bytes) {
	r.change(func() {
		if held := r.reservations[vm]; held != nil {
			r.used += memory - held.spec.Memory
			held.spec.Memory = memory
		}
	})
}

// vacate ends a VM's reservation. Its memory counts until freed is called.
func (r *room) vacate(spec fleet.Spec) (freed func()) {
	r.change(func() {
		delete(r.reservations, spec.Name)
		r.freeing += spec.Memory
	})
	return func() { r.noteFreed(spec.Memory) }
}

func (r *room) noteFreed(memory fleet.Bytes) {
	r.change(func() {
		r.freeing -= memory
		r.used -= memory
	})
}

func (r *room) change(edit func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	edit()
	r.changed.Tell()
}

func (r *room) addUnadopted(spec fleet.Spec) *Unadopted {
	u := &Unadopted{Spec: spec}
	r.change(func() {
		r.unadopted = append(r.unadopted, u)
		r.used += spec.Memory
	})
	return u
}

func (r *room) removeUnadopted(u *Unadopted) {
	r.change(func() {
		r.unadopted = slices.DeleteFunc(r.unadopted, func(other *Unadopted) bool { return other == u })
		r.used -= u.Spec.Memory
	})
}

func (r *room) allUnadopted() (all []Unadopted) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, u := range r.unadopted {
		all = append(all, *u)
	}
	return all
}

func (r *room) find(vm string) (*Copy, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if held := r.reservations[vm]; held != nil {
		return held.copy, nil
	}
	for _, u := range r.unadopted {
		if u.Spec.Name == vm {
			return nil, u.err()
		}
	}
	return nil, nil
}

func (r *room) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.reservations) + len(r.unadopted)
}

func (r *room) all() (copies []*Copy) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(r.reservations)) {
		if c := r.reservations[name].copy; c != nil {
			copies = append(copies, c)
		}
	}
	return copies
}
