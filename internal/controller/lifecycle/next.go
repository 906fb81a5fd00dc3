package lifecycle

import (
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Facts are a VM's record, what its host says, and what this leader has just done.
type Facts struct {
	VM    fleet.VM
	State string // in the API's words
	Host  fleet.Host

	Silent    bool // the host does not answer
	Fenced    bool // the host is known to have no power
	Runs      bool // the host says that it runs the VM
	Launching bool // the host has been told to start the VM, and has not finished

	Told      bool // this leader has told the host to shut the VM down
	Permitted bool // this leader has written the record in order to boot the VM under it
}

// A Step is the next thing to do for a goal.
//
// A VM that does not run goes to another host in three steps, so that two hosts never run it:
//
//  1. Its record says "stopped". From then on its host refuses to boot it.
//  2. Its host confirms that it holds no copy and is launching none, or is declared down. Until it
//     has confirmed that once, the record says "may be booting", and a host that is down needs --fenced.
//  3. That same record is swapped for one that names the other host.
type Step string

// These steps change something.
const (
	ShutDown    Step = "shut down"    // the host presses the guest's power button
	NoteEnd     Step = "note end"     // the goal says that the old copy has ended
	MarkStopped Step = "mark stopped" // steps 1 and 2, for a VM that its host has not shut down
	Assign      Step = "assign"       // steps 2 and 3, to a host that is to boot the VM
	Renew       Step = "renew"        // the VM's own host, which sees the old copy too, gets a new permit
	Boot        Step = "boot"         // the host boots the VM under its record, unless it runs already
	AwaitCopy   Step = "await copy"   // one of a move's two hosts says that it runs the VM
)

// These steps end the attempt.
const (
	Done          Step = "done"
	InDoubt       Step = "in doubt"
	Moving        Step = "moving"
	Silent        Step = "silent"
	RunsElsewhere Step = "runs elsewhere"
	StillRuns     Step = "still runs" // the copy was to end, and may have been told so
	Unsettled     Step = "unsettled"  // nobody can say yet whether that copy has ended
)

// Next returns the next step towards a goal.
func Next(g Goal, f Facts) Step {
	switch {
	case g.Ends() && !g.Ended:
		return nextToEnd(g, f)
	case g.Boots():
		return nextToRun(g, f)
	}
	return Done
}

func nextToEnd(g Goal, f Facts) Step {
	// A copy with another sequence is not told to shut down: the VM has moved or been booted since
	// the command.
	tried := f.Told || f.VM.Sequence != g.Sequence
	lost := f.State == ferryv1.Lost
	switch {
	case f.State == ferryv1.Stopped, tried && f.VM.IsShutDown():
		return NoteEnd
	case g.Boots() && (f.VM.Stopped || tried && lost): // the boot has its own guards
		return NoteEnd
	case tried && lost:
		return MarkStopped
	case tried && f.Runs:
		return StillRuns
	case f.State == ferryv1.InDoubt:
		return InDoubt
	case f.State == ferryv1.Moving:
		return Moving
	case f.Fenced && g.Kind == Stop && !f.VM.Move.UnderWay():
		return MarkStopped
	case f.Silent:
		return Silent
	case tried:
		return Unsettled
	}
	return ShutDown
}

func nextToRun(g Goal, f Facts) Step {
	isThere := g.At == "" || f.Host.Named(g.At)
	stays := g.Kind == Revive && !f.VM.Stopped
	switch {
	case f.Permitted:
		return Boot
	case f.State == ferryv1.Moving && !f.Silent:
		return AwaitCopy
	case ferryv1.Runs(f.State) && isThere:
		return Done
	case ferryv1.Runs(f.State):
		return RunsElsewhere
	case f.State == ferryv1.InDoubt && !(stays && g.Discards):
		return InDoubt
	case stays && (f.State == ferryv1.Lost || f.State == ferryv1.InDoubt):
		return Renew
	case stays && f.Silent:
		return Silent
	case stays, f.Launching && isThere && !f.VM.Stopped:
		return Boot
	case !f.VM.IsShutDown():
		return MarkStopped
	}
	return Assign
}
