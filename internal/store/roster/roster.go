// Package roster decides who is in the store, and when it must begin again.
//
// Raft is safe only if no voter forgets, and a member that starts cannot tell
// the disk it left from an older copy of it. So no member ever votes again with
// a disk that it finds. Each time it draws a fresh ticket, and either
//
//   - the others have a leader, which retires the member's old seat, seats the
//     ticket as a learner, and promotes it once it has caught up; or
//   - all the members are present, and the one with the best disk founds a new Raft
//     cluster from its records, under a new incarnation. The rest join as above.
//
// Two incarnations never serve at once. A cluster serves only while its quorum
// is a majority of all the members, and a member is in one cluster at a time
// and never returns to a seat that it left. So once a new cluster has a
// majority, the old one can never again commit anything, not even a new seat.
// That holds whatever this package is told.
//
// No confirmed write is lost while at most a minority of the disks are empty, old
// or unfit. The write is on a majority of them, so on a sound one, and the founder
// has seen them all. founding.go has the details, and the two exceptions.
//
// The package does no I/O and reads no clock.
package roster

import (
	"cmp"
	"net/netip"
	"slices"
)

// A Stage is how far a member is from serving.
type Stage string

const (
	Starting Stage = "starting"  // has yet to read its disk
	Waiting  Stage = "waiting"   // in no cluster; its disk is at rest
	Unfit    Stage = "unfit"     // its disk is full, failing or stuck; the others go on without it
	Founding Stage = "founding"  // votes in a new cluster that lacks a majority so far
	Learning Stage = "learning"  // copying the log; cannot vote
	CaughtUp Stage = "caught-up" // and about to be promoted
	Voting   Stage = "voting"
)

// A Report is what a member says of itself.
type Report struct {
	Addr    netip.Addr   `json:"addr"`
	Members []netip.Addr `json:"members"` // as it was configured, sorted
	Ticket  string       `json:"ticket"`  // new each time it starts to wait
	Stage   Stage        `json:"stage"`
	Disk    Position     `json:"disk,omitzero"` // as it was when it last waited

	// LapsedRestore means that the disk was Restored so long ago that the operator may have
	// given that up. It no longer outranks other disks, but is not discarded for them.
	LapsedRestore bool `json:"lapsed_restore,omitzero"`

	// DiskMembers is the list of members under which the disk was written, if the disk says.
	DiskMembers []netip.Addr `json:"disk_members,omitzero"`

	// KnownMembers are those of every list that the member has had, or was told of when it joined,
	// since it last caught up with a cluster. They are not kept on the disk, and outlast its loss.
	KnownMembers []netip.Addr `json:"known_members,omitzero"`

	// Unreadable means that the disk is not empty, but that nobody knows how far it came.
	Unreadable bool `json:"unreadable,omitzero"`

	// Intact means that this very process wrote the disk, which therefore cannot be an old copy.
	Intact bool `json:"intact,omitzero"`

	// LastEpoch is the highest epoch that the member has heard of, and has noted on its disk.
	// It is zero only in a release that keeps no such note.
	LastEpoch int64 `json:"last_epoch,omitzero"`

	// Witnesses are the tickets in a waiting member's last poll. In a cluster, they
	// are the tickets in the poll from which that was founded.
	Witnesses []Seat `json:"witnesses,omitzero"`

	// Waived are the members without whose disks an operator has just told the store to begin.
	Waived []netip.Addr `json:"waived,omitzero"`

	// SetAside are the directories of replicas that may hold writes which the store lacks.
	SetAside []string `json:"set_aside,omitzero"`

	Trouble string `json:"trouble,omitzero"` // why it is not serving, for people

	Cluster   Cluster `json:"cluster,omitzero"`
	Seats     []Seat  `json:"seats,omitzero"`
	Committed uint64  `json:"committed"` // an index in the log, at or past the last change of seats
	HasLeader bool    `json:"has_leader"`
	Leads     bool    `json:"leads"`
	Served    bool    `json:"served"` // it has seen its cluster with a majority
}

// A Cluster is one incarnation of the store.
type Cluster struct {
	Incarnation string   `json:"incarnation"`
	Epoch       int64    `json:"epoch"`  // above every epoch that its founder heard of
	Origin      Position `json:"origin"` // of the disk that it was founded from

	// WholeSince is the earliest epoch of which it is known to have every confirmed write.
	WholeSince int64 `json:"whole_since,omitzero"`
}

// is goes by the name alone, since a member of an earlier release drops the fields that it does not know.
func (c Cluster) is(other Cluster) bool { return c.Incarnation == other.Incarnation }

// Covers reports whether the cluster has every confirmed write that a disk has.
func (c Cluster) Covers(disk Position) bool {
	switch {
	case disk.Epoch == 0, disk.Epoch == c.Epoch:
		return true
	case disk.Epoch == c.Origin.Epoch:
		return c.Origin.Compare(disk) >= 0
	}
	return !disk.Restored && c.WholeSince <= disk.Epoch && disk.Epoch < c.Origin.Epoch
}

// A Position ranks disks. Within an epoch it is Raft's own rule, so the best of
// any majority holds every confirmed write, unless one of them lost it.
type Position struct {
	Epoch int64  `json:"epoch"` // zero for an empty disk
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`

	// Restored means that the disk holds a backup, which an operator has lately restored
	// and no cluster has served yet. It outranks every disk that does not descend from it.
	Restored bool `json:"restored,omitzero"`

	Backup     int64  `json:"backup,omitzero"`      // the epoch of the last restore or waiver from which it descends
	WholeSince int64  `json:"whole_since,omitzero"` // its cluster's
	Confirmed  uint64 `json:"confirmed,omitzero"`   // an index that it knows a majority to have had

	Restore      Restore `json:"restore,omitzero"`       // that made the disk, if no cluster has written to it since
	PastRestores string  `json:"past_restores,omitzero"` // the names of those that are over, with spaces between
	Waiver       Waiver  `json:"waiver,omitzero"`        // the last from which it descends
}

// Compare is positive if p is the better disk.
func (p Position) Compare(q Position) int {
	switch {
	case p.overrules(q):
		return 1
	case q.overrules(p):
		return -1
	case p.Restored && !q.Restored && !q.descendsFrom(p):
		return 1
	case q.Restored && !p.Restored && !p.descendsFrom(q):
		return -1
	}
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// descendsFrom reports whether a restored backup has been used, as it has if its disk is an old copy.
func (p Position) descendsFrom(restored Position) bool {
	return p.Backup >= restored.Epoch || p.overrules(restored)
}

// A Seat is a place in a Raft cluster. Only the holder of its ticket can take it.
type Seat struct {
	Addr   netip.Addr `json:"addr"`
	Ticket string     `json:"ticket"`
	Voter  bool       `json:"voter"`
}

// Quorate reports whether a quorum of the seats is a majority of the members.
// A cluster may serve only then.
func Quorate(seats []Seat, members int) bool { return majority(voters(seats)) >= majority(members) }

func majority(n int) int { return n/2 + 1 }

func voters(seats []Seat) int { return count(seats, func(s Seat) bool { return s.Voter }) }

func count[T any](list []T, is func(T) bool) (n int) {
	for _, t := range list {
		if is(t) {
			n++
		}
	}
	return n
}

func filter[T any](list []T, is func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), func(t T) bool { return !is(t) })
}

func find[T any](list []T, is func(T) bool) (t T, ok bool) {
	if i := slices.IndexFunc(list, is); i >= 0 {
		return list[i], true
	}
	return t, false
}

// SeatOf finds the seat that bears the member's ticket.
func SeatOf(seats []Seat, member Report) (Seat, bool) {
	return find(seats, func(s Seat) bool { return s.Addr == member.Addr && s.Ticket == member.Ticket })
}

// Serving reports whether the member can answer for the store.
func (r Report) Serving() bool {
	return r.Stage == Voting && r.HasLeader && Quorate(r.Seats, len(r.Members))
}

// Working picks the members with which self could share a cluster.
func Working(self Report, others []Report) []Report {
	return filter(others, func(r Report) bool { return r.Stage != Unfit && slices.Equal(r.Members, self.Members) })
}
