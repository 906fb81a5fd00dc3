// Package control is what the controller and the source of a move say to each other.
//
// The controller gives a [Grant], whose [Mode] says how far the move may go. The source
// reports a [Stage], which says how far it has come. Nothing else steers a move:
//
//	Staging ──► Staged ──► Copying ──────────────────► Copied ◄──► Converging ──► Paused ──► Resumed ──► Ended
//	              │         │                           ▲  │           │            ▲
//	              │         │           CatchingUp ─────┘  │           └─► Ready ───┘
//	              ▼         │               ▲              │
//	          Comparing ────┴─────────► Prepared ◄─────────┘
//
// A move leaves Staged once it has a rate, for Comparing if the destination has a spare. A first pass
// that was made ahead ends in Prepared, and Copy or Finish with a rate then has it catch up. Prepare
// takes it back there from Copied. It converges only under Finish and outside a burst, and otherwise
// returns to Copied when the pass ends. It is Ready while it waits for its turn, unless another mode or
// a burst sends it back to Copied. A pause that is called off leads back to Converging, and a move that
// has resumed ends when the ledger says so. A move can also end at any stage.
package control

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// A Mode says how far a move may go. The controller may change it at any time.
type Mode int

const (
	// Copy lets the move send its cold pages. It then waits.
	Copy Mode = iota

	// Prepare has the move copy ahead of a drain, and keep that copy fresh for as long as
	// it takes. No forecast ends such a move; only its deadline does.
	Prepare

	// Finish lets the move send its hot pages too, and throttle and pause the VM.
	Finish
)

// A Grant is all that the controller allows a move. Each replaces the one before. Its times
// are by the clock of whoever holds it: they travel as durations.
type Grant struct {
	Mode Mode
	Rate fleet.Rate // a cap; at zero the move is set up, and then waits

	// Storage caps what the destination reads from shared storage to fill its copy. At zero it reads only local disks.
	Storage fleet.Rate

	// Sweep, in Prepare, means that the drain is near. Refreshing may then use all of Rate,
	// beyond the budget that bounds it over a long wait.
	Sweep bool

	// Deadline is when the move is aborted, unless it is seen sooner that it cannot end by
	// then. No pause begins that could outlast it.
	Deadline time.Time

	// Turn, unless nil, is when a pause may begin. Outside it the move stays Ready.
	Turn *Window

	// Policy, unless nil, takes the place of the VM's own for this move alone.
	Policy *fleet.Policy

	// SharesHost means that the VM may join another of its spread group. Only the first grant's counts.
	SharesHost bool

	// A grant that leaves one of these zero keeps that of the grant before.
	Path    fleet.Rate      // what the path carries with no other move on it
	Profile precopy.Profile // that the move was planned with
}

// A Window is a stretch of time. The zero Window is never open.
type Window struct{ Opens, Closes time.Time }

// MayFinish reports whether the grant allows hot passes and throttling.
func (g Grant) MayFinish() bool { return g.Mode == Finish && g.Rate > 0 }

// HasTurn reports whether a move that may finish may begin its pause now.
func (g Grant) HasTurn(now time.Time) bool {
	return g.Turn == nil || !now.Before(g.Turn.Opens) && now.Before(g.Turn.Closes)
}

// PolicyFor returns the policy that a move under the grant obeys, given the VM's own.
func (g Grant) PolicyFor(own fleet.Policy) fleet.Policy {
	if g.Policy != nil {
		policy := *g.Policy
		policy.CheckSilence = own.CheckSilence // which no order overrides
		return policy
	}
	return own
}

// A Stage is how far a move has come, as its source reports it.
type Stage int

// The stages, in the order in which a move first reaches them.
const (
	Staging    Stage = iota // the hosts are setting the move up
	Staged                  // the move has sent nothing, and waits for a rate
	Copying                 // the first pass, which sends the cold pages
	Comparing               // in its place, if the destination has kept an earlier move's copy: the hosts find what differs
	Prepared                // the copy was made ahead of its turn, and is being kept fresh
	CatchingUp              // the cold pages that have changed since they were copied ahead
	Copied                  // the move waits until it may finish, and its VM is in no burst
	Converging              // the hot passes, and the pause as far as its last page
	Ready                   // the source would pause now, but for its turn; it keeps converging meanwhile
	Paused                  // the last page is sent, and the move needs its path no more
	Resumed                 // the destination has said that the VM runs there, but has not told the ledger
	Ended
)

var stageNames = [...]string{"staging", "staged", "copying", "comparing", "prepared", "catching up", "copied", "converging", "ready", "paused", "resumed", "ended"}

func (s Stage) String() string {
	if s < Staging || s > Ended {
		return "unknown"
	}
	return stageNames[s]
}

// Sending reports whether a move at this stage uses all the rate that it is granted.
func (s Stage) Sending() bool { return s == Copying || s == CatchingUp || s == Converging }
