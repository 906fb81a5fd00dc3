package audit

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/test/audit/record"
)

var rounds = flag.Int("rounds", 3, "how many rounds of random orders and faults each story of rounds plays")

const (
	roundLasts = 40 // seconds
	mostBlows  = 4  // at once
)

// A severity says which faults a round may draw. Each includes those before it.
type severity int

const (
	minorFaults   severity = iota + 1 // one controller, reflector or store member at a time
	hostFaults                        // and whatever can befall a host
	storeRestarts                     // and the whole store, of which at most one member loses its disk
	storeLosses                       // and wipes and restores of the whole store
)

// The weather is the faults of the round under way.
type weather struct {
	stormy   atomic.Bool
	gate     sync.RWMutex // held for reading while a blow is being struck
	blows    atomic.Int32
	blowing  sync.WaitGroup
	delicate sync.Mutex // held while a member of the store is impaired, and by any of the minor faults
}

// playRounds has several operators work at once, while faults overlap. After each round the fleet must come to rest.
func playRounds(s *shift) { s.playRoundsWith(s.startOperators) }

func (s *shift) playRoundsWith(startOperators func() *sync.WaitGroup) {
	s.require("P67", s.backUpStore().Exit == 0, "no backup can be taken")
	hook := s.strikeAtPhase
	s.onPhase.Store(&hook)
	for round := range *rounds {
		s.note("ROUND %d", round)
		s.stormy.Store(true)
		operators := startOperators()
		for until := now() + roundLasts; now() < until; sleep(s.between(0, 3)) {
			s.strikeAnywhere()
		}
		s.gate.Lock()
		s.stormy.Store(false)
		s.gate.Unlock()
		s.blowing.Wait()
		s.note("CALM")
		operators.Wait()
		if !s.comesToRest() {
			return
		}
		s.moveEveryVM()
	}
}

func (s *shift) strikeAnywhere() {
	if s.plan.older && s.upgradeNext() {
		return
	}
	if s.chance(0.55) {
		s.strikeControlPlane()
	} else {
		s.strikeHost(pick(s, s.hosts...), nil, "")
	}
	if s.plan.faults == storeLosses && s.chance(0.1) && s.delicate.TryLock() {
		defer s.delicate.Unlock()
		s.backUpStore()
		for _, member := range s.stores {
			member.backUp()
		}
	}
}

func (s *shift) strikeAtPhase(p record.Phase) {
	odds := map[string]float64{"copying": 0.04, "prepared": 0.03, "paused": 0.08, "transferred": 0.08, "committed": 0.08, "resumed": 0.05, "advertised": 0.04, "ended": 0.02}
	from, to := s.nodes[p.From], s.nodes[p.To]
	if from == nil || to == nil || !s.chance(odds[p.Name]) {
		return
	}
	strike := func() {
		for again := true; again; again = s.chance(0.35) {
			pick(s, s.strikeControlPlane, func() { s.strikeHost(from, to, p.VM) }, func() { s.strikeHost(to, from, p.VM) })()
		}
	}
	if s.chance(0.5) {
		s.holdUp(strike)
		return
	}
	delay := pick(s, 0, 0.001, 0.005, 0.05) * s.between(0, 1)
	if p.Name == "ended" && s.plan.guests > 0 {
		delay = s.between(0.9, 1.2) // when a disk changes its path back
	}
	go func() { sleep(delay); strike() }()
}

// strikeAtCommand sometimes lands a fault on a command that is about to be given: on the VM's host, or on the leader.
func (s *shift) strikeAtCommand(v *tenantVM, within float64) {
	host := s.nodes[s.routesAt(s.nodes[clientHost])[v.name].Host]
	if s.plan.faults < hostFaults || host == nil || !s.chance(0.15) {
		return
	}
	b := blow{kind: pick(s, "freeze", "freeze", "mute", "no-answers", "no-store", "no-store-replies", "no-control", "no-ledger", "kill", "freeze-keeper"), on: host, vm: v.name}
	if s.chance(0.4) {
		b = blow{kind: pick(s, "kill", "freeze", "freeze", "no-store-replies", "no-answers", "deafen"), on: s.leader()}
	}
	go func() { sleep(s.between(0, within)); s.strike(b) }()
}

func (s *shift) strikeHost(n, peer *node, vm string) {
	if s.plan.faults < hostFaults {
		s.strikeControlPlane()
		return
	}
	for peer == nil || peer == n {
		peer = pick(s, slices.Concat(s.hosts, s.controllers, s.controllers, s.reflectors, s.stores)...)
	}
	kind := pick(s, "kill", "kill", "kill", "freeze", "freeze", "freeze-kill", "freeze-all", "cut", "mute", "deafen", "part", "part-one-way",
		"no-store", "no-store-replies", "no-control", "no-answers", "no-routes", "no-moves", "crash", pick(s, "wipe", "rewind"),
		"freeze-keeper", "freeze-hypervisor", "kill-keeper", "kill-hypervisor")
	s.strike(blow{kind, n, peer, vm})
}

func (s *shift) strikeControlPlane() {
	n := pick(s, slices.Concat(s.stores, s.controllers, s.controllers, s.reflectors)...)
	kinds := []string{"kill", "kill", "freeze", "freeze", "freeze-kill", "crash", "wipe", "rewind", "cut", "mute", "deafen"}
	switch {
	case n.role() == "controller":
		kinds = append(kinds, "no-store", "no-store-replies", "no-answers")
	case n.role() == "reflector":
		kinds = append(kinds, "lag", "lag", "no-store")
	case s.plan.faults == storeRestarts && s.chance(0.6):
		kinds = []string{"store-crash", "store-lose-one", "store-lose-one", "store-freeze"}
	case s.plan.faults == storeLosses && s.chance(0.6):
		kinds = []string{"store-wipe", "store-rewind", "store-restore", "store-restore"}
	}
	s.strike(blow{kind: pick(s, kinds...), on: n})
}

// locksFor lists what a blow must hold, so that no other takes the same processes.
func (s *shift) locksFor(b blow) (locks []*sync.Mutex) {
	if b.on.role() == "store" || s.plan.faults == minorFaults {
		locks = append(locks, &s.delicate)
	}
	if slices.Contains([]string{"kill", "freeze", "freeze-kill", "freeze-all", "crash", "wipe", "rewind"}, b.kind) {
		locks = append(locks, &b.on.busy)
	}
	return locks
}

// tryLockAll takes all of the locks, or none.
func tryLockAll(locks []*sync.Mutex) (unlock func(), ok bool) {
	var unlocks []func()
	for _, lock := range locks {
		if !lock.TryLock() {
			together(unlocks...)()
			return nil, false
		}
		unlocks = append(unlocks, lock.Unlock)
	}
	return together(unlocks...), true
}

// strike inflicts a blow now, unless others are in its way, and undoes it after a random time.
func (s *shift) strike(b blow) {
	s.gate.RLock()
	defer s.gate.RUnlock()
	if !s.stormy.Load() || s.blows.Load() >= mostBlows {
		return
	}
	locks := s.locksFor(b)
	unlock, ok := tryLockAll(locks)
	if !ok {
		return
	}
	lasts := pick(s, s.between(0.01, 0.3), s.between(0.3, 2), s.between(0.3, 2), s.between(2, 6), s.between(2, 6), s.between(6, 14))
	if b.onOneProcess() && strings.HasPrefix(b.kind, "kill") {
		lasts = 0.05
	}
	undo, until := s.inflict(b), now()+record.Time(lasts)
	s.blows.Add(1)
	s.blowing.Go(func() {
		defer unlock()
		for now() < until && s.stormy.Load() {
			sleep(0.01)
		}
		undo()
		if s.blows.Add(-1); slices.Contains(locks, &s.delicate) { // the next waits until this one is well
			sleep(1)
			well := eventually(patience, func() bool { return b.on.healthy() && s.storeIsHealthy() })
			s.require("P63", well, "the store or %s is not healthy %v after a %s", b.on.name, hangTimeout, b.kind)
			sleep(0.5)
		}
	})
}

func (s *shift) storeIsHealthy() bool {
	return !slices.ContainsFunc(s.stores, func(member *node) bool { return !member.healthy() })
}

// comesToRest requires the fleet to recover once every fault has ended. It does only what the runbook asks of an operator.
func (s *shift) comesToRest() bool {
	for _, n := range s.hosts {
		s.retract(n.name, record.Cordoned)
	}
	began, since := now(), time.Now()
	var unrest []string
	rests := eventually(patience+record.Time(20*s.plan.guests), func() bool {
		if unrest = slices.Concat(s.tendDaemons(), s.tendHosts(), s.tendVMs(since, now()-began)); len(unrest) > 0 {
			s.note("WAITING: %.600s", strings.Join(unrest, "; "))
			sleep(0.4)
		}
		return len(unrest) == 0
	})
	if !s.require("P21", rests, "%.0f s after the last fault and order: %.1500s", now()-began, strings.Join(unrest, "; ")) {
		for _, v := range s.vms {
			if v.isGuest() && v.answers(since) != nil {
				keepEvidence(s.t, v.name)
			}
		}
	}
	s.expect("P27", succeeds, "audit")
	return rests
}

func (s *shift) tendDaemons() (unrest []string) {
	for _, n := range s.all("") {
		if _, alive := procNumber(n.pid, "status", "PPid"); !alive {
			s.broken("P18", "%s has ended by itself", n.name)
			n.start()
		}
		if why, healthy := n.fetch("/healthz"); !healthy {
			unrest = append(unrest, fmt.Sprintf("%s is unhealthy: %.200s", n.name, why))
		}
	}
	return unrest
}

func (s *shift) tendHosts() (unrest []string) {
	for _, h := range record.Decode[[]record.ListedHost](s.run("host", "list")) {
		if h.Down || h.Unreachable || h.Reserved != "0" || len(h.Holds) > 0 {
			unrest = append(unrest, fmt.Sprintf("%+v is not ready", h))
		}
		if h.Down {
			s.run("host", "up", h.Name)
		}
		for _, hold := range h.Holds {
			if hold.Maintenance == "" {
				s.run("uncordon", hold.Place)
			} else if strings.HasPrefix(hold.Maintenance, "night") { // a round ends only after its rollout's terminals
				s.run("undrain", hold.Place, "--command-ended")
			} else {
				s.run("undrain", hold.Place)
			}
		}
	}
	for _, m := range record.Decode[[]record.Maintenance](s.run("status")) {
		unrest = append(unrest, fmt.Sprintf("%+v has not ended", m))
		s.reopen(m.Place)
	}
	for _, job := range s.noteJobs() {
		if job.Ended.IsZero() {
			unrest = append(unrest, fmt.Sprintf("job %s has not ended", job.Order.ID))
		}
	}
	return unrest
}

func (s *shift) tendVMs(since time.Time, waited record.Time) (unrest []string) {
	list := s.run("vm", "list")
	if list.Exit != 0 {
		return []string{"vm list fails: " + list.Stderr}
	}
	rows := map[string]record.ListedVM{}
	for _, row := range record.Decode[[]record.ListedVM](list) {
		rows[row.Name] = row
	}
	for _, v := range s.vms {
		row, copies := rows[v.name], s.hostsWithCopies(v.name)
		onlyThere := slices.Equal(copies, []string{row.Host})
		if row.State != "running" || !onlyThere {
			unrest = append(unrest, fmt.Sprintf("%s is %q on %s, and has copies on %v", v.name, row.State, row.Host, copies))
		} else if err := v.answers(since); err != nil {
			unrest = append(unrest, err.Error())
		}
		if left := v.otherDefinitions(row.Host); left != nil {
			unrest = append(unrest, fmt.Sprintf("%s is on %s, and is defined on %v", v.name, row.Host, left))
		}
		switch {
		case row.State == "running":
			for _, n := range s.agents {
				if route := s.routesAt(n)[v.name]; route.Host != row.Host {
					unrest = append(unrest, fmt.Sprintf("%s is on %s at %d, and %s routes it to %q at %d", v.name, row.Host, row.Sequence, n.name, route.Host, route.Sequence))
				}
			}
		case row.State == "in-doubt" && waited > 15 && (onlyThere || copies == nil) && s.plan.faults >= storeRestarts:
			s.count("recoveries that needed --fenced") // the store has forgotten that the destination rebooted
			s.run("recover", v.name, "--boot", "--fenced")
		case waited > 1:
			s.revive(v, row.State)
		}
	}
	return unrest
}

func (s *shift) hostsWithCopies(vm string) (hosts []string) {
	for _, p := range processes() {
		if i := slices.IndexFunc(s.agents, func(n *node) bool { return n.net == p.net }); i >= 0 && p.runs() == vm {
			hosts = append(hosts, s.agents[i].name)
		}
	}
	return hosts
}

// moveEveryVM requires that no fault has left a VM unable to move.
func (s *shift) moveEveryVM() {
	var moving sync.WaitGroup
	for _, v := range s.vms {
		moving.Go(func() {
			var c *record.Command
			moved := eventually(10, func() bool {
				c = s.run("move", v.name, "--deadline", "60s", "--id", s.newID("again"))
				return c.Exit == 0
			})
			s.require("P21", moved, "%v: %.1500s %s", c, c.Out, c.Stderr)
		})
	}
	moving.Wait()
	sleep(1.5)
}

// upgradeNext restarts one daemon with the present binary: the control plane's first, as the guide asks.
// It reports whether any was left.
func (s *shift) upgradeNext() bool {
	order := slices.Concat(s.stores, s.controllers, s.reflectors, s.hosts)
	i := slices.IndexFunc(order, func(n *node) bool { return n.older })
	if i < 0 {
		return false
	}
	if unlock, ok := tryLockAll([]*sync.Mutex{&s.delicate, &order[i].busy}); ok {
		defer unlock()
		s.upgrade(order[i])
	}
	return true
}

// upgrade restarts daemons with the present binary, one at a time.
func (s *shift) upgrade(nodes ...*node) {
	for _, n := range nodes {
		n.older = false
		n.routes.upgraded.Store(true)
		s.inflict(blow{kind: "kill", on: n})()
		s.require("P103", eventually(patience, n.healthy), "%s is not healthy after its upgrade", n.name)
	}
}
