// Package claim decides whether a host may start a domain.
//
// Each of the fleet's domains has one claim, and a host starts the domain only while it holds that
// claim, or the leader has lent it for the start. A claim leaves a host only by a handover, by that
// host's own word, or after a fence. The same goes for any other domain that shares a Key with one
// of the fleet's. See journal/claims.md.
package claim

// A Holding is what a host's own files say of a claim.
type Holding int

const (
	None        Holding = iota
	Expected            // a move to this host has begun, and has handed nothing over
	Moving              // a move may have handed it over, either way
	Unconfirmed         // the host has booted, or has been told to hold back, so it may have passed
	Lent                // to a start by hand, or libvirt has migrated the domain away
	Held
	Overruled // it was Unconfirmed, and an operator has removed the domain's file
)

// A Record is what the ledger has just said of a domain.
type Record int

const (
	Unread    Record = iota // no answer has come, or the record is from before the store began again
	Absent                  // the domain has been released
	Here                    // even in a move
	Coming                  // it is moving to this host
	Elsewhere               // another host has it
)

// A Manner is how a QEMU is being started.
type Manner string

const (
	Plain    Manner = ""          // as by `virsh start`, or by autostart
	Special  Manner = "special"   // from an XML, a file or a snapshot, or with flags
	Migrated Manner = "migration" // by libvirt's own migration, which hands a running guest over
	Admitted Manner = "move"      // by Ferry's move, whose gate keeps the guest from running before the handover
)

// A Subject is a domain of the fleet that a start may be a copy of.
type Subject struct {
	Name     string
	IsItself bool // it has the start's UUID, and not just one of its disks
	Holding  Holding
	Record   Record
	HasLeave bool // the leader has lent its claim to this start
}

// A Verdict says what a start needs. A higher one is further from Go.
type Verdict int

const (
	Go                Verdict = iota
	AskLeader                 // for leave
	AwaitConfirmation         // of the host's own claim
	AwaitMove
)

// Decide returns the highest verdict on any subject, and the names of those that have it.
func Decide(manner Manner, subjects []Subject) (verdict Verdict, names []string) {
	for _, s := range subjects {
		switch v := s.judge(manner); {
		case v > verdict:
			verdict, names = v, []string{s.Name}
		case v == verdict && v != Go:
			names = append(names, s.Name)
		}
	}
	return verdict, names
}

func (s Subject) judge(manner Manner) Verdict {
	switch {
	case manner == Admitted:
		return Go
	case s.IsItself && s.Holding == Moving:
		return AwaitMove
	case s.IsItself && s.Holding == Unconfirmed:
		return AwaitConfirmation
	case manner == Migrated, s.HasLeave, s.isOwn():
		return Go
	case s.Record == Absent && (s.Holding != Lent || !s.IsItself): // a store that has forgotten says so too
		return Go
	}
	return AskLeader
}

// isOwn is true of another domain's claim only while the ledger is out of reach. Otherwise the leader must
// hear of the start, since it could be about to boot that domain elsewhere.
func (s Subject) isOwn() bool {
	if s.IsItself {
		return (s.Holding == Held || s.Holding == Overruled) && s.Record != Elsewhere
	}
	return s.Holding == Held && s.Record == Unread
}
