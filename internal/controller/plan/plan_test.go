package plan

import (
	"fmt"
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// A world is a fleet and what is asked of it, in the tests' shorthand.
type world struct {
	Fleet
	job   *Job
	moves []*Transfer
}

func newWorld(racks, hostsPerRack int, memory fleet.Bytes, uplink fleet.Rate) *world {
	w := &world{Fleet: Fleet{}, job: &Job{Deadline: 20 * time.Minute}}
	for r := range racks {
		for h := range hostsPerRack {
			name := fmt.Sprintf("r%dh%d", r, h)
			w.Fleet[name] = &Host{
				Host:   fleet.Host{Name: name, Rack: fmt.Sprint("r", r), Memory: memory, Link: 10 * fleet.Gbit, Uplink: uplink},
				Groups: map[string]int{},
			}
		}
	}
	return w
}

// A kind is a group of like VMs, which write evenly over part of their memory.
type kind struct {
	group   string
	memory  fleet.Bytes
	writes  fleet.Rate
	working float64
	policy  fleet.Policy
}

var (
	unthrottled = fleet.Policy{MaxSilence: 50 * time.Millisecond}
	spread      = fleet.Policy{MaxSilence: 50 * time.Millisecond, Spread: true}
)

func quiet(group string, memory fleet.Bytes) kind {
	return kind{group, memory, 2 * fleet.MBps, 0.3, fleet.DefaultPolicy}
}

func (k kind) profile() precopy.Profile {
	p, set := precopy.Profile{Memory: k.memory, NonZero: k.memory}, k.working*float64(k.memory)
	for d := 2 * time.Millisecond; d < time.Minute; d *= 2 {
		p.Curve = append(p.Curve, precopy.Point{Within: d, Written: fleet.Bytes(-set * math.Expm1(-float64(k.writes.In(d))/set))})
	}
	return p
}

// run deals VMs over hosts, and returns a move for each.
func (w *world) run(k kind, count int, hosts ...string) (moves []*Transfer) {
	for i := range count {
		h := w.Fleet[hosts[i%len(hosts)]]
		h.Used += k.memory
		h.Groups[k.group]++
		m := &Transfer{Job: w.job, From: h.Name, VM: fleet.Spec{Name: fmt.Sprint(k.group, "-", i), Group: k.group, Memory: k.memory, Policy: k.policy}}
		m.SetProfile(k.profile())
		moves = append(moves, m)
	}
	return moves
}

// move asks for the moves, to a place.
func (w *world) move(moves []*Transfer, to string) {
	for _, m := range moves {
		m.Within = to
	}
	w.moves = append(w.moves, moves...)
}

// drain asks for the moves, and cordons their racks.
func (w *world) drain(moves []*Transfer) {
	w.move(moves, "")
	for _, m := range moves {
		for _, h := range w.Fleet {
			h.Cordoned = h.Cordoned || h.Rack == w.Fleet[m.From].Rack
		}
	}
}

func hostsOf(rack string, count int) (names []string) {
	for h := range count {
		names = append(names, fmt.Sprintf("%sh%d", rack, h))
	}
	return names
}

// rackOfAll is the mix of the public scenarios, 30 VMs a host, scaled up in size.
func (w *world) rackOfAll(hosts int, scale fleet.Bytes) {
	r0 := hostsOf("r0", hosts)
	w.drain(w.run(kind{"web", scale * 256 * fleet.MiB, 2 * fleet.MBps, 0.3, fleet.DefaultPolicy}, 20*hosts, r0...))
	w.drain(w.run(kind{"app", scale * 512 * fleet.MiB, 10 * fleet.MBps, 0.4, fleet.DefaultPolicy}, 5*hosts, r0...))
	w.drain(w.run(kind{"gateway", scale * 256 * fleet.MiB, 15 * fleet.MBps, 0.1, unthrottled}, 3*hosts, r0...))
	w.drain(w.run(kind{"db", scale * 2 * fleet.GiB, 80 * fleet.MBps, 0.5, spread}, hosts, r0...))
	w.drain(w.run(kind{"cache", scale * 256 * fleet.MiB, 900 * fleet.MBps, 0.8, fleet.DefaultPolicy}, hosts, r0...))
}

// Schedule is the first decision of a new book.
func Schedule(f Fleet, moves []*Transfer) []Grant {
	return NewBook(f, moves).Schedule(true, math.MaxInt32)
}
