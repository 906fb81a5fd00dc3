package timing

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// Machines says what the cores of the machines with one role did, in shares of their time.
type Machines struct {
	Role  string `json:"role"`
	Count int    `json:"count"`
	record.CoreTime
	Busiest float64 `json:"busiest"` // one machine's busy share
}

// overlap is the share of the time between two readings that lies between the step's start and until.
func (a *account) overlap(before, after, until time.Time) float64 {
	return share(max(min(a.since(after), a.since(until))-a.since(before), 0), after.Sub(before).Seconds())
}

// coreTimes is by part.
func (a *account) coreTimes(until time.Time) map[int]record.CoreTime {
	spent, last := map[int]record.CoreTime{}, map[int]record.Usage{}
	for _, now := range a.run.Usages {
		if before, ok := last[now.Part]; ok {
			spent[now.Part] = spent[now.Part].Plus(a.overlap(before.At, now.At, until), now.Plus(-1, before.CoreTime))
		}
		last[now.Part] = now
	}
	return spent
}

func (a *account) busiestMachine() (busiest Limit) {
	roles := a.roles()
	for part, cores := range a.coreTimes(a.end) {
		if seconds := share(cores.Busy(), cores.Total()) * a.since(a.end); seconds > busiest.Seconds {
			busiest = Limit{fmt.Sprintf("part %d (%s)", part, roles[part]), seconds}
		}
	}
	return busiest
}

// roles is by part.
func (a *account) roles() map[int]string {
	if a.run.Followers == 0 {
		return map[int]string{0: "everything"}
	}
	roles := map[int]string{}
	for part := range a.run.Followers + 1 {
		roles[part] = "others"
	}
	cast := func(role string, names ...string) {
		for _, name := range names {
			roles[a.run.Parts[name]] = role
		}
	}
	cast("store", a.run.Stores...)
	cast("reflectors", a.run.Reflectors...)
	for _, m := range a.moves {
		cast("destinations", m.To)
	}
	for _, h := range a.hosts {
		cast("sources", h.name)
	}
	return roles
}

func (a *account) machines(until time.Time) (all []Machines) {
	roles, byRole := a.roles(), map[string]Machines{}
	for part, cores := range a.coreTimes(until) {
		m := byRole[roles[part]]
		byRole[roles[part]] = Machines{roles[part], m.Count + 1, m.Plus(1, cores), max(m.Busiest, share(cores.Busy(), cores.Total()))}
	}
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		m := byRole[role]
		m.CoreTime = record.CoreTime{}.Plus(share(1, m.Total()), m.CoreTime)
		all = append(all, m)
	}
	return all
}

type link struct {
	name string
	out  bool
}

// linkTimes is the seconds for which each shaped link would have been full with what it carried.
func (a *account) linkTimes(until time.Time) map[link]float64 {
	full, last := map[link]float64{}, map[link]record.Link{}
	for _, now := range a.run.Links {
		l := link{now.Name, now.Out}
		if before, ok := last[l]; ok && now.Rate > 0 {
			full[l] += a.overlap(before.Before, now.Before, until) * now.Rate.Time(max(now.Bytes-before.Bytes, 0)).Seconds()
		}
		last[l] = now
	}
	return full
}

func (a *account) busiestLink() (busiest Limit) {
	for l, seconds := range a.linkTimes(a.end) {
		name := "into " + l.name
		if l.out {
			name = "out of " + l.name
		}
		// A rack's uplink and its neighbour's may carry the very same bytes.
		if cmp.Or(cmp.Compare(seconds, busiest.Seconds), cmp.Compare(name, busiest.Name)) > 0 {
			busiest = Limit{name, seconds}
		}
	}
	return busiest
}

// linkShares gives the mean of each kind of link that the moves crossed.
func (a *account) linkShares(until time.Time) (shares []Share) {
	sources, uplinks, destinations := map[link]bool{}, map[link]bool{}, map[link]bool{}
	suffix := ""
	if slices.ContainsFunc(a.run.Links, func(l record.Link) bool { return strings.HasSuffix(l.Name, record.MoveLinkSuffix) }) {
		suffix = record.MoveLinkSuffix
	}
	for _, m := range a.moves {
		sources[link{m.From + suffix, true}], destinations[link{m.To + suffix, false}] = true, true
		if rack := scenario.RackOf(m.From); rack != scenario.RackOf(m.To) {
			uplinks[link{rack, true}] = true
		}
	}
	full := a.linkTimes(until)
	add := func(name string, links map[link]bool) {
		var seconds float64
		for l := range links {
			seconds += full[l]
		}
		if seconds > 0 {
			shares = append(shares, Share{name, share(seconds, a.since(until)*float64(len(links)))})
		}
	}
	add("out of the sources", sources)
	add("out of their racks", uplinks)
	add("into the destinations", destinations)
	return shares
}
