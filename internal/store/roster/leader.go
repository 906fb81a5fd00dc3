package roster

import (
	"slices"
	"time"
)

// An Edit is a kind of change to a cluster's seats.
type Edit string

const (
	Add     Edit = "add"
	Promote Edit = "promote"
	Retire  Edit = "retire"
	Lead    Edit = "lead" // hand the lead to it
)

// A Change is one edit of one seat.
type Change struct {
	Edit Edit
	Seat Seat
}

// Vacant is the ticket of a seat that only makes up the numbers.
const Vacant = "vacant"

// Reseat gives the next change that a leader should make, if any. Its own
// report must be older than the others': then a member that shows another
// ticket than its seat's has left that seat, and is not about to take it.
func Reseat(leader Report, others []Report) (Change, bool) {
	n, seats := len(leader.Members), leader.Seats
	// Retiring one voter of a full cluster leaves it quorate, and one that is
	// not quorate has never served.
	maySpare := voters(seats) == n || !Quorate(seats, n)
	// Two etcds that start at once wait 5 s for each other's version.
	joining := slices.ContainsFunc(others, func(r Report) bool {
		_, seated := SeatOf(seats, r)
		return seated && (r.Stage == Waiting || r.Stage == Learning)
	})
	blocked := false
	for _, member := range others {
		seat, seated := find(seats, func(s Seat) bool { return s.Addr == member.Addr })
		switch {
		case !seated && member.Stage == Waiting && !joining:
			return Change{Add, Seat{Addr: member.Addr, Ticket: member.Ticket}}, true
		case !seated:
		case seat.Ticket != member.Ticket && (maySpare || !seat.Voter):
			return Change{Retire, seat}, true
		case seat.Ticket != member.Ticket:
			blocked = true
		case !seat.Voter && member.Stage == CaughtUp && member.Cluster == leader.Cluster:
			return Change{Promote, seat}, true
		}
	}
	if blocked || !Quorate(seats, n) {
		return makeUpNumbers(leader, others)
	}
	return relieve(leader, others)
}

// makeUpNumbers gives a missing member a voter's seat that nobody will take.
// Three voters of five have a quorum of two, which is no majority; with a
// vacant fourth seat it is three.
func makeUpNumbers(leader Report, others []Report) (Change, bool) {
	alive := 1 + count(others, func(r Report) bool {
		seat, _ := SeatOf(leader.Seats, r)
		return seat.Voter
	})
	if alive < majority(len(leader.Members)) {
		return Change{}, false
	}
	for _, addr := range leader.Members {
		seat, seated := find(leader.Seats, func(s Seat) bool { return s.Addr == addr })
		switch {
		case seat.Voter, slices.ContainsFunc(others, func(r Report) bool { return r.Addr == addr }):
		case seated:
			return Change{Retire, seat}, true
		default:
			return Change{Add, Seat{Addr: addr, Ticket: Vacant, Voter: true}}, true
		}
	}
	return Change{}, false
}

// slowSync is a third of what a VM's pause can spare for its commit.
const slowSync = 10 * time.Millisecond

// relieve hands the lead to another member, if the leader's disk is slow and
// that member's is far quicker. A slow follower delays nothing, since a quorum
// does without it; a slow leader delays every write, and so aborts every move.
func relieve(leader Report, others []Report) (Change, bool) {
	best := leader
	for _, r := range others {
		if r.Serving() && r.Cluster == leader.Cluster && r.Sync > 0 && r.Sync < best.Sync {
			best = r
		}
	}
	seat, seated := SeatOf(leader.Seats, best)
	return Change{Lead, seat}, seated && leader.Sync >= max(slowSync, 4*best.Sync)
}
