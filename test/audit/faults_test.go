package audit

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var phases = []string{"copying", "paused", "transferred", "committed", "resumed", "advertised"}

// A fault is written "WHEN HARM TARGET LASTS". When is a phase, or a time from
// the orders, or "+TIME" from the fault before it, or "+PHASE" for the next such phase
// after a fault that waited for a phase itself. A prepared episode counts time from when
// it is prepared. A fault that is "lasting" ends only after the orders have.
type fault struct {
	when, harm, target string
	lasts              time.Duration
	lasting            bool
	then               *fault
}

func (f *fault) waitsForPhase() bool { return slices.Contains(phases, f.when) }

func parseFaults(text string) (faults []*fault) {
	var last *fault
	for line := range strings.SplitSeq(text, ",") {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		f := &fault{when: words[0], harm: words[1], target: words[2], lasting: words[3] == "lasting"}
		if !f.lasting {
			f.lasts = get(time.ParseDuration(words[3]))
		}
		if f.when[0] == '+' {
			f.when, last.then = f.when[1:], f
		} else {
			faults = append(faults, f)
		}
		last = f
	}
	return faults
}

// A move says whom a fault calls the source and the destination.
type move struct{ VM, From, To string }

func (m move) rack() string { return m.From[:len("r0")] }

// A storm is the faults of one episode.
type storm struct {
	*audit
	mu      sync.Mutex
	waiting []*fault // for their phases
	blowing sync.WaitGroup
	over    chan struct{} // closed when the orders have ended
}

func (a *audit) newStorm(faults []*fault, m move) *storm {
	s := &storm{audit: a, over: make(chan struct{})}
	for _, f := range faults {
		if f.waitsForPhase() {
			s.waiting = append(s.waiting, f)
		} else {
			s.later(f, m)
		}
	}
	return s
}

func (s *storm) later(f *fault, m move) {
	s.blowing.Go(func() {
		time.Sleep(get(time.ParseDuration(f.when)))
		s.strike(f, m)
	})
}

// passed strikes whatever waits for a phase, while the move is held there.
func (s *storm) passed(phase string, m move) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var waiting []*fault
	for _, f := range s.waiting {
		if f.when != phase {
			waiting = append(waiting, f)
		} else if s.strike(f, m); f.then != nil && f.then.waitsForPhase() {
			waiting = append(waiting, f.then)
		}
	}
	s.waiting = waiting
}

// end returns when every fault has been undone.
func (s *storm) end() {
	s.mu.Lock()
	s.waiting = nil
	s.mu.Unlock()
	close(s.over)
	s.blowing.Wait()
}

func (s *storm) strike(f *fault, m move) {
	target := strings.NewReplacer("source", m.From, "destination", m.To).Replace(f.target)
	s.t.Logf("  %s %s %s for %v", clock(time.Now()), f.harm, target, f.lasts)
	s.faults.Add(1)
	for name := range strings.SplitSeq(target, "&") {
		for _, n := range s.all(name) {
			if f.harm == "hold" { // the move, at its phase
				time.Sleep(f.lasts)
				continue
			}
			undo := s.harm(f.harm, n, m)
			s.blowing.Go(func() {
				if time.Sleep(f.lasts); f.lasting {
					<-s.over
				}
				undo()
			})
		}
	}
	if f.then != nil && !f.then.waitsForPhase() {
		s.later(f.then, m)
	}
}

func (s *storm) harm(harm string, n *node, m move) (undo func()) {
	switch harm {
	case "cut":
		return s.cut(n, nil)
	case "mute":
		return s.drop(n, nil)
	case "part": // the source from it
		return s.cut(n, s.nodes[m.From])
	case "sever": // it from the whole store
		var heals []func()
		for _, member := range s.all("store") {
			heals = append(heals, s.cut(n, member))
		}
		return func() {
			for _, heal := range heals {
				heal()
			}
		}
	case "outwait": // the pause, which the VM's policy must end
		var v *vm
		s.watch.look(func() { v = s.watch.vms[m.VM] })
		for began := time.Now(); !v.client.heardSince(m.VM, began); time.Sleep(askEvery) {
			if time.Since(began) > hangTimeout {
				s.t.Errorf("policy: %s has been paused for %v, far beyond its max_silence", m.VM, hangTimeout)
				break
			}
		}
		return func() {}
	case "attack": // from it
		s.attacker.attack(m)
		return func() {}
	case "recover": // an impatient operator
		return func() { s.recover(m.VM) }
	case "delete":
		s.watch.look(func() { s.watch.vms[m.VM].struck, s.watch.vms[m.VM].mayBeLost = true, true })
		return func() { ferry(nil, "vm", "delete", m.VM) }
	case "list":
		return s.checkList
	}
	if !n.busy.TryLock() {
		return func() {}
	}
	log := n.log()
	defer log.Close()
	fmt.Fprintf(log, "time=%s audit=%s\n", time.Now().Format(time.RFC3339Nano), harm)
	restore := s.harmProcesses(harm, n, m)
	return func() {
		defer n.busy.Unlock()
		restore()
	}
}

func (s *storm) harmProcesses(harm string, n *node, m move) (undo func()) {
	var frozen []int
	switch harm {
	case "kill":
		n.kill()
		return n.start
	case "crash", "wipe", "rewind":
		return s.cutPower(harm, n)
	case "freeze":
		frozen = []int{n.pid}
	case "freeze-all":
		frozen = append(n.guests(), n.pid)
	case "freeze-keeper", "kill-keeper":
		s.watch.look(func() {
			v := s.watch.vms[m.VM]
			if r := v.on(n.name); r != nil && harm == "freeze-keeper" {
				frozen = []int{r.keeper}
			} else if r != nil {
				v.dies(r)
				signal(unix.SIGKILL, r.keeper)
			}
		})
	default:
		panic("no such harm: " + harm)
	}
	signal(unix.SIGSTOP, frozen...)
	return func() { signal(unix.SIGCONT, frozen...) }
}

// cutPower stops everything before it kills anything, and is silent on the wire.
func (s *storm) cutPower(harm string, n *node) (undo func()) {
	heal := s.cut(n, nil)
	signal(unix.SIGSTOP, n.pid)
	signal(unix.SIGSTOP, n.guests()...)
	s.watch.look(func() {
		for _, v := range s.watch.vms {
			if r := v.on(n.name); r != nil {
				v.dies(r)
			}
		}
		signal(unix.SIGKILL, n.guests()...)
	})
	n.kill()
	return func() {
		if n.role() == "agent" {
			signal(unix.SIGKILL, n.guests()...) // one that was just being started
			s.watch.look(func() { n.forget(); s.watch.rebooted(n) })
		}
		switch harm {
		case "wipe":
			must(os.RemoveAll(n.disk()))
		case "rewind":
			replace(n.disk(), n.backup())
		}
		heal()
		n.start()
	}
}

// observe hears of each phase from an agent, which waits for the answer.
func (a *audit) observe(agent net.Conn) {
	defer agent.Close()
	for events := json.NewDecoder(agent); ; {
		var e struct {
			At        time.Time
			VM, Phase string
			Move      struct{ From, To string }
			Held      bool
		}
		if events.Decode(&e) != nil {
			return
		}
		if e.Held {
			a.hold(e.Phase, move{e.VM, e.Move.From, e.Move.To}, e.At)
			agent.Write([]byte{1})
		}
	}
}

// hold waits for the watch only from the commit on. Before that, the wait would make pauses run late
// on a busy machine, and so cost moves.
func (a *audit) hold(phase string, m move, stamped time.Time) {
	if phase == "paused" {
		a.pauses.add(pause{m.VM, stamped})
	}
	if slices.Index(phases, phase) < slices.Index(phases, "committed") {
		a.storm.Load().passed(phase, m)
		return
	}
	var v *vm
	a.watch.look(func() {
		v = a.watch.vms[m.VM]
		v.handing = true
		if phase == "committed" {
			a.watch.committed(v, m.From, m.To)
		}
	})
	a.storm.Load().passed(phase, m)
	a.watch.look(func() { v.handing = false })
}

// A pause is one that an agent has reported. It began before the agent stamped it.
type pause struct {
	vm      string
	stamped time.Time
}

type pauseLog struct {
	mu  sync.Mutex
	all []pause
}

func (l *pauseLog) add(p pause) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, p)
}

func (l *pauseLog) since(t time.Time) []pause {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.all), func(p pause) bool { return p.stamped.Before(t) })
}
