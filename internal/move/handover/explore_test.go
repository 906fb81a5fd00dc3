//go:build !race

package handover

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// bounds limit one history. Faults are agents' restarts, power losses, and the
// store's wipes and restores.
type bounds struct {
	moves, faults uint8
	retries       uint8 // pauses after a move's first; with none, a late pause ends its move
	restores      bool
	domain        bool // the VM is one of libvirt's; see libvirt_test.go
	deaths        bool // a copy that has yet to run may stall or die under its agent; see deaths_test.go
	localDisk     bool // see diskrunning_test.go
	liar          bool // a former owner of the VM is hostile

	// outbids stands for the controller, which raises the sequence of a VM that an operator recovers after a
	// restore above its dead destination's route. No source can know how many restores that destination saw.
	outbids bool
}

// -deep explores more histories. It is off because it takes minutes and several GiB. Turn it on after a change to the
// handover, as make test-simulation does. The gain was not measured. See journal/permits.md.
var deep = flag.Bool("deep", false, "also retry a pause under two faults and a liar, which takes minutes and several GiB")

// TestEveryHistory visits every state that the real state machines can reach.
// Lost, late and repeated messages, late store writes, early timeouts and the
// watchdog are unlimited, and are not counted as faults.
func TestEveryHistory(t *testing.T) {
	searches := []bounds{
		{moves: 3, faults: 1, restores: true}, // a move, its retry, and the move back
		{moves: 1, faults: 2, restores: true},
		{moves: 2, faults: 1, restores: true, liar: true},
		{moves: 1, faults: 1, restores: true, retries: 1, liar: true},
		{faults: 2, restores: true, liar: true},
		{moves: 1, retries: 2},
		{moves: 2, retries: 1},
		{moves: 2, faults: 1, restores: true, domain: true},
		{moves: 1, retries: 1, domain: true},
		{moves: 1, faults: 2, deaths: true},
		{moves: 2, faults: 1, deaths: true},
	}
	if *deep {
		searches = append(searches, bounds{moves: 1, faults: 2, retries: 1, liar: true}) // with backups too, it outgrows 9 GiB
	}
	for _, b := range searches {
		states, problem := explore(b, bug{})
		t.Logf("%+v: %d states", b, states)
		if problem != "" {
			t.Fatal(problem)
		}
	}
}

// A bug stands in for the Step of one side.
type bug struct {
	source      func(*Source, Event) []Action
	destination func(*Destination, Event) []Action

	hasty     bool // a new agent takes an open gate for proof that the guest has run
	unsealed  bool // a domain's keeper lets go before it has stopped QEMU
	closesJob bool // it closes libvirt's job instead of stopping QEMU

	disk diskBug
}

// asIfOfPause makes a word about an earlier pause pass for one about this one.
func asIfOfPause(pause int, word Word, e Event) Event {
	if heard, ok := e.(Heard); ok && heard.Word == word {
		return Heard{word, pause}
	}
	return e
}

func TestTheExplorationCanFail(t *testing.T) {
	tests := []struct {
		name, want string
		faults     uint8
		bug        bug
	}{
		{"resume on a timeout", "two copies run", 0, bug{source: func(s *Source, e Event) []Action {
			if e == (Overdue{}) && s.stage == SourceReleased {
				return s.takeBack()
			}
			return s.Step(e)
		}}},
		{"delete on committed", "before the move had settled", 0, bug{source: func(s *Source, e Event) []Action {
			decided := s.Step(e)
			if s.redirected && s.stage == SourceReleased {
				s.stage = SourceSettled
				return []Action{Destroy{}}
			}
			return decided
		}}},
		{"release before letting go", "two copies run", 0, bug{source: func(s *Source, e Event) []Action {
			if e == (Heard{Transferred, s.Pause()}) {
				return append([]Action{Tell{Released}}, s.Step(e)...)
			}
			return s.Step(e)
		}}},
		{"never ask again", "can never end", 0, bug{source: func(s *Source, e Event) []Action {
			if e == (Overdue{}) {
				return nil
			}
			return s.Step(e)
		}}},
		{"tell the ledger of an abort only once", "while the link is cut", 0, bug{destination: func(d *Destination, e Event) []Action {
			decided := d.Step(e)
			if d.stage == DestinationDiscarding {
				d.stage = DestinationAborted
				return append(decided, Destroy{})
			}
			return decided
		}}},
		{"tell only the ledger of a declined pause", "while the store is away", 0, bug{destination: func(d *Destination, e Event) []Action {
			return slices.DeleteFunc(d.Step(e), func(a Action) bool { return a == Tell{Declined} })
		}}},
		{"commit on the release of an earlier pause", "two copies run", 0, bug{destination: func(d *Destination, e Event) []Action {
			return d.Step(asIfOfPause(d.Pause(), Released, e))
		}}},
		{"resume on hearing that an earlier pause was declined", "two copies run", 0, bug{source: func(s *Source, e Event) []Action {
			return s.Step(asIfOfPause(s.Pause(), Declined, e))
		}}},
		{"resume on reading that an earlier pause was declined", "two copies run", 0, bug{source: func(s *Source, e Event) []Action {
			if saw, ok := e.(Saw); ok && saw.Record.VM.Move.Declined > 0 && s.stage == SourceReleased {
				return s.callOff()
			}
			return s.Step(e)
		}}},
		{"pause again before the destination is ready", "runs an old copy", 0, bug{source: func(s *Source, e Event) []Action {
			if s.stage == SourceCalledOff {
				e = Heard{Ready, s.Pause()}
			}
			return s.Step(e)
		}}},
		{"forget a declined pause in a restart", "two copies run", 1, bug{destination: func(d *Destination, e Event) []Action {
			if heard, ok := e.(Heard); ok && heard.Word == Released && d.stage == DestinationAdopted {
				return d.commit()
			}
			return d.Step(e)
		}}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			if _, problem := explore(bounds{moves: 1, retries: 1, faults: test.faults}, test.bug); !strings.Contains(problem, test.want) {
				t.Errorf("the exploration found %q, want %q", problem, test.want)
			}
		})
	}
}

// explore returns how many states there are, and the shortest history that
// breaks a promise.
func explore(b bounds, bug bug) (states int, problem string) {
	clear(transitions)
	first := newWorld()
	if plantedDiskBug = bug.disk; b.localDisk {
		first.drives = intern(newDrives())
	}
	g := newGraph(first)
	stepsFrom := func(n int32, yield func(next world, needs need, who int, step any)) {
		(&stepper{from: *g.world(n), bounds: b, bug: bug, yield: yield}).all()
	}
	failAt := func(n int32, failure string) (int, string) {
		var history []string
		for ; n != 0; n = g.parents[n] {
			var found string
			stepsFrom(g.parents[n], func(next world, _ need, who int, step any) {
				if found == "" && next == *g.world(n) {
					found = describe(who, step)
				}
			})
			history = append(history, found)
		}
		slices.Reverse(history)
		return g.size(), fmt.Sprintf("%s after:\n%s", failure, strings.Join(history, "\n"))
	}

	for n := int32(0); int(n) < g.size(); n++ {
		if broken := g.world(n).broken; broken != 0 {
			return failAt(n, broken.value())
		}
		stepsFrom(n, func(next world, needs need, _ int, _ any) {
			if m := g.add(next, n); needs != disturbance && m != n {
				g.link(n, m, needs)
			}
		})
	}
	for _, goal := range goals {
		if stuck := goal.unreachableFrom(g); stuck >= 0 {
			return failAt(stuck, goal.failure)
		}
	}
	return g.size(), ""
}

func describe(who int, step any) string {
	name := []string{"A", "B", "store"}[who]
	switch step := step.(type) {
	case string:
		return name + ": " + step
	case Heard, Tell:
		return fmt.Sprintf("%s: %T%v", name, step, step)
	case sawInterned:
		vm := interned[Record](step).value().VM
		return fmt.Sprintf("%s: saw %s@%d %v", name, vm.Host, vm.Sequence, vm.Move)
	}
	return fmt.Sprintf("%s: %T", name, step)
}

// A stepper lists all that can happen next in one world.
type stepper struct {
	from   world
	bounds bounds
	bug    bug
	yield  func(next world, needs need, who int, step any)
}

const store = 2

func (s *stepper) step(needs need, who int, name any, change func(w *world)) {
	next := s.from
	change(&next)
	if next.tidy(s.bounds.retries > next.retries); next != s.from {
		s.yield(next, needs, who, name)
	}
}

func (s *stepper) all() {
	for _, swap := range s.from.swaps {
		if swap != 0 {
			s.step(theStore, store, "a swap lands", func(w *world) { w.write(swap.value().New) })
		}
	}
	for i, h := range s.from.hosts {
		if h.gate == fleet.Paused {
			s.step(0, i, "the watchdog resumes", func(w *world) { w.hosts[i].gate = ""; w.run(i) })
		}
		s.libvirt(i)
		s.localDisk(i)
		if h.todo[0] != 0 && s.bounds.localDisk {
			s.step(0, i, "labels its disk", func(w *world) { w.labelDiskFor(i, h.todo[0].value(), h.move) })
		}
		switch {
		case s.awaitsSeal(h):
		case s.gateOpensFirst(h):
			s.step(0, i, "the gate opens", func(w *world) { w.openGate(i) })
		case h.todo[0] != 0:
			s.step(0, i, h.todo[0].value(), func(w *world) { w.act(i) })
		case h.role == idle && h.gate == fleet.Running:
			s.owner(i)
		case h.role == copying:
			s.copier(i)
		case h.role != idle:
			s.handover(i)
		}
		s.answers(i)
	}
	s.formerOwner()
	// A loss matters only to whether the move can end, and is worst after all else that
	// the bounds allow. So it uses them up.
	s.step(disturbance, store, "all that is in flight is lost", func(w *world) {
		w.moves, w.faults, w.retries, w.backup = s.bounds.moves, s.bounds.faults, s.bounds.retries, 0
		w.said = [maxMoves + 1]wordSet{}
		w.swaps = [4]interned[Swap]{}
		for i := range w.hosts {
			w.hosts[i].answer = 0
			w.hosts[i].asked = w.hosts[i].asked && w.hosts[i].role == copying
		}
	})
	if s.from.faults < s.bounds.faults {
		s.faults()
	}
}

// formerOwner claims the VM with an old permit, at as high a sequence as the store
// allows. No honest host may act on that record, and the true owner must replace it.
func (s *stepper) formerOwner() {
	r := s.from.ledger.value()
	drifts := []uint32{MaxDrift}
	faultMayFollow := s.from.faults < s.bounds.faults
	if faultMayFollow {
		drifts = append(drifts, MaxDrift/2) // after which the store may begin again
	}
	for _, drift := range drifts {
		lie := reclaimed(rebuilt(spec, formerPermit), formerPermit.Host, r.Incarnation, max(r.VM.Sequence, drift))
		if s.bounds.liar && CheckWrite(formerPermit.Host, r, lie) == nil {
			s.step(disturbance, store, "A FORMER OWNER CLAIMS THE VM", func(w *world) {
				w.ledger, w.swaps = intern(Record{lie, true, r.Incarnation}), [4]interned[Swap]{}
			})
		}
	}
}

func TestALiarThatUsesUpTheDriftLocksTheTrueHostOutAfterAnotherWipe(t *testing.T) {
	if _, problem := explore(bounds{faults: 3, liar: true}, bug{}); problem != "" {
		t.Error(problem)
	}
}

func (s *stepper) owner(i int) {
	r, label := s.from.ledger.value(), s.from.hosts[i].label.value()
	want, err := Claim(r, spec, label, hostNames[i])
	opening := Swap{r, Open(r, permitFor(r.VM, s.from.moves+1, hostNames[1-i]))}
	switch {
	case errors.Is(err, ErrDrifted):
		s.step(theStore, store, "a controller raises the sequence", func(w *world) {
			raised := r.VM
			raised.Sequence = Renewal(r.VM, label.Sequence) + recoveryStep
			w.write(raised)
		})
	case err != nil:
		s.step(0, i, "claims", func(w *world) { w.fail("%s runs, but %v", hostNames[i], err) })
	case want != r.VM:
		s.step(0, i, "claims", func(w *world) { w.submit(i, Swap{r, want}) })
	default:
		s.step(0, i, "agrees with the ledger", func(w *world) {
			w.hosts[i].label = intern(label.Agree(r))
			w.advertise(i, r.VM.Sequence)
			if w.redirected != 0 && s.bug.destination == nil {
				w.fail("%s runs the VM at sequence %d, and has redirected by %d", hostNames[i], r.VM.Sequence, w.redirected)
			}
			if r.VM.Move.State == fleet.Settled {
				w.say(moveNumber(r.VM.Move.ID), 0, Settled)
			}
		})
		if s.from.moves < s.bounds.moves && label == label.Agree(r) {
			s.step(disturbance, i, "opens a move", func(w *world) {
				w.moves++
				w.write(opening.New)
				h := &w.hosts[i]
				h.role, h.move, h.opened = copying, w.moves, w.ledger
			})
			s.step(disturbance, i, "tries to open a move, and gives up", func(w *world) {
				w.moves++
				w.submit(i, opening)
			})
		}
	}
}

func (s *stepper) copier(i int) {
	h, other := s.from.hosts[i], s.from.hosts[1-i]
	opened := h.opened.value()
	if r := s.from.ledger.value(); other.gate == "" && other.role == idle && !h.asked && Names(r, opened.VM.Move) {
		s.step(0, 1-i, "stages a copy", func(w *world) {
			if !w.offerDisk(i) {
				return
			}
			d := NewDestination(r)
			w.hosts[i].asked = true // it offers only once
			w.hosts[1-i] = host{gate: fleet.Staged, label: intern(d.Label()), role: arriving, move: h.move, destination: intern(d), discarded: other.discarded}
		})
	}
	if h.asked && h.gate == fleet.Running && (h.pause == 0 || s.from.retries < s.bounds.retries) {
		s.step(0, i, "pauses, and sends the last pages", func(w *world) {
			h, other := &w.hosts[i], &w.hosts[1-i]
			if h.pause++; h.pause > 1 {
				w.retries++
			}
			h.gate, h.role, h.source = fleet.Paused, releasing, intern(NewSource(opened, int(h.pause)))
			if s.bounds.domain {
				h.job = jobOpen
			}
			if other.in(h.move) && other.gate != "" && other.destination.value().Stage() == DestinationCopying {
				other.fresh = true // in any other stage the copy takes no pages
				w.editDrives(func(d *drives) { d[1-i].cached.whole = d[i].cached.whole })
			}
			w.feed(i, Sent{}, s.bug)
		})
	}
	s.giveUp(i)
}

// giveUp ends a move whose VM runs on its source.
func (s *stepper) giveUp(i int) {
	h := s.from.hosts[i]
	s.step(0, i, "gives up", func(w *world) {
		w.hosts[i] = host{gate: h.gate, label: h.label, fresh: h.fresh, discarded: h.discarded}
	})
}

func (s *stepper) handover(i int) {
	h := s.from.hosts[i]
	feed := func(e Event, also func(h *host)) {
		s.step(neededFor(e), i, e, func(w *world) { also(&w.hosts[i]); w.feed(i, e, s.bug) })
	}
	nothing := func(*host) {}
	receiving := h.role == arriving && h.destination.value().Stage() < DestinationAdopted
	if receiving {
		feed(Failed{}, nothing)
	}
	if h.role == arriving && h.gate == "" {
		s.step(0, i, "sees that its copy has died", func(w *world) { w.feed(i, Failed{}, s.bug) })
	}
	if !receiving || s.bounds.retries > 0 {
		feed(Overdue{}, nothing)
	}
	for _, heard := range s.from.said[h.move].heardBy(h.role) {
		feed(heard, nothing)
	}
	switch {
	case h.checking:
		s.step(0, i, Checked{}, func(w *world) {
			w.hosts[i].checking = false
			w.flushDisk(i)
			w.feed(i, Checked{}, s.bug)
		})
	case h.reopening && s.bounds.domain: // QEMU takes a guest only once
		feed(Failed{}, nothing)
	case h.reopening:
		feed(Reopened{}, func(h *host) { h.reopening = false })
	}
	if h.role == releasing && h.source.value().Stage() == SourceCalledOff {
		s.giveUp(i)
	}
	if h.asked {
		feed(sawInterned(s.from.ledger), nothing)
		s.step(theStore, store, "an answer is delayed", func(w *world) { w.hosts[i].answer = w.ledger })
	}
	if h.answer != 0 {
		feed(sawInterned(h.answer), func(h *host) { h.answer = 0 })
	}
	if h.role == releasing && s.from.blind() {
		s.operator(i)
	}
}

// operator recovers a VM, and says "fenced" only if it is true.
func (s *stepper) operator(i int) {
	source := s.from.hosts[i].source.value()
	fenced := s.from.hosts[1-i].gate == ""
	if actions, err := source.Recover(fenced); err == nil && s.from.mayRecover(i) {
		s.step(anOperator, i, "an operator recovers it", func(w *world) {
			if w.hosts[i].queue(actions); s.bounds.outbids && w.hosts[1-i] == (host{}) && w.ledger.value().stale() {
				w.advertised = 0
			}
		})
	}
}

// answers is host i asked about a move for which it has no staged copy.
func (s *stepper) answers(i int) {
	h, other := s.from.hosts[i], s.from.hosts[1-i]
	if other.role == releasing && !h.in(other.move) && !h.starting && len(s.from.said[other.move].heardBy(arriving)) > 0 {
		ran := h.gate == fleet.Running && moveNumber(h.label.value().Move.ID) == other.move
		word := Answer(ran, h.discarded&(1<<other.move) != 0)
		s.step(theLink, i, Tell{word}, func(w *world) {
			if w.labelDiskFor(i, Tell{word}, other.move) {
				w.say(other.move, 0, word)
			}
		})
	}
}

func (s *stepper) faults() {
	fault := func(who int, name string, change func(w *world)) {
		s.step(disturbance, who, name, func(w *world) {
			change(w)
			if w.faults++; w.faults == s.bounds.faults {
				w.backup = 0
			}
		})
	}
	for i, h := range s.from.hosts {
		fault(i, "THE AGENT RESTARTS", func(w *world) { w.restart(i, s.bug) })
		if s.bounds.deaths && (h.gate == fleet.Staged || h.starting) {
			fault(i, "THE COPY DIES", func(w *world) { w.die(i) })
			if h.role == arriving && h.destination.value().Stage() == DestinationResumed {
				fault(i, "LIBVIRT ENDS THE COPY", func(w *world) {
					w.die(i)
					w.hosts[i].neverRan = true
				})
			}
		}
		fault(i, "POWER LOSS", func(w *world) {
			w.noteLoss(i)
			w.hosts[i] = host{}
			w.editDrives(func(d *drives) { d.cutPower(i) })
			w.lostPower = true
		})
	}

	restore := func(w *world, r Record) {
		r.Incarnation = strconv.Itoa(int(w.faults) + 1)
		w.ledger, w.backup, w.swaps = intern(r), 0, [4]interned[Swap]{}
	}
	fault(store, "WIPED", func(w *world) { restore(w, Record{}) })
	if !s.bounds.restores {
		return
	}
	fault(store, "RESTARTED", func(w *world) {
		before := w.ledger.value()
		restore(w, before)
		w.requireRestartKeepsSequence(before)
	})
	if s.from.backup == 0 {
		s.step(disturbance, store, "is backed up", func(w *world) { w.backup = w.ledger })
	} else {
		fault(store, "RESTORED", func(w *world) { restore(w, w.backup.value()) })
	}
}

// requireRestartKeepsSequence fails if a host that agreed with the record before the store
// restarted would now change its VM's route.
func (w *world) requireRestartKeepsSequence(before Record) {
	for i, h := range w.hosts {
		label := h.label.value()
		agreed := h.gate == fleet.Running && !before.stale() && before.VM.Host == hostNames[i] && !before.VM.Move.UnderWay() && label == label.Agree(before)
		if !agreed {
			continue
		}
		if claimed, _ := Claim(w.ledger.value(), spec, label, hostNames[i]); claimed.Sequence != before.VM.Sequence {
			w.fail("a restart of the store raised the sequence from %d to %d", before.VM.Sequence, claimed.Sequence)
		}
	}
}
