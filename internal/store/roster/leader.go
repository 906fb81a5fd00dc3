package roster

import "slices"

// An Edit is a kind of change to a cluster's seats.
type Edit string

const (
	Add     Edit = "add"
	Promote Edit = "promote"
	Retire  Edit = "retire"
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
	others = Working(leader, others)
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
		case !seated && member.Stage == Waiting && !joining && maySeat(leader, member, others):
			return Change{Add, Seat{Addr: member.Addr, Ticket: member.Ticket}}, true
		case !seated:
		case seat.Ticket != member.Ticket && (maySpare || !seat.Voter):
			return Change{Retire, seat}, true
		case seat.Ticket != member.Ticket:
			blocked = true
		case !seat.Voter && member.Stage == CaughtUp && member.Cluster.is(leader.Cluster):
			return Change{Promote, seat}, true
		}
	}
	if blocked || !Quorate(seats, n) {
		return makeUpNumbers(leader, others)
	}
	return Change{}, false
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
