package judge

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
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
		hosts := c.Scenario.Fleet.Hosts(r.Place)
		racksOff, hostsOff := c.countOff(s, r, dark)
		switch late := r.Off.Sub(s.answer.Start) - s.Deadline; {
		case slices.ContainsFunc(hosts, func(host string) bool { return rebooted[host] }):
			c.fail(Expect, "%s rebooted %s twice", s.Step, r.Place)
		case racksOff > s.AtOnce:
			c.fail(Expect, "%s had %d racks off at %s, and at_once is %d", s.Step, racksOff, c.formatTime(off), s.AtOnce)
		case s.Stripe > 0 && hostsOff > s.Stripe:
			c.fail(Expect, "%s had %d hosts of %s off at %s, and stripe is %d", s.Step, hostsOff, scenario.RackOf(r.Place), c.formatTime(off), s.Stripe)
		case len(dark) > 0 && dark[0] == reboots[0]:
			c.fail(Expect, "%s powered off %s before its canary, %s, was back", s.Step, r.Place, dark[0].Place)
		case late > answerGrace:
			c.late(Deadline, lateness{during: span{s.from, off}, excess: late}, "%s powered off %s %s after its deadline", s.Step, r.Place, millis(late))
		}
		for _, host := range hosts {
			rebooted[host] = true
		}
		c.checkEmptyAtPowerOff(s, r)
	}
	for _, place := range s.Places() {
		isMissed := func(host string) bool {
			_, said := doneRack(s.answer, host)
			return (said || s.answer.Outcome == scenario.Done) && !rebooted[host]
		}
		if slices.ContainsFunc(c.Scenario.Fleet.Hosts(place), isMissed) {
			c.fail(Expect, "%s said that %s is done, which was never rebooted", s.Step, place)
		}
	}
	if s.answer.Outcome == scenario.Refused && len(s.moves)+len(reboots) > 0 {
		c.fail(Expect, "%s was said to be refused, and it had moved a VM or rebooted a rack", s.Step)
	}
}

// countOff counts, as a place loses its power beside the dark ones, what counts against at_once, and the
// hosts of its own rack that are off.
func (c *checker) countOff(s step, r record.Reboot, dark []record.Reboot) (racks, hosts int) {
	if s.Stripe == 0 {
		return len(dark) + 1, 0
	}
	off := map[string]int{}
	for _, other := range append(slices.Clone(dark), r) {
		off[scenario.RackOf(other.Place)] += len(c.Scenario.Fleet.Hosts(other.Place))
	}
	return len(off), off[scenario.RackOf(r.Place)]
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
	if i := slices.IndexFunc(s.Done, func(rack record.DoneRack) bool { return fleet.Lists(rack.Place, place) || inside(place, rack.Place) }); i >= 0 {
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
