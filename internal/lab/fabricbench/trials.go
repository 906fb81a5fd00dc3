package fabricbench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/simhosts"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/location"
)

// trialTime is how long moves keep coming. It outlasts a session's hold time, so
// that a trial also sees what follows the loss of a frozen or stuck peer.
const trialTime = 12 * time.Second

// A trial is some moves, and what happens to the fabric meanwhile.
type trial struct {
	*rig
	Outcome
	routes  []location.Route // of the moves that are open
	ordered []time.Time      // when each of the first so many was ordered

	// Members that the trial itself holds up are not timed, though they too must
	// get every route in the end. They are no move's destination.
	victims []netip.Addr
	untimed bool
}

var trials = map[string]func(*trial) error{
	"steady": func(t *trial) error { return t.steady(nil) },
	"burst":  func(t *trial) error { return t.burst(len(t.routes)) },
	"burst-unshaped": func(t *trial) error {
		return errors.Join(t.shape(0), t.burst(len(t.routes)), t.shape(t.Link))
	},
	"kill": func(t *trial) error {
		return t.steady(func() error {
			kill(t.reflectors[0])
			time.Sleep(time.Second)
			return t.start(t.reflectors[0])
		})
	},
	"freeze": func(t *trial) error {
		frozen := t.reflectors[0].cmd.Process
		defer frozen.Signal(syscall.SIGCONT)
		return t.steady(func() error { return frozen.Signal(syscall.SIGSTOP) })
	},
	"reconnect": func(t *trial) error { return t.steady(t.inject(simhosts.Reconnect, t.victims)) },
	"reboot": func(t *trial) error {
		t.untimed = true
		return t.steady(t.inject(simhosts.Reboot, t.victims))
	},
	"stick": func(t *trial) error {
		t.untimed, t.victims = true, t.victims[:len(t.victims)/10]
		defer t.simHosts.Inject(simhosts.Unstick, t.victims)
		return t.steady(t.inject(simhosts.Stick, t.victims))
	},
	"outage": (*trial).outage,
}

// Trials names all that a Setup may ask for.
func Trials() []string { return slices.Sorted(maps.Keys(trials)) }

func (r *rig) play(ctx context.Context, name string) (*trial, error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	t := &trial{rig: r, Outcome: Outcome{Trial: name}}
	var destinations []fleet.Host
	for i, host := range r.hosts {
		if i%10 == i/10%10 { // a tenth, from every share
			t.victims = append(t.victims, host.Addr)
		} else {
			destinations = append(destinations, host)
		}
	}
	if err := t.open(ctx, destinations); err != nil {
		return nil, err
	}
	reflectors, endpoints := r.reflectorPids(), r.simHosts.Pids()
	reflectorCPU, endpointCPU := sum(reflectors, busy), sum(endpoints, busy)
	if err := trials[name](t); err != nil {
		return nil, err
	}
	t.Moves, t.routes = len(t.ordered), t.routes[:len(t.ordered)]
	if slices.Equal(reflectors, r.reflectorPids()) {
		t.ReflectorCPU = (sum(reflectors, busy) - reflectorCPU) / time.Duration(t.Moves)
	}
	t.EndpointCPU = (sum(endpoints, busy) - endpointCPU) / time.Duration(t.Moves)

	// The ledger is told last, or the reflectors would have the routes from it.
	if err := r.simHosts.AwaitRoutes(ctx, t.routes); err != nil {
		return nil, err
	}
	if _, err := r.simHosts.Await(ctx, r.Routes); err != nil {
		return nil, err
	}
	return t, t.settle(ctx)
}

// steady orders moves at the Setup's rate, with a fault a second after the first.
func (t *trial) steady(fault func() error) error {
	var g errgroup.Group
	if fault != nil {
		g.Go(func() error {
			time.Sleep(time.Second)
			return fault()
		})
	}
	start := time.Now()
	for i, route := range t.routes[:min(len(t.routes), t.Rate*int(trialTime/time.Second))] {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(t.Rate))
		time.Sleep(time.Until(due))
		t.ordered = append(t.ordered, due)
		t.simHosts.Move(due, route)
	}
	time.Sleep(time.Second / 2) // so that the last ones are not slowed by being checked
	return g.Wait()
}

func (t *trial) burst(moves int) error {
	at := time.Now().Add(time.Second / 2) // once every process has read its orders
	t.ordered = slices.Repeat([]time.Time{at}, moves)
	t.simHosts.Move(at, t.routes[:moves]...)
	time.Sleep(2 * time.Second)
	return nil
}

// outage makes moves while no reflector runs, and times them from when one of
// each pair is started again. The others follow once it has had time.
func (t *trial) outage() error {
	kill(t.reflectors...)
	if err := t.burst(min(len(t.routes), 2*t.Rate)); err != nil {
		return err
	}
	t.ordered = slices.Repeat([]time.Time{time.Now()}, len(t.ordered))
	var first, second []*node
	for pair := range slices.Chunk(t.reflectors, 2) {
		first, second = append(first, pair[0]), append(second, pair[1:]...)
	}
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	return errors.Join(t.start(first...), t.simHosts.AwaitRoutes(ctx, t.routes[:len(t.ordered)]), t.start(second...))
}

func (t *trial) inject(fault simhosts.Fault, members []netip.Addr) func() error {
	return func() error {
		t.simHosts.Inject(fault, members)
		return nil
	}
}

// open opens a move of every mover, as its source would before copying it.
func (t *trial) open(ctx context.Context, destinations []fleet.Host) error {
	t.routes = make([]location.Route, len(t.movers))
	err := t.update(ctx, func(i int, vm *fleet.VM) {
		to := destinations[mathrand.N(len(destinations))]
		vm.Move = fleet.Move{ID: rand.Text(), From: vm.Host, To: to.Name, State: fleet.Open}
		t.routes[i] = location.At(vm.NIC, to.Addr, vm.Sequence+1)
	})
	time.Sleep(time.Second / 2) // the copy
	return err
}

func (t *trial) settle(ctx context.Context) error {
	return t.update(ctx, func(i int, vm *fleet.VM) {
		vm.Move.State = fleet.Aborted
		if i < t.Moves {
			vm.Move.State, vm.Host, vm.Sequence = fleet.Settled, vm.Move.To, vm.Sequence+1
		}
	})
}

func (r *rig) update(ctx context.Context, change func(int, *fleet.VM)) error {
	var g errgroup.Group
	g.SetLimit(32)
	for i := range r.movers {
		g.Go(func() error {
			vm := &r.movers[i]
			old := ledger.Entry{VM: *vm, Exists: true, Incarnation: vm.Incarnation}
			change(i, vm)
			_, swapped, err := r.ledger.Swap(ctx, old, *vm)
			if err == nil && !swapped {
				err = fmt.Errorf("the ledger's record of %s changed by itself", vm.Name)
			}
			return err
		})
	}
	return g.Wait()
}
