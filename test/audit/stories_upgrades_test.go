package audit

import (
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/tallowmere/ferry/test/audit/record"
)

// These stories upgrade a fleet while two hosts are drained into each other. Between them, each kind
// of VM moves in both directions between old and new agents, and from old keepers under new agents.

// upgradeTheSourceFirst restarts each daemon in the middle of a move. At the end it restores a backup
// that the old release made.
func upgradeTheSourceFirst(s *shift) {
	a, b := s.useTwoHosts()
	must(exec.Command(filepath.Join(home, "ferry.old"), "store", "backup", backupFile(), "--config", s.configOf(s.stores[0])).Run())
	s.drainInto(a, b, s.controlPlane()...)
	s.drainInto(b, a)
	s.drainInto(a, b, a) // old keepers under a new agent, to an old agent
	s.drainInto(b, a)    // old to new
	s.prepareDrain(a)
	s.drainInto(a, b)    // new to old
	s.drainInto(b, a, b) // old keepers under a new agent, to a new agent
	s.requireVerified(s.drainInto(a, b))
	s.loseStore("store-restore")
	s.comesToRest()
	s.requireAllOn(b)
}

// upgradeTheDestinationFirst upgrades each host while its old keepers hold prepared copies.
func upgradeTheDestinationFirst(s *shift) {
	a, b := s.useTwoHosts()
	s.prepareDrain(a)
	s.upgrade(append(s.controlPlane(), b)...)
	s.drainInto(a, b) // old to new
	s.drainInto(b, a) // new to old
	s.prepareDrain(a)
	s.drainInto(a, b)
	s.prepareDrain(b)
	s.upgrade(a)
	s.drainInto(b, a)
	s.requireVerified(s.drainInto(a, b))
	s.comesToRest()
}

// upgradeUnderLocalDisks has a guest and a domain that the old release could not move. They stay
// where they are until both hosts are new, and the guest until it has rebooted under a new keeper.
func upgradeUnderLocalDisks(s *shift) {
	a, b := s.useTwoHosts()
	for _, next := range [][]*node{s.controlPlane(), {a}, {b}, nil} {
		s.expect("P103", fails, "drain", a.name, "--deadline", "30s")
		s.insist("undrain", a.name)
		s.requireAllOn(a)
		s.upgrade(next...)
	}
	s.insist("vm", "reboot", s.vms[0].name, "--force")
	s.requireAllOn(a)
	s.drainInto(a, b)
	s.requireVerified(s.drainInto(b, a))
	s.hasEveryWrite("an upgrade")
	s.comesToRest()
}

func (s *shift) controlPlane() []*node { return slices.Concat(s.stores, s.controllers, s.reflectors) }

// useTwoHosts brings every VM to the first of twoHosts, and cordons all but those two.
func (s *shift) useTwoHosts() (a, b *node) {
	a, b = s.twoHosts()[0], s.twoHosts()[1]
	for _, v := range s.vms {
		if s.hostOf(v) != a {
			s.insist("move", v.name, "--to", a.name)
		}
	}
	for _, n := range s.hosts {
		if n != a && n != b {
			s.insist("cordon", n.name)
		}
	}
	return a, b
}

func (s *shift) prepareDrain(from *node) {
	s.expect("P103", succeeds, "drain", from.name, "--prepare", "--deadline", "120s")
}

// drainInto requires a drain to finish, although some daemons are upgraded as its first move begins.
func (s *shift) drainInto(from, to *node, upgraded ...*node) *record.Command {
	begun, ended := make(chan bool, 1), make(chan *record.Command, 1)
	hook := func(record.Phase) {
		if s.onPhase.Swap(nil) != nil {
			begun <- true
		}
	}
	s.onPhase.Store(&hook)
	go func() {
		ended <- s.run("drain", from.name, "--deadline", "120s", "--id", s.newID("drain"))
		hook(record.Phase{})
	}()
	<-begun
	s.upgrade(upgraded...)
	drain := <-ended
	if !s.require("P103", drain.Job().Outcome == "drained", "%v has not finished: %.2500s %s", drain, drain.Out, drain.Stderr) {
		s.t.FailNow()
	}
	s.requireAllOn(to)
	s.hasOneDefinition(drain.String())
	s.expect("P41", succeeds, "host", "check", from.name, "--wait", "30s")
	s.insist("undrain", from.name)
	return drain
}

func (s *shift) requireAllOn(n *node) {
	for _, v := range s.vms {
		s.require("P103", s.hostOf(v) == n && s.answers(v), "%s does not answer from %s", v.name, n.name)
	}
}

func (s *shift) requireVerified(c *record.Command) {
	for _, task := range c.Job().Moves {
		s.require("P109", task.MemoryCheck == "verified", "%v leaves the memory of %s %s", c, task.VM, task.MemoryCheck)
	}
}
