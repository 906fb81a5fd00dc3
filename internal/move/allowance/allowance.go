// Package allowance learns, from earlier moves, how much silence each kind of guest adds to a
// move beyond the copying of its memory.
//
// Each host learns from the moves in which it took part, and the controller combines what the
// hosts say. No single move, host or tenant can get another's moves refused. The package does
// no I/O and reads no clock.
package allowance

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/bits"
	"path"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// An Allowance is what a forecast adds for a guest's hypervisor. A part that is zero is not known.
type Allowance struct {
	Devices time.Duration // in the pause: stopping, saving, loading and resuming the machine
	WarmUp  time.Duration // after the pause, until the guest answers its clients
}

// Or fills in the parts that are not known.
func (a Allowance) Or(fallback Allowance) Allowance {
	return Allowance{cmp.Or(a.Devices, fallback.Devices), cmp.Or(a.WarmUp, fallback.WarmUp)}
}

// A Kind names the guests that are expected to move alike. It is empty for a VM that has no hypervisor to allow for.
type Kind string

// KindOf includes the tenant, since a guest can be slow on purpose.
func KindOf(vm fleet.Spec) Kind {
	if !vm.Hypervisor.Abilities().Machine {
		return ""
	}
	g := vm.Guest
	sizeClass := bits.Len64(uint64(vm.Memory - 1))
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", []any{
		vm.Tenant, g.Accelerator, g.Machine, g.CPU, fmt.Sprint(g.CPUs, sizeClass, vm.MayHaveDisk()), g.Devices, path.Ext(g.Disk),
	}))
	return Kind(fmt.Sprintf("%x", sum[:8]))
}

// A Book is what one host has measured. The zero value is empty.
type Book struct{ kinds map[Kind]*samples }

type samples struct {
	devices, warmUp []time.Duration // the latest last
	noted           time.Time
}

// Note adds the parts that one move has measured.
func (b *Book) Note(kind Kind, measured Allowance, now time.Time) {
	if kind == "" || measured == (Allowance{}) {
		return
	}
	if b.kinds == nil {
		b.kinds = map[Kind]*samples{}
	}
	s := b.kinds[kind]
	if s == nil || now.Sub(s.noted) > lifetime {
		s = new(samples)
		b.kinds[kind] = s
	}
	s.devices = withSample(s.devices, measured.Devices)
	s.warmUp = withSample(s.warmUp, measured.WarmUp)
	s.noted = now
	if len(b.kinds) > MaxKinds {
		byName := slices.Sorted(maps.Keys(b.kinds))
		delete(b.kinds, slices.MinFunc(byName, func(x, y Kind) int { return b.kinds[x].noted.Compare(b.kinds[y].noted) }))
	}
}

func withSample(earlier []time.Duration, sample time.Duration) []time.Duration {
	if sample <= 0 {
		return earlier
	}
	return append(earlier[max(len(earlier)-samplesKept+1, 0):], sample)
}

// All returns the allowance of each kind that has one.
func (b *Book) All(now time.Time) map[Kind]Allowance {
	all := map[Kind]Allowance{}
	for kind, s := range b.kinds { // any order
		learnt := Allowance{upperQuartile(s.devices), upperQuartile(s.warmUp)}
		if learnt != (Allowance{}) && now.Sub(s.noted) <= lifetime {
			all[kind] = learnt
		}
	}
	return all
}

// upperQuartile is never the worst of the samples, which may only show that a host stood still.
func upperQuartile(samples []time.Duration) time.Duration {
	if len(samples) < fewestSamples {
		return 0
	}
	return slices.Sorted(slices.Values(samples))[(len(samples)-1)*3/4]
}

// Agree combines the allowances of several hosts, one from each. It takes the lower median of
// at least two, so the result is never more than some honest host has measured.
func Agree(hosts []Allowance) Allowance {
	var devices, warmUp []time.Duration
	for _, a := range hosts {
		devices = append(devices, a.Devices)
		warmUp = append(warmUp, a.WarmUp)
	}
	return Allowance{lowerMedian(devices), lowerMedian(warmUp)}
}

func lowerMedian(all []time.Duration) time.Duration {
	known := slices.DeleteFunc(all, func(d time.Duration) bool { return d <= 0 })
	if len(known) < 2 {
		return 0
	}
	slices.Sort(known)
	return known[(len(known)-1)/2]
}
