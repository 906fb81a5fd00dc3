// Package handover decides which copy of a VM may run.
//
// It promises that at most one copy runs at any instant, that a VM is never
// lost or put back in time unless its host is, and that sequences only rise.
// No clock, lease or host disk takes part in that. The exchange, when all goes
// well:
//
//	source                        destination                ledger
//	                                                         open: sequence + 1 is set aside
//	pause, last pages, Paused ──► check the digest
//	let go (gate: released) ◄──── Transferred
//	Released ───────────────────► commit, in its keeper
//	redirect packets ◄─────────── Committed; resume, advertise
//	                              Claim ───────────────────► settled, sequence + 1
//	delete its copy ◄──────────── Settled
//
// The ledger is not on the path of the pause. It names the move beforehand,
// records it afterwards, and carries the outcome when the hosts cannot talk.
//
// A handover that runs late costs only its pause. The pauses of a move are
// numbered, and a word about one pause means nothing in another:
//
//	                                                         (only if it had said Transferred)
//	resume, if it had let go ◄─── Declined ────────────────► declined: this pause
//	CalledOff ──────────────────► reopen the copy for pages
//	send more pages ◄──────────── Ready
//
// [Source] and [Destination] take events and return actions. [Claim] is the one
// rule for a copy that runs. None of them does I/O, so a test can lose, delay
// and repeat every message, and kill an agent between any two actions.
// [CheckWrite] is how the store holds a dishonest host to the same steps.
package handover

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Label is what a copy's keeper remembers about it. It changes together with
// the gate, and is all that an agent knows of the copy after a restart.
type Label struct {
	// Sequence is the copy's epoch: for a staged copy, the one that it would
	// run under.
	Sequence uint32 `json:"sequence"`

	// Incarnation is the store's, when the ledger last agreed with the copy.
	Incarnation string `json:"incarnation"`

	// Move is the last move that the copy took part in. Its State is unset: only
	// the ledger knows that.
	Move fleet.Move `json:"move,omitzero"`

	// Permit proves to a store that has lost the record what the VM is, and that
	// this host may hold it.
	Permit fleet.Permit `json:"permit,omitzero"`

	// Pause numbers the latest pause of Move, from 1.
	Pause int `json:"pause,omitzero"`

	// Committed is set on a staged copy whose source has let go.
	Committed bool `json:"committed,omitzero"`
}

// A Record is what the ledger said about the VM at some time.
type Record struct {
	VM          fleet.VM
	Exists      bool
	Incarnation string // the store's
}

// stale reports whether the record may be older than what has happened. What a
// stale record says did happen. It may only leave out what came after.
func (r Record) stale() bool { return !r.Exists || r.VM.Incarnation != r.Incarnation }

// A Word is a message between the two hosts of a move. Most are named for the
// phase that their sender has just passed: see package trace.
type Word string

// What a source says.
const (
	Paused    Word = "paused"     // the VM is paused, and those were its last pages
	Released  Word = "released"   // I have let go
	CalledOff Word = "called off" // the VM runs here again, and I will try another pause
)

// What a destination says.
const (
	Transferred Word = "transferred" // I hold every byte, and can run it
	Declined    Word = "declined"    // I will never commit this pause, and I keep my copy
	Ready       Word = "ready"       // my copy takes pages again
	Committed   Word = "committed"   // I have committed, and am about to
	Resumed     Word = "resumed"     // my copy has run
	Settled     Word = "settled"     // and the ledger knows
	Discarded   Word = "discarded"   // my copy has not run in this move, and never will
	Unknown     Word = "unknown"     // I hold no copy, and cannot say whether one ran
)

// isAboutOnePause is false of the words that hold for the whole move.
func (w Word) isAboutOnePause() bool {
	return slices.Contains([]Word{Paused, Released, CalledOff, Transferred, Declined, Ready}, w)
}

// An Event is something that happened to a move.
type Event interface{ event() }

type (
	// Sent: the source has sent the last pages of a paused VM.
	Sent struct{}

	// LetGoResult: the outcome of LetGo. The keeper's watchdog may have been first.
	LetGoResult struct{ InTime bool }

	// CommitResult: the outcome of Commit. A copy that did not take it has been destroyed. So has
	// one whose Resume has failed with proof that it never ran, and the actions after that are dropped.
	CommitResult struct{ Taken bool }

	// Heard: a word from the other host, and the pause at which that host stood.
	Heard struct {
		Word  Word
		Pause int
	}

	// Saw: the ledger's answer to a Swap or a Read. Answers may be lost or late.
	Saw struct{ Record Record }

	// Overdue: time has passed. It may come at any moment, and comes again for as
	// long as the move is undecided.
	Overdue struct{}

	// Checked: the outcome of Check, if the copy is whole.
	Checked struct{}

	// Reopened: the outcome of Reopen. No Checked of an earlier pause follows it.
	Reopened struct{}

	// Failed: the destination's copy is of no more use. It is not whole, or has
	// died, or the source has hung up.
	Failed struct{}
)

func (Sent) event()         {}
func (LetGoResult) event()  {}
func (CommitResult) event() {}
func (Heard) event()        {}
func (Saw) event()          {}
func (Overdue) event()      {}
func (Checked) event()      {}
func (Reopened) event()     {}
func (Failed) event()       {}

// An Action is something for the agent to do. It does them in order, and takes
// the next event only after the last.
type Action interface{ action() }

type (
	// Tell sends a word to the other host, with the number of the state machine's
	// pause, and without waiting.
	Tell struct{ Word Word }

	// Swap replaces the record if it is still Old, without waiting.
	Swap struct {
		Old Record
		New fleet.VM
	}

	// Read fetches the record, without waiting.
	Read struct{}

	// LetGo turns the gate from paused to released, if it is still paused.
	LetGo struct{ Label Label }

	// Redirect sends the VM's waiting packets, and all later ones, to a host.
	Redirect struct {
		Host     string
		Sequence uint32
	}

	// Check waits for the last pages, compares digests and loads device state.
	Check struct{}

	// Reopen undoes Check, so that the copy takes pages again. It does not wait.
	Reopen struct{}

	// Commit relabels a staged copy, so that the next agent would resume it too. It destroys a
	// copy whose keeper or hypervisor does not answer.
	Commit struct{ Label Label }

	// Resume delivers the VM's packets here, and opens the gate. It is done once the guest runs.
	Resume struct{ Label Label }

	// Advertise tells the fabric that the VM is here.
	Advertise struct{ Sequence uint32 }

	// Destroy ends the copy. It is done once the copy can never run.
	Destroy struct{}
)

func (Tell) action()      {}
func (Swap) action()      {}
func (Read) action()      {}
func (LetGo) action()     {}
func (Redirect) action()  {}
func (Check) action()     {}
func (Reopen) action()    {}
func (Commit) action()    {}
func (Resume) action()    {}
func (Advertise) action() {}
func (Destroy) action()   {}

// labelOf is the label of a source's copy under the given open record.
func labelOf(opened Record) Label {
	move := opened.VM.Move
	move.State = ""
	return Label{Sequence: opened.VM.Sequence, Incarnation: opened.Incarnation, Move: move, Permit: opened.VM.Permit}
}

// stateIn is how far the record says that the label's move has come, or nothing
// if the record is of another move.
func (l Label) stateIn(r Record) fleet.MoveState {
	if !r.Exists || r.VM.Move.ID != l.Move.ID {
		return ""
	}
	return r.VM.Move.State
}

// declinedIn reports whether the record says that the label's pause was declined.
func (l Label) declinedIn(r Record) bool {
	return l.stateIn(r) == fleet.Open && l.Pause > 0 && r.VM.Move.Declined == l.Pause
}
