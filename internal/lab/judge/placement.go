package judge

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// checkPlacement asks that no move have overfilled its destination, or joined two
// VMs that are to be spread.
func (c *checker) checkPlacement() {
	for _, m := range c.moves {
		if !m.copied() {
			continue
		}
		if taken, room := c.memoryTaken(m.To, m.from), c.Scenario.Fleet.HostMemory; taken > room {
			c.fail(Placement, "the move of %s brought the memory of the VMs there to %s, and host_memory is %s", m, taken, room)
		}
		if m.resumed != never && m.vm.MustSpread() {
			c.checkSpread(m)
			c.checkPausedAlone(m)
		}
	}
}

// checkSpread asks that a move have left its VM apart from the others of its group.
func (c *checker) checkSpread(m *move) {
	for _, other := range c.vms {
		if other == m.vm || other.Group != m.vm.Group || !other.runningAt(m.resumed) {
			continue
		}
		switch host := other.hostAt(m.resumed); {
		case host == m.To:
			c.fail(Placement, "the move of %s put the VM on the same host as %s, and their group is to be spread", m, other.Name)
		case m.vm.Policy.SpreadRacks && scenario.RackOf(host) == scenario.RackOf(m.To):
			c.fail(Placement, "the move of %s put the VM in the same rack as %s, and their group has spread: rack", m, other.Name)
		}
	}
}

// checkPausedAlone asks that no other VM of the group have been paused during a move's last
// pause. A pause that outlasts its policy is for the judge of silence to explain.
func (c *checker) checkPausedAlone(m *move) {
	if len(m.paused) == 0 {
		return
	}
	began := m.paused[len(m.paused)-1]
	pause := span{began, min(m.resumed, began+int64(m.vm.Policy.MaxSilence)) - int64(c.ClockError)}
	for _, other := range c.moves {
		if other.vm != m.vm && other.vm.Group == m.vm.Group && slices.ContainsFunc(other.paused, pause.holds) {
			c.fail(Placement, "%s and %s were paused at once, and their group is to be spread", m.vm.Name, other.vm.Name)
		}
	}
}

// visitorsByHost lists the VMs that each host has run, or has been sent.
func (c *checker) visitorsByHost() map[string][]*vm {
	visitors := map[string][]*vm{}
	for _, v := range c.vms {
		hosts := map[string]bool{v.Host: true}
		for _, m := range v.moves {
			hosts[m.To] = true
		}
		for _, r := range v.runs {
			hosts[r.copy.Host] = true
		}
		for host := range hosts {
			visitors[host] = append(visitors[host], v)
		}
	}
	return visitors
}

// memoryTaken counts the VMs on a host at an instant, and those on their way there.
func (c *checker) memoryTaken(host string, at int64) (taken fleet.Bytes) {
	for _, v := range c.visitors[host] {
		arriving := slices.ContainsFunc(v.moves, func(m *move) bool { return m.To == host && m.copied() && m.staged().holds(at) })
		if arriving || v.hostAt(at) == host && v.runningAt(at) {
			taken += v.Memory
		}
	}
	return taken
}

// staged is the time for which the destination is known to have held memory for a
// copy that did not run. It may give up on a move long before the source does.
func (m *move) staged() span {
	if m.resumed != never {
		return span{m.from, m.resumed}
	}
	last := m.from
	for phase, at := range m.phases {
		if phase != trace.Checked && phase != trace.Ended {
			last = max(last, at)
		}
	}
	return span{m.from, last + 1}
}
