package audit

import (
	"slices"
	"sync"

	"github.com/tallowmere/ferry/test/audit/record"
)

// makeRoomUnderFaults drains a VM that fits on no host until another VM has left that host. A node
// fails in the move that makes the room.
func makeRoomUnderFaults(s *shift) {
	for _, n := range s.hosts {
		*n.flag("memory") = "20MiB"
		s.inflict(blow{kind: "kill", on: n})()
	}
	s.insist("audit")
	s.insist("vm", "create", "large", "--memory", "16MiB", "--at", "r2h1", "--max-silence", "300ms")
	for _, phase := range phases {
		from := s.nodes[s.listed("large").Host]
		s.spreadOver(slices.DeleteFunc(slices.Clone(s.hosts), func(n *node) bool { return n == from }))
		s.expect("P143", []int{3}, "move", "large")
		planned := s.expect("P143", succeeds, "drain", from.name, "--dry-run")
		s.require("P143", len(planned.Job().Moves) == 2, "one extra move is enough, and %v plans %+v", planned, planned.Job().Moves)

		var striking sync.WaitGroup
		hook := func(p record.Phase) {
			if p.Name != phase || s.onPhase.Swap(nil) == nil {
				return
			}
			s.holdUp(func() {
				undo := s.inflict(blow{kind: pick(s, "kill", "freeze", "cut"), on: pick(s, s.leader(), s.nodes[p.From], s.nodes[p.To])})
				striking.Go(func() { sleep(s.between(1, 6)); undo() })
			})
		}
		s.onPhase.Store(&hook)
		drain := s.run("drain", from.name, "--deadline", "60s", "--id", s.newID("room"))
		s.require("P143", drain.Job().Outcome == "drained", "%v has made no room: %.1500s", drain, drain.Out)
		striking.Wait()
		if !s.comesToRest() {
			return
		}
	}
	for _, v := range s.vms {
		most, when := mostTogether([]string{"large", v.name}, func(host string) string { return host })
		s.require("P56", most == 1, "%s ran beside the large VM, on a host that lacks the room: %+v", v.name, when)
	}
}

// spreadOver leaves one of the shift's VMs on each host. They are all on those hosts already.
func (s *shift) spreadOver(hosts []*node) {
	var extra []*tenantVM
	for _, v := range s.vms {
		if i := slices.Index(hosts, s.hostOf(v)); i >= 0 {
			hosts = slices.Delete(hosts, i, i+1)
		} else {
			extra = append(extra, v)
		}
	}
	for i, v := range extra {
		s.insist("move", v.name, "--to", hosts[i].name)
	}
}

// powerOffBesideSilentHosts drains a rack beside a dead host, which must not keep the rack from being
// safe. The client's host must, for as long as its agent is gone and its kernel forwards by old routes.
func powerOffBesideSilentHosts(s *shift) {
	const longerThanAHostIsAwaited = "16s"
	client := s.nodes[clientHost]
	powerOn := s.inflict(blow{kind: "crash", on: s.nodes["r2h1"]})
	for i, kind := range []string{"kill", "freeze"} {
		rack := []string{"r0", "r1"}[i]
		restart := s.inflict(blow{kind: kind, on: client})
		drain := s.expect("P144", []int{4}, "drain", rack, "--deadline", "30s", "--id", s.newID("drain"))
		s.expect("P144", fails, "host", "check", rack, "--wait", longerThanAHostIsAwaited)
		restart()
		check := s.expect("P145", succeeds, "host", "check", rack, "--wait", "40s")
		s.claim(record.Drained, rack, "", drain)
		s.believeSafe(rack, check)
		s.outage(rack, func() { sleep(2) })
		s.retract(rack, record.Drained, record.Safe)
		s.insist("undrain", rack)
		eventually(patience, func() bool { return !slices.ContainsFunc(s.all(rack), func(n *node) bool { return !n.healthy() }) })
	}
	powerOn()
	s.comesToRest()
}
