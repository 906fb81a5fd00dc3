package judge

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// checkRollout asks that each rack have lost its power only while it was empty, only once, within the
// budget and the deadline, and after the canary. What the rollout says is done must have been rebooted.
func (c *checker) checkRollout(s step) {
	reboots := slices.SortedFunc(slices.Values(s.answer.Reboots), func(a, b record.Reboot) int { return a.Off.Compare(b.Off) })
	rebooted := map[string]bool{}
	for i, r := range reboots {
		off := r.Off.UnixNano()
		dark := slices.DeleteFunc(slices.Clone(reboots[:i]), func(earlier record.Reboot) bool { return !between(earlier.Off, earlier.On).holds(off) })
		switch late := r.Off.Sub(s.answer.Start) - s.Deadline; {
		case rebooted[r.Place]:
			c.fail(Expect, "%s rebooted %s twice", s.Step, r.Place)
		case len(dark) >= s.AtOnce:
			c.fail(Expect, "%s had %d racks off at %s, and at_once is %d", s.Step, len(dark)+1, c.formatTime(off), s.AtOnce)
		case len(dark) > 0 && dark[0] == reboots[0]:
			c.fail(Expect, "%s powered off %s before its canary, %s, was back", s.Step, r.Place, dark[0].Place)
		case late > answerGrace:
			c.late(Deadline, lateness{during: span{s.from, off}, excess: late}, "%s powered off %s %s after its deadline", s.Step, r.Place, millis(late))
		}
		rebooted[r.Place] = true
		c.checkEmptyAtPowerOff(s, r)
	}
	for _, place := range s.Places() {
		if _, said := doneRack(s.answer, place); (said || s.answer.Outcome == scenario.Done) && !rebooted[place] {
			c.fail(Expect, "%s said that %s is done, which was never rebooted", s.Step, place)
		}
	}
	if s.answer.Outcome == scenario.Refused && len(s.moves)+len(reboots) > 0 {
		c.fail(Expect, "%s was said to be refused, and it had moved a VM or rebooted a rack", s.Step)
	}
}

func (c *checker) checkEmptyAtPowerOff(s step, r record.Reboot) {
	justBefore := r.Off.UnixNano() - int64(c.ClockError)
	for _, host := range c.Scenario.Fleet.Hosts(r.Place) {
		for _, v := range c.visitors[host] {
			if v.hostAt(justBefore) == host && v.runningAt(justBefore) {
				c.fail(Expect, "%s powered off %s, with %s still on %s", s.Step, r.Place, v.Name, host)
			}
		}
	}
}

// gatherReboots adds the outages of a rollout's racks.
func (c *checker) gatherReboots(s record.Step) {
	for _, r := range s.Reboots {
		f := &fault{Fault: scenario.Fault{Do: scenario.Crash, Target: scenario.Target(r.Place)}, span: between(r.Off, r.Back), planned: true}
		f.struck, f.undone, f.nodes = f.from, between(r.Off, r.On).to, c.Scenario.Fleet.Hosts(r.Place)
		c.faults = append(c.faults, f)
	}
}

// doneRack finds the rack of a rollout that is done, and that is the place or holds it.
func doneRack(s record.Step, place string) (_ record.DoneRack, found bool) {
	if i := slices.IndexFunc(s.Done, func(rack record.DoneRack) bool { return rack.Place == place || inside(place, rack.Place) }); i >= 0 {
		return s.Done[i], true
	}
	return record.DoneRack{}, false
}

// closedByRollout is the time for which a rollout may have had a host closed.
func closedByRollout(s record.Step, host string) span {
	if rack, done := doneRack(s, host); done {
		return between(rack.Closed, rack.Reopened)
	}
	return between(s.Start, time.Time{})
}

// handovers counts the step's moves that gave their VM to another host.
func (s step) handovers() (n int) {
	for _, m := range s.moves {
		if m.resumed != never {
			n++
		}
	}
	return n
}
