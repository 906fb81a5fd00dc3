package audit

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/test/audit/record"
)

// The stories in this file hold drains, preparations and schedules to what maintenance.md says of them.

func (s *shift) isClosed(place string) bool {
	return slices.ContainsFunc(record.Decode[[]record.ListedHost](s.insist("host", "list", place)), func(h record.ListedHost) bool { return len(h.Holds) > 0 })
}

// refuseAWholeDrain gives drains of two racks that one VM or the deadline blocks, and then one that can be done.
func refuseAWholeDrain(s *shift) {
	s.insist("vm", "create", "touchy", "--memory", "32MiB", "--at", "r1h1", "--dirty-rate", "200MB/s", "--pattern", "sequential", "--max-slowdown", "0")
	s.insist("vm", "create", "asleep", "--memory", "8MiB", "--at", "r0h1")
	s.insist("vm", "stop", "asleep")
	sleep(3) // for the writes to be measured
	refuse := func(flags ...string) {
		c := s.expect("P52", []int{3}, append([]string{"drain", "r0", "r1", "--id", "both"}, flags...)...)
		sleep(1)
		moved := s.listed("asleep").Host != "r0h1" || s.hostOf(s.vms[0]).name != "r0h0"
		s.require("P52", !moved && !s.isClosed("r0") && !s.isClosed("r1"), "%v has moved or closed something", c)
	}
	refuse()

	const reason = "the tenant has agreed"
	policy := s.listed("touchy").Policy
	s.expect("P36", succeeds, "move", "touchy", "--to", "r2h0", "--max-silence", "3s", "--reason", reason)
	s.inflict(blow{kind: "kill", on: s.leader()})()
	s.require("P36", strings.Contains(s.insist("events").Out, reason) && strings.Contains(s.insist("explain", "touchy").Out, reason), "a move's exception is not on record")
	s.require("P36", s.listed("touchy").Policy == policy, "a move's exception has changed the policy of %+v", s.listed("touchy"))
	s.expect("P36", []int{3}, "move", "touchy")
	s.insist("vm", "delete", "touchy")
	refuse("--bandwidth", "10Mbit", "--deadline", "5s")

	for _, task := range s.expect("P52", succeeds, "drain", "r0", "r1", "--id", "both").Job().Moves {
		s.require("P52", strings.HasPrefix(task.To, "r2"), "a drain of two racks has moved %+v", task)
	}
	away := s.listed("asleep")
	s.require("P62", away.State == "stopped" && strings.HasPrefix(away.Host, "r2"), "a drain has left %+v", away)
	s.insist("undrain", "r0", "--return")
	back := s.listed("asleep")
	s.require("P61", back.State == "stopped" && back.Host == "r0h1" && s.isClosed("r1"), "a return has left %+v, or opened the other rack", back)
	s.comesToRest()
}

// changeAPreparedRack creates, deletes and moves VMs while their copies wait, and lets those expire with no controller.
func changeAPreparedRack(s *shift) {
	has := func(copies int, vms ...string) bool {
		return eventually(30, func() bool {
			return !slices.ContainsFunc(vms, func(vm string) bool { return len(s.hostsWithCopies(vm)) != copies })
		})
	}
	s.insist("vm", "create", "leaving", "--memory", "8MiB", "--at", "r0h1")
	s.expect("P59", succeeds, "drain", "r0", "--prepare", "--id", "ahead")
	s.insist("vm", "create", "late", "--memory", "8MiB", "--at", "r0h0")
	s.insist("move", "s2", "--to", "r0h1")
	s.require("P59", has(2, "late", "s2"), "a VM that has come to a prepared rack has no copy")
	s.insist("vm", "delete", "leaving")
	s.insist("move", "s1", "--to", "r2h1")
	s.require("P59", has(0, "leaving") && has(1, "s1"), "a VM that has left a prepared rack still has a copy")
	s.require("P59", !s.isClosed("r0"), "a preparation has closed its rack")

	s.expect("P59", succeeds, "drain", "r0", "--prepare", "--deadline", "10s", "--keep", "5s", "--id", "brief")
	var restarts []func()
	for _, n := range s.controllers {
		restarts = append(restarts, s.inflict(blow{kind: "kill", on: n}))
	}
	s.require("P59", has(2, "s0", "s2", "late"), "copies have gone with the controllers")
	s.require("P59", has(1, "s0", "s2", "late"), "with no controller, copies have outlasted --keep")
	together(restarts...)()
	s.comesToRest()
	s.countTAPs()
}

// countTAPs requires a fleet at rest to have one for each copy of a VM.
func (s *shift) countTAPs() {
	for _, n := range s.hosts {
		var taps, copies int
		matches := eventually(10, func() bool {
			taps = strings.Count(get(n.shell("ip -o link show type tun")), "\n")
			copies = len(slices.DeleteFunc(processes(), func(p process) bool { return p.net != n.net || p.runs() == "" }))
			return taps == copies
		})
		s.require("P21", matches, "%s has %d TAPs for %d copies", n.name, taps, copies)
	}
}

// endangerASchedule takes a schedule's room away until its window has opened.
func endangerASchedule(s *shift) {
	atRisk := func() bool { return s.leader().metric(`ferry_controller_maintenance_at_risk\S*`) > 0 }
	opens := func() string { return fmt.Sprint(s.insist("explain", "firmware").Job().Opens) }
	s.insist("drain", "r0", "--at", "45s", "--deadline", "60s", "--id", "firmware", "--detach")
	ordered, window := now(), opens()
	s.expect("P60", []int{3}, "drain", "r0")
	s.expect("P60", []int{3}, "drain", "r0h0")
	s.expect("P60", []int{3}, "drain", "r0", "--at", "2h", "--id", "firmware", "--exclude", "r1", "--exclude", "r2", "--detach")
	s.require("P60", opens() == window && !atRisk(), "a refused change has left a window at %s for one at %s, or put it at risk", opens(), window)

	s.insist("cordon", "r1", "r2")
	s.require("P60", eventually(15, atRisk), "a schedule with no room is not at risk")
	s.inflict(blow{kind: "kill", on: s.leader()})()
	s.require("P60", eventually(20, atRisk), "the next leader does not say that the schedule is at risk")
	sleep(float64(ordered + 55 - now()))
	s.insist("uncordon", "r2")
	s.expect("P60", succeeds, "attach", "firmware")
	s.comesToRest()
}

// stopAKeeperForLong asks for what P20 denies, with and without a restart of the agent.
func stopAKeeperForLong(s *shift) {
	v, neighbour := s.vms[0], s.vms[1]
	for _, restart := range []bool{false, true} {
		host := s.hostOf(v)
		s.insist("move", neighbour.name, "--to", host.name)
		thaw := s.inflict(blow{kind: "freeze-keeper", on: host, vm: v.name})
		if restart {
			s.inflict(blow{kind: "kill", on: host})()
		}
		s.expect("P20", fails, "move", v.name, "--deadline", "8s")
		s.expect("P20", succeeds, "move", neighbour.name, "--deadline", "30s")
		s.expect("P20", fails, "drain", host.name, "--partial", "--deadline", "8s")
		s.run("cordon", host.name)
		s.expect("P20", fails, "host", "check", host.name, "--wait", "1s")
		thaw()
		s.comesToRest()
		s.moveEveryVM()
	}
	s.countTAPs()
}

// readTheMetrics sets them against what the story has done.
func readTheMetrics(s *shift) {
	is := func(n *node, want float64, pattern string) {
		s.require("P106", eventually(15, func() bool { return n.metric(pattern) == want }), "%s has %v for %s, and not %v", n.name, n.metric(pattern), pattern, want)
	}
	source := s.nodes["r0h0"]
	s.insist("move", "s1", "--to", source.name)
	s.insist("drain", source.name, "--id", "counted")
	is(source, 2, `ferry_agent_moves_total\{outcome="committed"\}`)
	is(source, 2, `ferry_agent_pause_seconds_count`)
	is(source, 0, `ferry_agent_vms_running`)
	is(source, 0, `ferry_agent_memory_mismatches_total`)
	is(s.leader(), 1, `ferry_controller_hosts\{state="cordoned"\}`)
	is(s.leader(), 1, `ferry_controller_maintenance_info\S*place="r0h0",stage="safe"\}`)
	for _, n := range s.reflectors {
		is(n, float64(len(s.agents)), `ferry_reflector_peers`)
		is(n, 0, `ferry_reflector_parked_routes`)
		is(n, source.metric(`ferry_agent_routes`), `ferry_reflector_routes`)
	}
	leaders := 0.0
	for _, n := range s.stores {
		is(n, 1, `ferry_store_serving`)
		leaders += n.metric(`ferry_store_leader`)
	}
	s.require("P106", leaders == 1, "%v members say that they lead", leaders)

	v := s.vms[0]
	powerOn := s.leaveInDoubt(v)
	is(s.leader(), 1, `ferry_controller_hosts\{state="unreachable"\}`)
	is(s.leader(), 1, `ferry_controller_vms\{state="in-doubt"\}`)
	is(s.nodes[s.hostsWithCopies(v.name)[0]], 1, `ferry_agent_vms_in_doubt`)
	powerOn()
	s.comesToRest()
	is(s.leader(), 0, `ferry_controller_vms\{state="(?:in-doubt|lost|unknown|moving)"\}`)
	s.countTAPs()
}

// prepareOverAThinLink measures what a preparation takes of 100 Mb/s, while it copies and while it refreshes.
func prepareOverAThinLink(s *shift) {
	const link, headers = 100e6 / 8, 1.06
	source := s.nodes["r0h0"]
	takes := func(when string, most float64) {
		before, since := source.sent(), now()
		sleep(8)
		share := (source.sent() - before) / float64(now()-since) / link
		s.t.Logf("%s, a preparation took %.2f of its link", when, share)
		s.require("P101", share <= most*headers, "%s, a preparation took %.2f of its link", when, share)
	}
	s.insist("vm", "create", "load", "--count", "4", "--memory", "32MiB", "--dirty-rate", "1MB/s", "--at", source.name, "--max-silence", "1s")
	s.insist("drain", source.name, "--prepare", "--id", "ahead", "--detach")
	sleep(2)
	takes("while it copied", 0.9)
	s.expect("P59", succeeds, "attach", "ahead")
	sleep(5)
	takes("while it refreshed", 0.1)
}

// crowdADrainsLink orders other moves over a link of 100 Mb/s that a drain needs for most of its time.
func crowdADrainsLink(s *shift) {
	s.insist("vm", "create", "early", "--count", "4", "--memory", "32MiB", "--at", "r0h0", "--max-silence", "1s")
	s.insist("vm", "create", "later", "--count", "4", "--memory", "32MiB", "--at", "r0h1", "--max-silence", "1s")
	for _, newLeader := range []bool{false, true} {
		id := s.newID("promised")
		s.insist("drain", "r0h0", "--exclude", "r0", "--exclude", "r1h1", "--exclude", "r2", "--deadline", "20s", "--id", id, "--detach") // it needs 11 s
		if newLeader {
			s.inflict(blow{kind: "kill", on: s.leader()})()
		}
		s.run("move", "later", "--to", "r1h0", "--deadline", "18s")
		s.run("move", "later", "--to", "r1h0", "--deadline", "60s")
		drain := s.run("attach", id)
		s.require("P56", drain.Job().Outcome == "drained", "later jobs have taken the time of %v: %.600s", drain, drain.Out)
		s.insist("undrain", "r0h0", "--return")
		s.insist("move", "later", "--to", "r0h1")
	}
}
