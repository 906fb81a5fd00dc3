package lab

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
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// recoveryPatience is how long a fault waits for its target to serve again. One
// that another fault keeps from it is not waited for for ever.
const recoveryPatience = 20 * time.Second

// faults sets a scenario's faults off, at their times and on their phases.
type faults struct {
	*lab
	harms  harms
	leader atomic.Pointer[netip.Addr] // the controller last seen to lead
	active sync.WaitGroup             // faults yet to strike or to be undone

	mu     sync.Mutex
	ctx    context.Context // nil before the first step, and after the last
	seen   []int           // by fault: how often its phase has passed
	struck map[string]int  // by node: the faults that have hold of it
	away   map[string]int  // those of them that keep it from serving
	gone   map[string]int  // for good

	storeless []string // the nodes that are cut from the store for good, and only from it
	hiding    []hidingFault
}

func newFaults(l *lab) *faults {
	return &faults{
		lab: l, harms: harms{lab: l, slowed: map[string][]fleet.Rate{}},
		seen: make([]int, len(l.Scenario.Faults)), struck: map[string]int{}, away: map[string]int{}, gone: map[string]int{},
	}
}

// heldPhases are those at which agents wait for the lab. A wait in the pause
// adds to the silence, so there is none unless a fault might land there.
func heldPhases(s *scenario.Scenario) []string {
	var phases []string
	for _, f := range s.Faults {
		if phase := string(f.When.Phase); phase != "" && !slices.Contains(phases, phase) {
			phases = append(phases, phase)
		}
	}
	return phases
}

// prepare does beforehand what would take too long when a fault strikes.
func (f *faults) prepare(ctx context.Context) (err error) {
	some := func(is func(scenario.Fault) bool) bool { return slices.ContainsFunc(f.Scenario.Faults, is) }
	if some(func(fault scenario.Fault) bool { return fault.Do == scenario.Crash }) {
		f.progress.say("note: on one machine, a crash also keeps the writes that were not synced")
	}
	if some(func(fault scenario.Fault) bool { return fault.Do == scenario.Rewind }) {
		err = f.saveDisks(ctx)
	}
	if err == nil && some(namesTheLeader) {
		err = f.followLeader(ctx)
	}
	return cmp.Or(err, f.harms.shapeReflectors())
}

func namesTheLeader(f scenario.Fault) bool {
	return f.Target == scenario.Controller || f.From == scenario.Controller
}

func (l *lab) saveDisks(ctx context.Context) error {
	if err := each(l.pick(names(l.daemons())...), (*machine).saveDisk); err != nil {
		return fmt.Errorf("save the disks for a rewind: %w", err)
	}
	return l.startServices(ctx, l.daemons())
}

// dice draws a fault's targets. Each fault has its own, so that a seed gives the
// same draws in whatever order the faults fire.
func (f *faults) dice(index int) *rand.Rand {
	return rand.New(rand.NewPCG(f.Scenario.Seed, uint64(index)))
}

// schedule starts the clock. Repeating faults stop when stepping ends.
func (f *faults) schedule(ctx, stepping context.Context, start time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ctx = ctx
	for i, fault := range f.Scenario.Faults {
		when, dice := fault.When, f.dice(i)
		switch {
		case when.Phase != "":
		case when.Every > 0:
			f.active.Go(func() {
				for next := start.Add(when.Every); wait.For(stepping, time.Until(next)); next = next.Add(when.Every) {
					f.fire(ctx, i, dice, trace.Event{})
				}
			})
		default:
			f.active.Go(func() {
				if wait.For(ctx, time.Until(start.Add(when.At))) {
					f.fire(ctx, i, dice, trace.Event{})
				}
			})
		}
	}
}

// wait returns when the timed faults have struck, and all that end have ended.
func (f *faults) wait() {
	f.mu.Lock()
	f.ctx = nil
	f.mu.Unlock()
	f.active.Wait()
}

// onPhase fires the faults that wait for e. The agent that reported it goes no
// further until onPhase has returned.
func (f *faults) onPhase(e trace.Event) {
	var due []int
	f.mu.Lock()
	ctx := f.ctx
	for i, fault := range f.Scenario.Faults {
		if ctx != nil && f.matches(fault.When, e) {
			if f.seen[i]++; f.seen[i] == fault.When.Nth {
				due = append(due, i)
			}
		}
	}
	f.active.Add(len(due))
	f.mu.Unlock()
	for _, i := range due {
		f.fire(ctx, i, f.dice(i), e)
		f.active.Done()
	}
}

func (f *faults) matches(when scenario.When, e trace.Event) bool {
	return when.Phase == e.Phase && (when.VM == scenario.AnyVM || slices.Contains(f.Scenario.Members(when.VM), e.VM))
}

// fire returns as soon as the fault has taken effect, and sees to the rest of
// it in the background.
func (f *faults) fire(ctx context.Context, index int, dice *rand.Rand, cause trace.Event) {
	fault := f.Scenario.Faults[index]
	places, from := f.resolve(fault.Target, cause.Move, dice), f.resolve(fault.From, cause.Move, dice)
	entry := record.Fault{Index: index, Nodes: f.nodesOf(places), From: f.nodesOf(from), Move: cause.Move.ID, Start: time.Now()}
	f.count(f.struck, entry.Nodes, +1)
	if fault.For == 0 && fault.From == scenario.Store {
		f.mu.Lock()
		f.storeless = append(f.storeless, entry.Nodes...)
		f.mu.Unlock()
	}
	blow, err := f.harms.strike(fault, places, from, f.pick(entry.Nodes...), cause.Host)
	entry.Struck = time.Now()

	f.active.Go(func() {
		f.recorder.Add(record.Entry{Fault: &entry})
		f.progress.say("fault: %s", describe(fault, entry, cause))
		if err == nil {
			err = blow.finish()
		}
		back := f.takeAway(fault, entry.Nodes)
		if fault.For == 0 && (fault.Do == scenario.FreezeAll || fault.Do == scenario.Cut && fault.From == "") {
			f.mu.Lock()
			f.hiding = append(f.hiding, hidingFault{fault, entry.Nodes, blow.undo})
			f.mu.Unlock()
		}
		if err == nil && fault.For > 0 && wait.For(ctx, time.Until(entry.Start.Add(fault.For))) {
			entry.Undone = time.Now()
			err = blow.undo()
			f.awaitRecovery(ctx, fault, entry.Nodes)
			f.count(f.struck, entry.Nodes, -1)
			back()
			entry.End = time.Now()
			f.recorder.Add(record.Entry{Fault: &entry})
		}
		if err != nil {
			f.fail(fmt.Errorf("the fault on line %d, %v: %w", fault.Line, fault, err))
		}
	})
}

func (f *faults) count(faults map[string]int, nodes []string, delta int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range nodes {
		faults[name] += delta
	}
}

// awaitRecovery waits for restarted services, unless they are struck again.
func (f *faults) awaitRecovery(ctx context.Context, fault scenario.Fault, nodes []string) {
	if fault.Do != scenario.Kill && !fault.Do.CutsPower() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryPatience)
	defer cancel()
	each(f.pick(nodes...), func(m *machine) error {
		err := await(ctx, func() error {
			if !m.serving() {
				return nil
			}
			return m.health(ctx)
		})
		if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			f.progress.say("%s is not well %v after its restart: %v", m.Name, recoveryPatience, err)
		}
		return nil
	})
}

// lasting names the nodes that a fault still has hold of.
func (f *faults) lasting() (nodes []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, faults := range f.struck {
		if faults > 0 {
			nodes = append(nodes, name)
		}
	}
	return nodes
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
