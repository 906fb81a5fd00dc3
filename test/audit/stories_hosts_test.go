package audit

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/tallowmere/ferry/test/audit/record"
)

// The stories in this file make an honest host wrong about its VMs. The judge looks for a second copy.

// tryToBootAgain gives each command that could boot a VM, and asks whether its host is safe.
func (s *shift) tryToBootAgain(v *tenantVM, host *node) {
	s.run("cordon", host.name)
	for range 5 {
		sleep(1)
		s.run("vm", "list")
		s.run("vm", "start", v.name)
		s.run("recover", v.name, "--boot")
		s.expect("P41", fails, "host", "check", host.name, "--wait", "0s")
	}
	s.require("P2", slices.Equal(s.hostsWithCopies(v.name), []string{host.name}), "%s has copies on %v", v.name, s.hostsWithCopies(v.name))
}

// clearTheRunDirectory restarts an agent without the files by which it finds its keepers.
func clearTheRunDirectory(s *shift) {
	v := s.vms[0]
	host := s.hostOf(v)
	restart := s.inflict(blow{kind: "kill", on: host})
	must(os.RemoveAll(*host.flag("run")))
	restart()
	s.tryToBootAgain(v, host)
}

// startATwinOfAHost runs an agent with a host's certificate on another machine.
func startATwinOfAHost(s *shift) {
	v := s.vms[0]
	host, twin := s.hostOf(v), s.nodes["r3h1"]
	restart := s.inflict(blow{kind: "crash", on: twin})
	for _, flag := range []string{"name", "rack", "memory"} {
		*twin.flag(flag) = *host.flag(flag)
	}
	*twin.flag("certs") = filepath.Join(home, "twin")
	replace(*twin.flag("certs"), *host.flag("certs"))
	restart()
	s.tryToBootAgain(v, host)
}

// restartTheSourceAndKillTheDestination kills both agents at the commit, and then the copy that has never run.
func restartTheSourceAndKillTheDestination(s *shift) {
	v := s.vms[0]
	for _, phase := range []string{"transferred", "committed"} {
		var restartSource, restartDestination func()
		struck := s.atNext(v.name, phase, func(p record.Phase) {
			restartDestination = s.inflict(blow{kind: "kill", on: s.nodes[p.To]})
			s.inflict(blow{kind: "kill-hypervisor", on: s.nodes[p.To], vm: v.name})()
			restartSource = s.inflict(blow{kind: "kill", on: s.nodes[p.From]})
		})
		s.insist("move", v.name, "--deadline", "20s", "--detach")
		<-struck
		restartSource()
		sleep(s.between(0, 3))
		restartDestination()
		sleep(5)
		s.require("P11", len(s.hostsWithCopies(v.name)) > 0, "no copy is left of %s, after its destination died when %s", v.name, phase)
		s.comesToRest()
	}
}
