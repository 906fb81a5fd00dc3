package roster

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// Nothing can tell an old disk from a current one, so a founder must see every disk: those of
// its own list of members, those of the list under which the best disk was written, and those of
// any list that a member has had since it last caught up. A member that calls itself unfit is
// present, and is one of the minority whose disks may be bad.
//
// There are two exceptions. A majority whose disks are Intact holds every confirmed write by
// Raft's own rule. And an operator may waive a member's disk, and with it the promise.
//
// The comparison must still be true when the new cluster serves. So the founder sees the same
// tickets in two polls running, which shows that all were waiting at one instant, and makes its
// first majority only of those tickets. Their holders have been in no other cluster since, so no
// other cluster has had a majority.

// A census is what a member that waits knows of all the disks.
type census struct {
	self      Report
	others    []Report
	waiting   []Report     // the members that could make a cluster, with self
	founder   Report       // the one of those with the best disk
	source    Report       // the founder, or a former member with a better disk
	former    []netip.Addr // those that may hold records, and are members no longer
	consulted []Report     // the members and former members that answered, with self
}

func takeCensus(self Report, others []Report) census {
	c := census{self: self, others: others}
	all := append(slices.Clone(others), self)
	c.waiting = append(filter(Working(self, others), func(r Report) bool { return r.Stage == Waiting }), self)
	c.founder = slices.MaxFunc(c.waiting, byDisk)
	c.source = c.founder
	c.former = formerMembers(self.Members, all)
	c.consulted = filter(all, func(r Report) bool { return slices.Contains(self.Members, r.Addr) || slices.Contains(c.former, r.Addr) })
	for _, r := range c.consulted {
		if slices.Contains(c.former, r.Addr) && r.Stage == Waiting && r.Disk.Compare(c.source.Disk) > 0 {
			c.source = r
		}
	}
	return c
}

// formerMembers lists those that the reports name beside the members. A restored backup overrules them all.
func formerMembers(members []netip.Addr, reports []Report) []netip.Addr {
	best := slices.MaxFunc(reports, byDisk)
	named := slices.Clone(best.DiskMembers)
	if !best.Disk.Restored {
		for _, r := range reports {
			named = append(named, r.KnownMembers...)
		}
	}
	slices.SortFunc(named, netip.Addr.Compare)
	return filter(slices.Compact(named), func(a netip.Addr) bool { return !slices.Contains(members, a) })
}

// HasTakenOverFrom reports whether r serves in a later cluster without the former member, and that cluster has
// every confirmed write of the one that the former member is still configured for.
func (r Report) HasTakenOverFrom(former Report) bool {
	hasItsWrites := r.Cluster.WholeSince > 0 && r.Cluster.WholeSince <= former.Disk.Epoch && former.Disk.Epoch < r.Cluster.Epoch
	return r.Serving() && hasItsWrites && !slices.Contains(r.Members, former.Addr) && slices.Equal(former.Members, former.DiskMembers)
}

func byDisk(a, b Report) int { return cmp.Or(a.Disk.Compare(b.Disk), b.Addr.Compare(a.Addr)) }

// ToPoll lists those whose reports self needs, given the last that it had.
func ToPoll(self Report, others []Report) []netip.Addr {
	addrs := self.Members
	if self.Stage == Waiting && !slices.ContainsFunc(Working(self, others), Report.Serving) {
		addrs = slices.Concat(addrs, takeCensus(self, others).former)
	}
	return filter(addrs, func(a netip.Addr) bool { return a != self.Addr })
}

// conflict says why no cluster may be founded, whatever an operator waives.
func (c census) conflict() string {
	for _, r := range c.consulted {
		switch former := slices.Contains(c.former, r.Addr); {
		case !former && !slices.Equal(r.Members, c.self.Members):
			return fmt.Sprintf("%s lists the members as %s; give every member the same list", r.Addr, list(r.Members))
		case former && !slices.ContainsFunc(r.Members, func(a netip.Addr) bool { return slices.Contains(c.self.Members, a) }):
			// No member of that list would ever see this one, so nothing keeps it from beginning again too.
			return fmt.Sprintf("%s belongs to a store of which no member is in the new list; keep one of %s in the list, or stop them all and restore a backup", r.Addr, list(r.Members))
		case former && (r.Serving() || r.Stage == Waiting && r.Intact):
			return fmt.Sprintf("%s, which is no longer listed, may go on with the former members; restart it", r.Addr)
		}
	}
	return c.restoreInDoubt()
}

// missing lists those that do not answer, or have yet to leave a cluster.
func (c census) missing() []netip.Addr {
	atRest := filter(c.others, func(r Report) bool { return r.Stage == Waiting || r.Stage == Unfit })
	return absent(slices.Concat(c.self.Members, c.former), c.self, atRest)
}

// votersWait reports whether members keep their seats only because a silent one may yet return.
func (c census) votersWait() bool {
	n, working := len(c.self.Members), Working(c.self, c.others)
	voting := count(working, func(r Report) bool { return r.Stage == Voting })
	return voting < majority(n) && len(working)+1 >= majority(n) && len(absent(c.self.Members, c.self, c.others)) > 0
}

// passedOver are the members whose disks may be better than the source's, and cannot be used.
func (c census) passedOver() []Report {
	return filter(c.consulted, func(r Report) bool { return r.Unreadable || r.Disk.Compare(c.source.Disk) > 0 })
}

// needed lists the members that are passed over although more than a minority of the disks are
// known to be bad, so that theirs may be the only copy of a write.
func (c census) needed() (addrs []netip.Addr) {
	from, passedOver := c.source.Disk, c.passedOver()
	members := c.self.Members
	if c.source.DiskMembers != nil {
		members = c.source.DiskMembers
	}
	bad := count(c.consulted, func(r Report) bool {
		return slices.Contains(members, r.Addr) && (r.Disk.Epoch == 0 || r.Disk.Compare(from) > 0)
	})
	for _, r := range passedOver {
		behind := r.Disk.Restored || r.Disk.Confirmed > 0 && (from.Epoch < r.Disk.Epoch || from.Index < r.Disk.Confirmed)
		if !from.Restored && (from.Epoch == 0 || behind || r.Stage == Unfit && bad >= majority(len(members))) {
			addrs = append(addrs, r.Addr)
		}
	}
	return addrs
}

func considerFounding(self Report, others []Report) Step {
	c, n := takeCensus(self, others), len(self.Members)
	missing, needed := c.missing(), c.needed()
	intact := len(c.former) == 0 && count(c.waiting, func(r Report) bool { return r.Intact }) >= majority(n)
	proven := intact || len(missing)+len(needed) == 0
	switch {
	case c.conflict() != "":
		return Step{Action: Stay, Why: c.conflict()}
	case len(c.waiting) < majority(n) && c.votersWait():
		return waitFor(absent(self.Members, self, others))
	case len(c.waiting) < majority(n):
		return Step{Action: Stay, Why: fmt.Sprintf("no member leads, and too few are ready to begin again; waiting for %s", list(absent(self.Members, self, c.waiting)))}
	case !proven && !self.waives(missing):
		return waitFor(missing)
	case !proven && !self.waives(needed):
		return Step{Action: Stay, Why: fmt.Sprintf("the disk of %s cannot be used, and may have the only copy of some writes; repair it, or see `ferry store begin`", list(needed))}
	case c.founder.Addr != self.Addr:
		return Step{Action: Stay, Why: fmt.Sprintf("waiting for %s, which has the best disk", c.founder.Addr)}
	case !slices.Equal(Tickets(others), self.Witnesses):
		return Step{Action: Stay, Why: "checking that every member is still waiting"}
	}
	cluster := Cluster{Origin: c.source.Disk, WholeSince: c.source.Disk.WholeSince}
	cluster.Origin.PastRestores = c.pastRestores()
	for _, r := range c.consulted {
		cluster.Epoch = max(cluster.Epoch, r.LastEpoch+1, r.Disk.Epoch+1, r.Cluster.Epoch+1)
	}
	if !proven || len(c.passedOver()) > 0 || cluster.Origin.Epoch == 0 {
		cluster.WholeSince = cluster.Epoch
	}
	if !proven { // a disk that is waived may hold a backup, which must not overrule what is written from now on
		cluster.Origin.Backup = cluster.Epoch
		cluster.Origin.Waiver = Waiver{cluster.Epoch, list(slices.Concat(missing, needed))}
	}
	return Step{
		Action: Found, Source: c.source, Cluster: cluster, Reluctant: intact && len(missing) > 0 && !self.waives(missing),
		Why: fmt.Sprintf("the disk of %s is the most recent that can be used", c.source.Addr),
	}
}

// Lacking lists the members whose disks an operator must waive before the store can begin
// again. It fails if that would not be enough. The reports are those of all that answer.
func Lacking(members []netip.Addr, reports []Report) ([]netip.Addr, error) {
	fit := Working(Report{Members: members}, reports)
	if leader, ok := find(fit, Report.Serving); ok {
		return nil, fmt.Errorf("the store is serving, as %s says", leader.Addr)
	}
	if len(fit) < majority(len(members)) {
		return nil, fmt.Errorf("the store needs %d working members with the same list, and has %d; start more, with empty disks if need be", majority(len(members)), len(fit))
	}
	self := fit[0]
	c := takeCensus(self, filter(reports, func(r Report) bool { return r.Addr != self.Addr }))
	if conflict := c.conflict(); conflict != "" {
		return nil, errors.New(conflict)
	}
	return slices.Concat(absent(slices.Concat(members, c.former), self, reports), c.needed()), nil
}

func waitFor(missing []netip.Addr) Step {
	return Step{Action: Stay, Why: fmt.Sprintf("waiting for %s, whose disk may have the only copy of some writes; start it, or see `ferry store begin`", list(missing))}
}

func (r Report) waives(addrs []netip.Addr) bool {
	return !slices.ContainsFunc(addrs, func(a netip.Addr) bool { return !slices.Contains(r.Waived, a) })
}

// absent picks the addresses, other than self's, that have no report.
func absent(addrs []netip.Addr, self Report, reports []Report) []netip.Addr {
	return filter(addrs, func(a netip.Addr) bool {
		return a != self.Addr && !slices.ContainsFunc(reports, func(r Report) bool { return r.Addr == a })
	})
}

func list(addrs []netip.Addr) string {
	names := make([]string, len(addrs))
	for i, addr := range addrs {
		names[i] = addr.String()
	}
	return strings.Join(names, ", ")
}

// Tickets gives a poll in the form of Report.Witnesses.
func Tickets(others []Report) (tickets []Seat) {
	for _, r := range others {
		tickets = append(tickets, Seat{Addr: r.Addr, Ticket: r.Ticket})
	}
	return tickets
}

// witnessed reports whether a member holds the ticket that it had when the leader's cluster was founded.
func witnessed(leader, member Report) bool {
	_, ok := SeatOf(leader.Witnesses, member)
	seat, _ := SeatOf(leader.Seats, member) // the founder has one, and is not among its own witnesses
	return ok || seat.Voter
}

func hasFirstMajority(r Report) bool { return voters(r.Seats) >= majority(len(r.Members)) }

// maySeat holds a new cluster to its witnesses. It also waits until a majority have noted the
// epoch, so that every later cluster outranks this one whatever the clocks say. Only a witness's
// note counts: any other member may have served a rival since the disks were compared.
func maySeat(leader, member Report, others []Report) bool {
	noted := 1 + count(others, func(r Report) bool {
		return r.Stage != Starting && witnessed(leader, r) && (r.LastEpoch == 0 || r.LastEpoch >= leader.Cluster.Epoch)
	})
	return hasFirstMajority(leader) || witnessed(leader, member) && noted >= majority(len(leader.Members))
}

// superseded reports whether a member that has noted an epoch must stay out of a new cluster. Two of five
// members can write their disks in a founding that then fails. Were the other three to serve under a
// lower epoch, those disks would outrank their writes. Two of three leave no majority for a rival.
func superseded(founder Report, noted int64) bool {
	return len(founder.Members) > 3 && !hasFirstMajority(founder) && noted > founder.Cluster.Epoch
}

// Heard is the epoch that a waiting member notes after a poll.
func Heard(self Report, others []Report) int64 {
	epoch := self.LastEpoch
	for _, r := range others {
		epoch = max(epoch, r.LastEpoch, r.Cluster.Epoch)
	}
	return epoch
}

// lacksWitnesses reports whether a new cluster can get no majority, where one founded afresh might.
func lacksWitnesses(self Report, others []Report) bool {
	enough := majority(len(self.Members)) - 1
	witnesses := count(others, func(r Report) bool { return witnessed(self, r) && !superseded(self, r.LastEpoch) })
	return !hasFirstMajority(self) && witnesses < enough && len(others) >= enough
}
