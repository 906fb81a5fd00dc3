package roster

import (
	"cmp"
	"fmt"
	"slices"
)

// An Action is what a member does about its own place.
type Action string

const (
	Stay  Action = "stay"
	Join  Action = "join"  // take the seat that Step.Leader holds for it
	Found Action = "found" // make a new cluster from its disk
	Leave Action = "leave" // stop its Raft node for good, and wait
)

// A Step is an action and the reason for it.
type Step struct {
	Action Action
	Why    string
	Leader Report // to join

	// To found, Source has the disk to begin from, and Cluster is what is known of the new
	// cluster: its origin, and the least that its epoch may be.
	Source  Report
	Cluster Cluster

	// Reluctant says to act only if this is still the step a few seconds later.
	// It gives up on members that cannot be reached, and they may be back soon.
	Reluctant bool
}

// Mature gives the stage that a member with a replica has reached.
func Mature(self Report, caughtUp bool) Stage {
	seat, _ := SeatOf(self.Seats, self)
	switch {
	case self.Stage == Learning && caughtUp:
		return CaughtUp
	case self.Stage == Learning, self.Stage == Voting, !seat.Voter:
		return self.Stage
	case Quorate(self.Seats, len(self.Members)):
		return Voting
	}
	return Founding
}

// Next says what self should do, given the reports of those others that it
// could reach.
func Next(self Report, others []Report) Step {
	if self.Stage == Waiting {
		return whileWaiting(self, others)
	}
	return whileSeated(self, others)
}

func whileWaiting(self Report, answered []Report) Step {
	others := Working(self, answered)
	leader, ok := find(others, func(r Report) bool { return r.Leads && r.Serving() })
	founders := filter(others, func(r Report) bool {
		return r.Stage == Founding && keeps(r.Cluster, self.Disk) && !superseded(r, Heard(self, answered))
	})
	if !ok && len(founders) > 0 {
		leader, ok = slices.MaxFunc(founders, func(a, b Report) int { return cmp.Compare(len(a.Seats), len(b.Seats)) }), true
	}
	if ok {
		if self.LapsedRestore && !leader.Cluster.Origin.knows(self.Disk) {
			return Step{Action: Stay, Why: "this member holds a backup that was restored long ago, and the store has gone on without it; stop every member and restore again, or empty this member's data directory"}
		}
		if restored, found := unusedRestore(leader.Cluster, append(slices.Clone(others), self)); found {
			return Step{Action: Stay, Why: fmt.Sprintf("waiting for the store to begin again from the backup at %s", restored.Addr)}
		}
		if self.Disk.Restored && self.Disk.Restore.Name != "" && !leader.Cluster.Origin.knows(self.Disk) {
			return Step{Action: Stay, Why: "this member holds a backup, and the store has gone on from a restore or a `ferry store begin` that seems later; stop every member and restore again, or empty this member's data directory"}
		}
		if _, seated := SeatOf(leader.Seats, self); seated {
			return Step{Action: Join, Why: fmt.Sprintf("%s has a seat for it", leader.Addr), Leader: leader}
		}
		return Step{Action: Stay, Why: fmt.Sprintf("waiting for %s to give it a seat", leader.Addr)}
	}
	return considerFounding(self, answered)
}

// keeps reports whether a cluster began from a disk that is at least as good as this one.
func keeps(c Cluster, disk Position) bool {
	return disk.Epoch == c.Epoch || c.Origin.Compare(disk) >= 0
}

// unusedRestore finds a member with a restored backup that the cluster did not begin from.
func unusedRestore(c Cluster, members []Report) (Report, bool) {
	return find(members, func(r Report) bool {
		return r.Stage == Waiting && r.Disk.Restored && r.Disk.Compare(c.Origin) > 0 && !c.Origin.descendsFrom(r.Disk)
	})
}

func whileSeated(self Report, answered []Report) Step {
	n, others := len(self.Members), Working(self, answered)
	if restored, found := unusedRestore(self.Cluster, others); found {
		return Step{Action: Leave, Why: fmt.Sprintf("an operator has restored a backup at %s", restored.Addr)}
	}
	if self.Served && !Quorate(self.Seats, n) {
		// Two leaders each retired a seat at once. Were this cluster to grow
		// again, it could serve after a newer one had.
		return Step{Action: Leave, Why: "this member's Raft cluster has shrunk below a majority"}
	}
	if self.Stage == Founding {
		if rival, ok := find(others, func(r Report) bool { return outranks(r, self) }); ok {
			return Step{Action: Leave, Why: fmt.Sprintf("%s has newer records", rival.Addr)}
		}
		if lacksWitnesses(self, others) {
			return Step{Action: Leave, Why: "too many members have restarted since their disks were compared"}
		}
	}
	// A learner never stands for election, so it never notices its leader's death.
	if self.HasLeader && (self.Stage == Voting || self.Stage == Founding) {
		return Step{Action: Stay}
	}

	fellow := func(r Report) bool { return r.Cluster.is(self.Cluster) }
	if leader, ok := find(others, func(r Report) bool { return fellow(r) && r.Leads }); ok {
		if _, seated := SeatOf(leader.Seats, self); !seated {
			return Step{Action: Leave, Why: "the leader has removed this member from the Raft cluster"}
		}
		return Step{Action: Stay, Why: fmt.Sprintf("catching up with %s", leader.Addr)}
	}
	all := append(slices.Clone(others), self)
	alive := count(all, func(r Report) bool { return fellow(r) && r.Stage != Learning })
	voting := count(all, func(r Report) bool {
		seat, _ := SeatOf(self.Seats, r)
		return fellow(r) && seat.Voter
	})
	intact := count(all, func(r Report) bool { // or will be once it has left
		return r.Stage == Waiting && r.Intact || fellow(r) && (r.Stage == Voting || r.Stage == CaughtUp)
	})
	unreached := absent(self.Members, self, answered)
	switch {
	case voting >= majority(n):
		return Step{Action: Stay, Why: "an election is under way"}
	case alive+len(unreached) < majority(n):
		return Step{Action: Leave, Why: "this member's Raft cluster has lost its majority for good"}
	case len(all) < majority(n):
		return Step{Action: Stay, Why: "this member cannot reach a majority"}
	case len(unreached) == 0 || self.waives(unreached):
		return Step{Action: Leave, Why: "a majority is in reach, but too few of them can vote", Reluctant: len(unreached) == 0}
	case intact >= majority(n):
		return Step{Action: Leave, Why: "too few members can vote, but a majority have disks that cannot be old", Reluctant: true}
	}
	return waitFor(unreached) // with whom this cluster may yet go on
}

// outranks reports whether a founder should give way to another member.
func outranks(other, founder Report) bool {
	switch {
	case other.Cluster.is(founder.Cluster):
		return false
	case other.Stage == Waiting:
		return !keeps(founder.Cluster, other.Disk)
	case other.Stage == Founding && len(other.Seats) == 0:
		// It is still loading. If founders are slow enough to be passed over, they would otherwise take turns for ever.
		return other.Cluster.Origin.Compare(founder.Cluster.Origin) > 0
	case other.Stage == Founding:
		return cmp.Or(other.Cluster.Origin.Compare(founder.Cluster.Origin), cmp.Compare(other.Cluster.Incarnation, founder.Cluster.Incarnation)) > 0
	}
	return other.Serving()
}
