package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A roster is the copies on this host, one at most for each VM, and the memory
// that they take.
type roster struct {
	capacity fleet.Bytes

	mu      sync.Mutex
	places  map[string]*place
	used    fleet.Bytes // by places, and by copies whose memory is still being freed
	freeing fleet.Bytes // of used, the latter
	changed wait.News   // when room may have come free
}

// A place is held for a copy from before it is launched until it is destroyed.
type place struct {
	spec     fleet.Spec
	resident *resident // nil while it is being launched
}

func newRoster(capacity fleet.Bytes) *roster {
	return &roster{capacity: capacity, places: map[string]*place{}}
}

// reserve holds a place for a new copy. It waits for copies that are on their
// way out, as when a VM comes straight back, and otherwise refuses at once.
func (ro *roster) reserve(ctx context.Context, spec fleet.Spec, moving bool) error {
	for {
		ro.mu.Lock()
		passing, obstacle := ro.obstacle(spec, moving)
		if obstacle == nil {
			ro.hold(spec)
		}
		changed := ro.changed.Next()
		ro.mu.Unlock()
		if obstacle == nil || !passing {
			return obstacle
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return obstacle
		}
	}
}

// obstacle says why there is no place for the VM, and whether that may pass.
func (ro *roster) obstacle(spec fleet.Spec, moving bool) (passing bool, err error) {
	if _, taken := ro.places[spec.Name]; taken {
		return true, fmt.Errorf("it still holds another copy of %s", spec.Name)
	}
	staying := ro.used - ro.freeing
	for _, p := range ro.places {
		gate := fleet.Staged
		if p.resident != nil {
			gate = p.resident.state().gate
		}
		if gate == fleet.Released || gate == fleet.Staged {
			staying -= p.spec.Memory // the staged copy of an aborted move leaves too
		}
		if moving && spec.Policy.Spread && spec.Group != "" && p.spec.Group == spec.Group && gate != fleet.Released {
			return gate == fleet.Staged, fmt.Errorf("it holds %s, and the VMs of %s are to be spread", p.spec.Name, spec.Group)
		}
	}
	if ro.used+spec.Memory > ro.capacity {
		free := max(ro.capacity-ro.used, 0)
		return staying+spec.Memory <= ro.capacity, fmt.Errorf("%s needs %v, and it has %v free of %v", spec.Name, spec.Memory, free, ro.capacity)
	}
	return false, nil
}

func (ro *roster) hold(spec fleet.Spec) *place {
	p := &place{spec: spec}
	ro.places[spec.Name] = p
	ro.used += spec.Memory
	return p
}

// seat puts a copy in its place. An adopted one has none reserved, and gets one
// whatever the host's capacity.
func (ro *roster) seat(r *resident) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	p := ro.places[r.spec.Name]
	if p == nil {
		p = ro.hold(r.spec)
	}
	p.resident = r
}

// vacate gives up a VM's place. Its memory counts until freed is called.
func (ro *roster) vacate(spec fleet.Spec) (freed func()) {
	ro.change(func() {
		delete(ro.places, spec.Name)
		ro.freeing += spec.Memory
	})
	return func() {
		ro.change(func() {
			ro.freeing -= spec.Memory
			ro.used -= spec.Memory
		})
	}
}

func (ro *roster) change(edit func()) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	edit()
	ro.changed.Tell()
}

// find returns the host's copy of a VM, or nil.
func (ro *roster) find(vm string) *resident {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	if p := ro.places[vm]; p != nil {
		return p.resident
	}
	return nil
}

// all returns the host's copies, by name.
func (ro *roster) all() (residents []*resident) {
	ro.mu.Lock()
	defer ro.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(ro.places)) {
		if r := ro.places[name].resident; r != nil {
			residents = append(residents, r)
		}
	}
	return residents
}
