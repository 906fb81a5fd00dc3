package roster

import "slices"

// Trust keeps a member out of any cluster that seats a revoked member. Raft's port
// turns such a member away, but its seat still counts, and a member of an earlier
// release does not check for revoked certificates when it dials its peers.
//
// A seat does not record whose certificate it was taken with. So after each
// revocation of a member, every other seat must answer a poll, which does check. The
// leader retires a seat that does not. If that is not done in time, as when the revoked
// member leads, the others leave, and the store begins again without it.
type Trust struct {
	revocations int
	unproven    []Seat
}

// Next takes in a poll that began after so many revocations of members. It
// returns the step to take in place of the usual one, if there is any.
func (t *Trust) Next(revocations int, self Report, others []Report) (Step, bool) {
	// A member that has yet to serve learns of old revocations as it catches up.
	if revocations > t.revocations && self.Served {
		t.unproven = slices.Clone(self.Seats)
	}
	t.revocations = revocations
	t.unproven = slices.DeleteFunc(t.unproven, func(seat Seat) bool {
		holds := func(r Report) bool { return r.Addr == seat.Addr && r.Ticket == seat.Ticket }
		_, seated := SeatOf(self.Seats, Report{Addr: seat.Addr, Ticket: seat.Ticket})
		return !seated || seat.Ticket == Vacant || holds(self) || slices.ContainsFunc(others, holds)
	})
	if len(t.unproven) == 0 {
		return Step{}, false
	}
	return Step{Action: Leave, Reluctant: true, Why: "the member at " + t.unproven[0].Addr.String() + " may be the one whose certificate was revoked"}, true
}

// Retirement gives the change by which a leader is rid of an unproven seat, if the
// cluster can spare that seat.
func (t *Trust) Retirement(leader Report) (Change, bool) {
	if !leader.Leads || len(t.unproven) != 1 {
		return Change{}, false
	}
	seat, seated := SeatOf(leader.Seats, Report{Addr: t.unproven[0].Addr, Ticket: t.unproven[0].Ticket})
	return Change{Retire, seat}, seated && (!seat.Voter || voters(leader.Seats) == len(leader.Members))
}
