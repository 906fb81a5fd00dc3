package audit

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/ferry/test/audit/record"
)

// twoHosts are those between which a story moves one VM back and forth. Only they get libvirt.
func (s *shift) twoHosts() []*node { return []*node{s.nodes["r0h0"], s.nodes["r1h0"]} }

// ends returns the shift's last VM, which is its domain if it has one, the one of twoHosts that runs
// that VM, and the other.
func (s *shift) ends() (v *tenantVM, here, there *node) {
	v = s.vms[len(s.vms)-1]
	if here, there = s.twoHosts()[0], s.twoHosts()[1]; s.hostOf(v) == there {
		return v, there, here
	}
	return v, here, there
}

// hasOneDefinition requires that only the domain's host knows it, and will start it after a reboot.
func (s *shift) hasOneDefinition(after string) {
	v, here, there := s.ends()
	var info, left string
	held := eventually(patience, func() bool {
		info, _ = here.virsh("dominfo", v.name)
		left, _ = there.virsh("list", "--all", "--name")
		return strings.Contains(info, "enable") && strings.Contains(info, "Persistent:     yes") && !slices.Contains(strings.Fields(left), v.name)
	})
	s.require("P113", held, "after %s, %s has %q, and %s says:\n%s", after, there.name, left, here.name, info)
}

// strikeADomainsMoves lands one of some blows on each end at each phase. The judge looks for a second copy.
func strikeADomainsMoves(kinds ...string) func(*shift) {
	return func(s *shift) { s.strikeEachPhase(kinds, s.hasOneDefinition) }
}

// strikeEachPhase moves the last VM under one of some blows, on each end at each phase. It calls check after each.
func (s *shift) strikeEachPhase(kinds []string, check func(after string)) {
	for _, phase := range phases[:len(phases)-1] {
		for _, end := range []string{"source", "destination"} {
			v, _, there := s.ends()
			b := blow{kind: pick(s, kinds...), vm: v.name}
			play := func() {
				s.moveUnder(b, end, phase, pick(s, 0.1, 1, 4), "--to", there.name)
				if !s.comesToRest() {
					s.t.FailNow()
				}
			}
			if b.kind == "crash" && v.domain != nil {
				s.startByHand(v, play) // by its autostart flag
			} else {
				play()
			}
			s.count("checks of P108")
			check("a " + b.kind + " at the " + end + ", when " + phase)
		}
	}
}

// liveADomainsLife drains its host, brings it home, and releases it.
func liveADomainsLife(s *shift) {
	v, here, there := s.ends()
	definition, _ := here.virsh("dumpxml", "--inactive", v.name)
	s.expect("P113", refused, "vm", "delete", v.name)
	s.claim(record.Stopped, v.name, "", s.expect("P45", succeeds, "vm", "stop", v.name, "--force"))
	sleep(2)
	s.retract(v.name, record.Stopped)
	for _, boot := range [][]string{{"vm", "start", v.name}, {"vm", "reboot", v.name, "--force"}} {
		v.domain.mayGoBack.Store(true)
		booted := s.expect("P44", succeeds, boot...)
		s.require("P44", s.answers(v), "%s does not answer after %v", v.name, booted)
	}
	s.insist("drain", here.name, "--id", "away")
	s.hasOneDefinition("a drain")
	report, _ := ferryText("attach", "away", "--json")
	s.require("P109", strings.Contains(report, `"verified"`), "the report does not say that the memory is verified: %s", report)
	s.insist("undrain", here.name, "--return")
	s.hasOneDefinition("a return")
	s.require("P110", s.hostOf(v) == here && s.answers(v), "%s has not come home", v.name)

	s.insist("vm", "release", v.name)
	released, _ := here.virsh("dumpxml", "--inactive", v.name)
	s.require("P113", released == definition && s.answers(v), "the definition was\n%s\nand is\n%s", definition, released)
	s.expect("P114", []int{1, 3, 4}, "drain", here.name, "--exclude", there.name)
	s.expect("P114", fails, "host", "check", here.name, "--wait", "2s")
	stopped := s.inflict(blow{kind: "kill-libvirtd", on: here})
	s.inflict(blow{kind: "kill", on: here})()
	sleep(5)
	s.expect("P114", fails, "host", "check", here.name, "--wait", "5s")
	stopped()
	s.insist("undrain", here.name)
	s.adopt(v, here)
	s.comesToRest()
}

// resumeADomainsDestination has a tool resume the copy that has arrived, before its source has let it go (bug 77).
func resumeADomainsDestination(s *shift) {
	v, _, there := s.ends()
	s.insist("vm", "policy", v.name, "--max-silence", "2s")
	var resuming sync.WaitGroup
	s.atNext(v.name, "transferred", func(record.Phase) {
		resuming.Go(func() {
			out, _ := there.virsh("resume", v.name)
			s.note("virsh resume on %s: %q", there.name, out)
		})
		sleep(4) // until the pause has been called off
	})
	s.run("move", v.name, "--to", there.name, "--deadline", "30s")
	resuming.Wait()
	s.comesToRest()
}

// suspendADomainInItsMove requires that a suspension which libvirt has confirmed lasts (bug 26).
func suspendADomainInItsMove(s *shift) {
	v, here, there := s.ends()
	var err error
	tried := s.atNext(v.name, "copying", func(record.Phase) { _, err = here.virsh("suspend", v.name) })
	s.run("move", v.name, "--to", there.name, "--deadline", "15s")
	<-tried
	since := time.Now()
	s.require("B3", err != nil || !eventually(3, func() bool { return v.answers(since) == nil }), "%s was suspended, and its move has resumed it", v.name)
	for _, n := range v.domain.hosts {
		n.virsh("resume", v.name)
	}
	s.comesToRest()
}

// resizeADomainsDisk does so once libvirtd is back, after it and the keeper have died in the pause (bug 71).
func resizeADomainsDisk(s *shift) {
	v, here, there := s.ends()
	var restartAgent, heal func()
	struck := s.atNext(v.name, "transferred", func(record.Phase) {
		heal, restartAgent = s.inflict(blow{kind: "part", on: here, peer: there}), s.inflict(blow{kind: "kill", on: here})
		s.inflict(blow{kind: "kill-domain-keeper", on: here, vm: v.name})()
		s.inflict(blow{kind: "kill-libvirtd", on: here})()
	})
	s.insist("move", v.name, "--to", there.name, "--deadline", "30s", "--detach")
	<-struck
	var resizing sync.WaitGroup
	resizing.Go(func() {
		out, _ := here.virsh("blockresize", v.name, "vda", "2M")
		s.note("virsh blockresize on %s: %q", here.name, out)
	})
	sleep(2)
	together(restartAgent, heal, resizing.Wait)()
	if s.require("P110", eventually(30, func() bool { return s.listed(v.name).State == "running" }), "%+v has not outlived its move", s.listed(v.name)) {
		s.comesToRest()
	}
}

// holdADomainToItsLimits strikes its pauses with what P112 does not except, schedules its drain, and gives it a group.
func holdADomainToItsLimits(s *shift) {
	const maxSilence, slack = 1, 0.35 // as the judge allows
	v, _, _ := s.ends()
	s.insist("vm", "policy", v.name, "--max-silence", "1s")
	for _, c := range [][2]string{{"freeze", "source"}, {"kill", "source"}, {"cut", "source"}, {"cut", "destination"}, {"freeze", "destination"}, {"freeze-hypervisor", "destination"}} {
		_, _, there := s.ends()
		moved := s.moveUnder(blow{kind: c[0], vm: v.name}, c[1], "paused", 4, "--to", there.name)
		s.comesToRest()
		paused := longestPause(v.domain.runs(), moved.From)
		s.t.Logf("%v: paused for %.2f s", c, paused)
		s.require("P112", paused <= maxSilence+slack, "%v has paused %s for %.2f s, under a %s at its %s", moved, v.name, paused, c[0], c[1])
	}

	_, here, there := s.ends()
	s.atNext(v.name, "copying", func(record.Phase) {
		out, err := here.virsh("qemu-monitor-command", "--hmp", v.name, "info migrate_capabilities")
		s.require("P112", err == nil && strings.Contains(out, "auto-converge: off"), "QEMU may throttle %s: %s", v.name, out)
	})
	drain := s.expect("P112", succeeds, "drain", here.name, "--at", "6s", "--deadline", "30s", "--id", "later", "--detach")
	s.expect("P112", succeeds, "attach", "later")
	early := slices.ContainsFunc(v.domain.runs(), func(r *record.Run) bool { return r.Paused && r.To > drain.From && r.To < drain.From+6 })
	s.require("P112", !early, "%s was paused before the window of %v", v.name, drain)
	s.insist("undrain", here.name)

	s.insist("vm", "release", v.name)
	s.adopt(v, there, "--group", "apart", "--spread")
	s.insist("vm", "create", "peer", "--memory", "8MiB", "--at", here.name, "--group", "apart", "--spread")
	s.expect("P112", []int{3}, "move", v.name, "--to", here.name)
	s.expect("P112", []int{3}, "move", "peer", "--to", there.name)
}

// strikeADomainsPreparedDrains strikes one end while the prepared copy waits, and one in the drain.
func strikeADomainsPreparedDrains(s *shift) {
	kinds := []string{"kill", "kill-libvirtd", "kill-domain-keeper", "freeze", "cut"}
	for _, phase := range phases[1 : len(phases)-1] {
		for end := range 2 {
			v, here, there := s.ends()
			prepared := s.expect("P142", succeeds, "drain", here.name, "--prepare", "--deadline", "60s")
			job, _ := here.virsh("domjobinfo", v.name)
			s.require("P142", strings.Contains(job, "None"), "libvirt has a job open while the copy of %s waits: %s", v.name, job)
			undo := s.inflict(blow{kind: pick(s, kinds...), on: pick(s, here, there), vm: v.name})
			sleep(pick(s, 0.1, 1, 4))
			undo()
			s.insist(prepared.Args...)
			paused := slices.ContainsFunc(v.domain.runs(), func(r *record.Run) bool { return r.Paused && r.To > prepared.From })
			s.require("P142", !paused && s.answers(v), "%v has paused %s", prepared, v.name)

			b := blow{kind: pick(s, kinds...), vm: v.name}
			drain := s.orderUnder(b, []string{"source", "destination"}[end], phase, pick(s, 0.1, 1, 4), "drain", here.name, "--deadline", "90s")
			s.require("P53", drain.Job().Outcome == "drained", "%v gave up after a %s: %.1500s", drain, b.kind, drain.Out)
			for _, task := range drain.Job().Moves {
				s.require("P109", task.MemoryCheck != "unverified" && task.MemoryCheck != "damaged", "%v says %+v", drain, task)
			}
			if !s.comesToRest() {
				return
			}
			s.hasOneDefinition(drain.String())
		}
	}
}
