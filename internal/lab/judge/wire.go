package judge

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// A link is one direction of a host's link, or of a rack's or a pod's uplink.
type link struct {
	name string
	out  bool
}

func (l link) String() string {
	if l.out {
		return "the link out of " + l.name
	}
	return "the link into " + l.name
}

// wireBound is the least time in which the links could carry a step's VMs.
func (c *checker) wireBound(s step) time.Duration {
	if s.Verb == scenario.Bounce {
		var sum time.Duration // its moves go one after another
		for _, m := range s.moves {
			if m.granted {
				sum += c.busiest(load{}.add(m.vm, c.mustCross(m.From, m.To)))
			}
		}
		return sum
	}
	if s.Verb == scenario.Rollout {
		return 0 // its time is set by its waves and reboots
	}
	var leaving []string
	if s.hasPlace() {
		leaving = s.Places()
	}
	loads, crossed := load{}, map[string][]link{}
	for _, v := range s.vms {
		// A partial drain answers only for the VMs that it moved.
		if s.Verb == scenario.Drain && s.answer.Outcome == scenario.Partial && v.hostAt(s.to) == v.hostAt(s.from) {
			continue
		}
		if s.Return {
			loads.add(v, c.mustCross(v.hostAt(s.from), homeOrPlace(v, s)))
			continue
		}
		from := v.hostAt(s.from)
		if crossed[from] == nil {
			crossed[from] = c.mustCross(from, s.To, leaving...)
		}
		loads.add(v, crossed[from])
	}
	return c.busiest(loads)
}

// homeOrPlace is the host to which a return brought a VM, or else the place that it reopens.
func homeOrPlace(v *vm, s step) string {
	if host := v.hostAt(s.to); inside(host, s.Places()...) {
		return host
	}
	return s.Subject
}

// mustCross lists the links on every path from a host to a place. If that is not
// named, any host will do that is outside the places being left.
func (c *checker) mustCross(from, to string, leaving ...string) []link {
	choices := slices.DeleteFunc(c.Scenario.Fleet.AllHosts(), func(host string) bool {
		return host == from || inside(host, leaving...) || to != "" && !inside(host, to)
	})
	links := []link{{from, true}}
	if len(choices) == 0 {
		return links
	}
	if len(choices) == 1 {
		links = append(links, link{choices[0], false})
	}
	for _, partOf := range []func(host string) string{scenario.RackOf, c.Scenario.Fleet.PodOf} {
		if near := partOf(from); !slices.ContainsFunc(choices, func(host string) bool { return partOf(host) == near }) {
			links = append(links, link{near, true})
			if far := partOf(choices[0]); partOf(choices[len(choices)-1]) == far {
				links = append(links, link{far, false})
			}
		}
	}
	return links
}

// A load is the non-zero memory that each link has to carry.
type load map[link]fleet.Bytes

func (l load) add(v *vm, links []link) load {
	for _, crossed := range links {
		l[crossed] += fleet.Bytes(float64(v.Memory) * (1 - v.Workload.Fill.Zero))
	}
	return l
}

func (c *checker) busiest(loads load) (longest time.Duration) {
	for l, bytes := range loads {
		rate := cmp.Or(c.Scenario.Fleet.MoveLink, c.Scenario.Fleet.HostLink)
		if scenario.IsPod(l.name) {
			rate = c.Scenario.Fleet.PodUplink
		} else if scenario.IsRack(l.name) {
			rate = c.Scenario.Fleet.RackUplink
		}
		longest = max(longest, rate.Time(bytes))
	}
	return longest
}

// wireBytes is what left the hosts of a step's VMs in its window, as their links
// counted it: pages, headers, retries and tenants' replies alike. A preparation
// runs until its drain begins.
func (c *checker) wireBytes(s step) fleet.Bytes {
	sources := map[string]bool{}
	for _, v := range s.vms {
		sources[v.hostAt(s.from)] = true
	}
	for _, m := range s.moves {
		sources[m.From] = true
	}
	return c.sentDuring(s, func(link string) bool { return sources[strings.TrimSuffix(link, record.MoveLinkSuffix)] })
}

// storageBytes is what all hosts read from the shared storage in the same time, as its link counted it.
func (c *checker) storageBytes(s step) fleet.Bytes {
	return c.sentDuring(s, func(link string) bool { return link == record.StorageLink })
}

func (c *checker) storageP99(s step) Millis {
	var took []Millis
	for _, read := range c.TenantReads {
		if s.window.holds(read.At) {
			took = append(took, millis(read.Took))
		}
	}
	return percentiles(took).P99
}

func (c *checker) sentDuring(s step, counts func(link string) bool) (total fleet.Bytes) {
	if s.Verb == scenario.Prepare && s.answer.Outcome != scenario.Refused {
		s.window = c.heldDuring(s.answer)
	}
	last := map[string]record.Link{}
	for _, now := range c.Links {
		if !now.Out || !counts(now.Name) {
			continue
		}
		// A reading belongs to the step if most of the time since the last one does.
		if before, ok := last[now.Name]; ok && s.window.holds(before.After.UnixNano()/2+now.Before.UnixNano()/2) {
			total += max(now.Bytes-before.Bytes, 0)
		}
		last[now.Name] = now
	}
	return total
}

// checkLinks asks that no link have carried more than its rate, between any two
// readings. If one did, the lab was too kind and its figures mean nothing.
func (c *checker) checkLinks() {
	readings := map[link][]record.Link{}
	for _, r := range c.Links {
		l := link{r.Name, r.Out}
		readings[l] = append(readings[l], r)
	}
	for _, host := range c.Scenario.Fleet.AllHosts() {
		if len(readings[link{host, true}]) == 0 {
			c.cannotCheck(Links, "%s was never read", link{host, true})
		}
	}
	if storage := (link{record.StorageLink, true}); c.Scenario.Fleet.StorageLink > 0 && len(readings[storage]) == 0 {
		c.cannotCheck(Links, "%s was never read", storage)
	}
	for _, l := range slices.SortedFunc(maps.Keys(readings), func(a, b link) int { return strings.Compare(a.String(), b.String()) }) {
		c.checkLink(l, readings[l])
	}
}

// checkLink replays the link's token bucket, giving it the benefit of every doubt
// about when a counter was read.
func (c *checker) checkLink(l link, readings []record.Link) {
	since := readings[0] // the last reading at which the bucket may have been full
	fastest := since
	for _, now := range readings[1:] {
		if since.Rate == 0 || now.Rate == 0 { // it was not shaped all the while
			since, fastest = now, now
			continue
		}
		fastest.Rate, fastest.Burst = max(fastest.Rate, now.Rate), max(fastest.Burst, now.Burst)
		carried, took := now.Bytes-since.Bytes, now.After.Sub(since.Before)
		if carried > fastest.Rate.In(took)+fastest.Burst {
			c.fail(Links, "%s carried %s for %s from %s, and its rate is %s", l, carried.Per(took).Bits(), millis(took), c.formatTime(since.Before.UnixNano()), fastest.Rate.Bits())
			return
		}
		if carried <= fastest.Rate.In(now.Before.Sub(since.Before)) {
			since, fastest = now, now
		}
	}
}
