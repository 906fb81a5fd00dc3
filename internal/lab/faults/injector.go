// Package faults injects a scenario's faults, at their times and on their phases,
// and undoes them again.
//
// A fault on a phase has taken effect before its move goes on. Every firing is
// logged with the nodes that it struck. What a fault excuses is left to the judge.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// An Injector plays the faults of one run. It is safe for concurrent use.
type Injector struct {
	bed     *testbed.Testbed
	log     *record.Log
	effects effects
	leader  atomic.Pointer[netip.Addr] // the controller last seen to lead
	active  sync.WaitGroup             // faults that are yet to strike or to be undone

	// leaderPossible ends when faults have left no controller that could ever lead.
	leaderPossible context.Context
	ruleOutLeader  context.CancelFunc

	mu          sync.Mutex
	ctx         context.Context // nil before the first step, and after the last
	seen        []int           // by fault: how often its phase has passed
	struck      map[string]int  // by node: the faults that are in force on it
	down        map[string]int  // those of them that keep it from serving
	downForGood map[string]int

	hiding []hidingFault
}

// New returns an Injector that logs what it does.
func New(bed *testbed.Testbed, log *record.Log) *Injector {
	in := &Injector{
		bed: bed, log: log, effects: effects{bed: bed, slowed: map[string][]fleet.Rate{}},
		seen: make([]int, len(bed.Scenario.Faults)), struck: map[string]int{}, down: map[string]int{}, downForGood: map[string]int{},
	}
	in.leaderPossible, in.ruleOutLeader = context.WithCancel(context.Background())
	return in
}

// Prepare does beforehand what would take too long when a fault strikes.
func (in *Injector) Prepare(ctx context.Context) (err error) {
	some := func(is func(scenario.Fault) bool) bool { return slices.ContainsFunc(in.bed.Scenario.Faults, is) }
	if !in.bed.Scenario.Fleet.Drives && some(func(f scenario.Fault) bool { return f.Do == scenario.Crash }) {
		in.bed.Progress.Printf("note: on one machine, a crash also keeps the writes that were not synced, unless the fleet has drives: true")
	}
	if some(func(f scenario.Fault) bool { return f.Do == scenario.Rewind }) {
		err = in.saveDisks(ctx)
	}
	if err == nil && some(func(f scenario.Fault) bool { return f.Target == scenario.Controller || f.From == scenario.Controller }) {
		err = in.trackLeader(ctx)
	}
	return cmp.Or(err, in.effects.shapeReflectors())
}

func (in *Injector) saveDisks(ctx context.Context) error {
	daemons := in.bed.Daemons()
	if err := wait.Each(in.bed.Nodes(layout.Names(daemons)...), (*testbed.Node).SaveDisk); err != nil {
		return fmt.Errorf("save the disks for a rewind: %w", err)
	}
	return in.bed.StartDaemons(ctx, daemons)
}

// Start starts the faults' clock. Repeating faults stop when stepping ends.
func (in *Injector) Start(ctx, stepping context.Context, start time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.ctx = ctx
	for i, fault := range in.bed.Scenario.Faults {
		when, random := fault.When, in.randomFor(i)
		switch {
		case when.Phase != "":
		case when.Every > 0:
			in.active.Go(func() {
				for next := start.Add(when.Every); wait.For(stepping, time.Until(next)); next = next.Add(when.Every) {
					in.fire(ctx, i, random, trace.Event{})
				}
			})
		default:
			in.active.Go(func() {
				if wait.For(ctx, time.Until(start.Add(when.At))) {
					in.fire(ctx, i, random, trace.Event{})
				}
			})
		}
	}
}

// Wait returns when the timed faults have struck, and all that end have ended.
func (in *Injector) Wait() {
	in.mu.Lock()
	in.ctx = nil
	in.mu.Unlock()
	in.active.Wait()
}

// AtPhase fires the faults that wait for e.
func (in *Injector) AtPhase(e trace.Event) {
	var due []int
	in.mu.Lock()
	ctx := in.ctx
	for i, fault := range in.bed.Scenario.Faults {
		if ctx != nil && in.bed.Scenario.Awaits(fault, e) {
			if in.seen[i]++; in.seen[i] == fault.When.Nth {
				due = append(due, i)
			}
		}
	}
	in.active.Add(len(due))
	in.mu.Unlock()
	for _, i := range due {
		in.fire(ctx, i, in.randomFor(i), e)
		in.active.Done()
	}
}

// fire returns as soon as the fault has taken effect, and sees to the rest of it
// in the background.
func (in *Injector) fire(ctx context.Context, index int, random *rand.Rand, cause trace.Event) {
	fault := in.bed.Scenario.Faults[index]
	places, from := in.resolve(fault.Target, cause.Move, random), in.resolve(fault.From, cause.Move, random)
	entry := record.Fault{Index: index, Nodes: in.nodesOf(places), From: in.nodesOf(from), Move: cause.Move.ID, Start: time.Now()}
	in.count(in.struck, entry.Nodes, +1)
	effect, err := in.effects.apply(fault, places, from, in.bed.Nodes(entry.Nodes...), cause.Host)
	entry.Struck = time.Now()

	in.active.Go(func() {
		in.log.Add(record.Entry{Fault: &entry})
		in.bed.Progress.Printf("fault: %s", describe(fault, entry, cause))
		if err == nil {
			err = in.complete(ctx, fault, entry, effect)
		}
		if err != nil {
			in.bed.Fail(fmt.Errorf("the fault on line %d, %v: %w", fault.Line, fault, err))
		}
	})
}

// complete finishes a fault that has taken effect, and undoes it when its time is up.
func (in *Injector) complete(ctx context.Context, fault scenario.Fault, entry record.Fault, e effect) error {
	if err := e.finish(); err != nil {
		return err
	}
	markUp := in.markDown(fault, entry.Nodes)
	if fault.For == 0 {
		in.noteLasting(fault, entry.Nodes, e)
		return nil
	}
	if !wait.For(ctx, time.Until(entry.Start.Add(fault.For))) {
		return nil
	}
	entry.Undone = time.Now()
	if err := e.undo(); err != nil {
		return err
	}
	in.awaitRestart(ctx, fault, entry.Nodes)
	in.count(in.struck, entry.Nodes, -1)
	markUp()
	entry.End = time.Now()
	in.log.Add(record.Entry{Fault: &entry})
	return nil
}

func (in *Injector) count(byNode map[string]int, nodes []string, delta int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, name := range nodes {
		byNode[name] += delta
	}
}

// awaitRestart waits until restarted daemons are healthy, unless they are struck again.
func (in *Injector) awaitRestart(ctx context.Context, fault scenario.Fault, nodes []string) {
	if fault.Do != scenario.Kill && !fault.Do.CutsPower() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	wait.Do(in.bed.Nodes(nodes...), func(n *testbed.Node) {
		err := wait.Until(ctx, func() error {
			if !n.Serving() {
				return nil
			}
			return n.CheckHealth(ctx)
		})
		if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			in.bed.Progress.Printf("%s is not healthy %v after its restart: %v", n.Name, restartTimeout, err)
		}
	})
}

func describe(fault scenario.Fault, entry record.Fault, cause trace.Event) string {
	words := fault.String()
	if cause.Move != (fleet.Move{}) {
		words += " of " + cause.VM
	}
	if nodes := strings.Join(entry.Nodes, ", "); nodes != string(fault.Target) {
		words += " (" + nodes + ")"
	}
	if fault.For > 0 {
		words += " for " + fault.For.String()
	}
	return words
}
