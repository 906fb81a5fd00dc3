package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/test/audit/record"
)

// A blow is one fault of a shift.
type blow struct {
	kind string
	on   *node  // for the kinds that strike the whole store, any member
	peer *node  // for a cut between two nodes
	vm   string // for the kinds that strike one keeper or hypervisor
}

var (
	silencing  = []string{"cut", "mute", "deafen", "part", "part-one-way", "freeze-all", "freeze-hypervisor"}
	destroying = []string{"crash", "wipe", "rewind", "kill-keeper", "kill-hypervisor"}
	forgetting = []string{"store-wipe", "store-rewind", "store-restore"}
)

func (b blow) onStore() bool { return strings.HasPrefix(b.kind, "store-") }

func (b blow) onOneProcess() bool {
	return strings.HasSuffix(b.kind, "-keeper") || strings.HasSuffix(b.kind, "-hypervisor")
}

func together(steps ...func()) func() {
	return func() {
		for _, step := range steps {
			step()
		}
	}
}

// inflict strikes, records the fault, and returns what undoes it. It does nothing if it finds no such keeper or hypervisor.
func (s *shift) inflict(b blow) func() {
	f := &record.Fault{Span: record.Span{From: now(), To: record.Never}, Kind: b.kind, Nodes: []string{b.on.name}}
	f.Destroys, f.Forgets = slices.Contains(destroying, b.kind), slices.Contains(forgetting, b.kind)
	f.Silences = f.Destroys || slices.Contains(silencing, b.kind)
	var victim process
	switch {
	case strings.HasPrefix(b.kind, "part"):
		f.Nodes = append(f.Nodes, b.peer.name)
	case b.onStore():
		f.Nodes = []string{"store0", "store1", "store2"}
	case b.onOneProcess():
		if victim, f.VM = s.findVictim(b); f.VM == "" {
			return func() {}
		}
	}
	s.write(func(r *record.Record) { r.Faults = append(r.Faults, f) })
	s.count("faults")
	s.count("fault " + b.kind)
	s.note("FAULT %s %v %s", b.kind, f.Nodes, f.VM)

	var undo func()
	switch {
	case b.onStore():
		undo = s.harmStore(b.kind)
	case b.onOneProcess() && strings.HasPrefix(b.kind, "kill"):
		if b.kind == "kill-keeper" {
			s.watchOrphan(f.VM, b.on)
		}
		signal(unix.SIGKILL, victim.pid)
		undo = func() {}
	case b.onOneProcess():
		undo = freeze(victim.pid)
	default:
		undo = s.harmNode(b)
	}
	return func() {
		undo()
		s.write(func(*record.Record) { f.To = now() })
		s.note("END OF %s %v %s", b.kind, f.Nodes, f.VM)
	}
}

// findVictim picks any VM's process on the host, if the blow names no VM.
func (s *shift) findVictim(b blow) (victim process, vm string) {
	of := process.runs
	if strings.HasSuffix(b.kind, "-keeper") {
		of = process.keeps
	}
	found := slices.DeleteFunc(processes(), func(p process) bool { return p.net != b.on.net || of(p) == "" || b.vm != "" && of(p) != b.vm })
	if len(found) == 0 {
		return process{}, ""
	}
	victim = pick(s, found...)
	return victim, of(victim)
}

func freeze(pids ...int) (thaw func()) {
	signal(unix.SIGSTOP, pids...)
	return func() { signal(unix.SIGCONT, pids...) }
}

func (s *shift) harmNode(b blow) (undo func()) {
	n := b.on
	switch b.kind {
	case "kill":
		n.kill()
		return n.start
	case "freeze":
		return freeze(n.pid)
	case "kill-libvirtd":
		n.killLibvirt()
		return n.startLibvirt
	case "freeze-libvirtd":
		return freeze(n.libvirtd()...)
	case "freeze-kill":
		freeze(n.pid)
		return together(n.kill, n.start)
	case "freeze-all":
		return together(freeze(n.pid), freeze(n.guests()...))
	case "crash", "wipe", "rewind":
		powerOn := s.powerOff(n)
		return func() { powerOn(b.kind) }
	case "cut":
		return s.cut(n, nil)
	case "mute":
		return s.drop(n, nil)
	case "deafen":
		return s.drop(nil, n)
	case "part":
		return s.cut(n, b.peer)
	case "part-one-way":
		return s.drop(n, b.peer)
	case "lag":
		lagging, err := reflector.Lag(*n.flag("lag-socket"), 800*time.Millisecond, 700*time.Millisecond)
		return func() {
			if err == nil {
				lagging.Close()
			}
		}
	}
	return s.cutService(b.kind, n)
}

// cutService drops one kind of a node's traffic, and lets its tenants' packets through.
func (s *shift) cutService(kind string, n *node) (heal func()) {
	const controller, agent, moves, store, routes = 7400, 7401, 7402, 7403, fleet.RoutePort
	callsTo := func(port uint16) func() { return s.dropPorts(n, 0, nil, port) }
	callsFrom := func(port uint16) func() { return s.dropPorts(nil, 0, n, port) }
	answersTo := func(port uint16) func() { return s.dropPorts(n, port, nil, 0) }
	answersFrom := func(port uint16) func() { return s.dropPorts(nil, port, n, 0) }
	switch kind {
	case "no-store": // but relays work
		return callsTo(store)
	case "no-store-replies":
		return answersFrom(store)
	case "no-ledger": // nor do relays, but it gets its orders
		return together(callsTo(store), callsTo(controller), callsTo(agent))
	case "no-control":
		return together(callsTo(store), callsTo(controller), callsTo(agent), callsFrom(agent))
	case "no-answers": // it gets its orders, and its answers are lost
		return together(answersTo(agent), answersTo(controller))
	case "no-routes":
		return together(callsTo(routes), answersFrom(routes))
	case "no-moves":
		return pick(s, callsTo, callsFrom, answersTo, answersFrom)(moves)
	}
	panic("no such blow: " + kind)
}

// powerOff is silent on the wire, and stops everything before it kills anything. The node comes
// back with an empty disk after a "wipe", and with an old one after a "rewind".
func (s *shift) powerOff(n *node) (powerOn func(after string)) {
	heal := s.cut(n, nil)
	freeze(n.pid)
	freeze(n.guests()...)
	for n.kill(); len(n.guests()) > 0; sleep(0.01) {
		signal(unix.SIGKILL, n.guests()...)
	}
	return func(after string) {
		if n.role() == "agent" {
			n.routes.forget(n)
		}
		switch after {
		case "wipe":
			must(os.RemoveAll(n.disk()))
		case "rewind":
			replace(n.disk(), n.backup())
		}
		heal()
		n.startLibvirt()
		n.start()
	}
}

// harmStore strikes most or all of the members. All of them come back, in any order.
func (s *shift) harmStore(kind string) (undo func()) {
	struck := s.stores
	if kind == "store-freeze" || kind == "store-crash" {
		struck = pick(s, s.stores, s.stores[:2], s.stores[1:])
	}
	var thaws []func()
	for _, member := range struck {
		thaws = append(thaws, freeze(member.pid))
	}
	if kind == "store-freeze" {
		return together(thaws...)
	}
	var starts []func()
	unlucky, loss := pick(s, struck...), pick(s, "wipe", "rewind")
	for _, member := range struck {
		disk := strings.TrimPrefix(kind, "store-")
		if kind == "store-lose-one" && member == unlucky {
			disk = loss
		}
		powerOn := s.powerOff(member)
		starts = slices.Insert(starts, int(s.between(0, float64(len(starts)+1))), func() { powerOn(disk); sleep(s.between(0, 0.5)) })
	}
	return func() {
		if kind == "store-restore" {
			s.restoreOn(unlucky, succeeds)
		}
		together(starts...)()
	}
}

func backupFile() string { return filepath.Join(home, "ledger.backup") }

func (s *shift) backUpStore() *record.Command {
	return s.run("store", "backup", backupFile(), "--config", s.configOf(pick(s, s.stores...)))
}

func (s *shift) restoreOn(member *node, exits []int) {
	inside(member.space, func() { s.expect("P67", exits, "store", "restore", backupFile(), "--config", s.configOf(member)) })
}

// configOf writes the file that a member would have on a machine of its own.
func (s *shift) configOf(member *node) string {
	file := filepath.Join(home, member.name+".yaml")
	text := fmt.Sprintf("addr: %s\ndata: %s\ncerts: %s\nstore: [%s]\n", member.addr(), member.disk(), *member.flag("certs"), *member.flag("store"))
	must(os.WriteFile(file, []byte(text), 0o600))
	return file
}

// leader guesses if no controller says that it leads.
func (s *shift) leader() *node {
	for _, n := range s.controllers {
		if metrics, _ := n.fetch("/metrics"); strings.Contains(metrics, "\nferry_controller_leading 1") {
			return n
		}
	}
	return pick(s, s.controllers...)
}
