// Package rollout decides how a fleet is taken through a maintenance, a few racks at a time.
//
//	waiting → draining → safe → running → returning → done
//	   ↓                           ↓
//	left-out ←───────────────── failed
//
// In stripes, a part of a rack takes those stages in place of the rack: see stripes.go.
//
// A rollout is one record. Each Step compares that record with the fleet, changes it, and returns
// what is to be done: ordinary drains, checks and undrains. The caller stores the record before it
// acts, and Step repeats an action until the fleet shows its effect. So a new leader needs only the record.
//
// No more racks are closed than the budget allows. A rack's command is granted to one claim, and to
// a second only if an operator asks for that. No rack is reopened while its command may be running.
// The package does no I/O and reads no clock. journal/rollout.md has the reasons for its rules.
package rollout

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/rollouts/window"
)

// A State is a rollout's record, and what one leader has noticed about it. It is not safe for concurrent use.
type State struct {
	*ferryv1.Rollout

	windows window.Daily
	resumed time.Time            // when this leader took the rollout over; no timeout counts from earlier
	notes   map[string]*notes    // by rack
	heard   map[string]time.Time // by claim: when its holder last named it
	crowded bool                 // a drain has been refused that may fit once another rack is reopened

	// The rest are set for one call.
	view    *View
	now     time.Time
	actions []Action
}

// notes are what a leader remembers about a rack. Losing them costs only time.
type notes struct {
	heldUpSince  time.Time         // of a waiting rack that cannot begin
	notBefore    time.Time         // of a waiting rack whose drain has failed
	crowdedUntil time.Time         // of a waiting part whose drain may fit once others have ended
	lastProgress time.Time         // of a draining rack
	moves        int32             // as of lastProgress
	done         float64           // likewise, the share of its drain
	foundSafe    time.Time         // by a Check
	paths        map[string]string // by returning host that has been tried: what fails, if anything
	prepared     bool              // the order to copy ahead has been answered
	extended     extension

	checked            bool // since its latest drain began
	blockedFromOutside bool // by its last Check
}

// Resume takes over a rollout from its record, which the State then owns.
func Resume(record *ferryv1.Rollout, now time.Time) *State {
	s := &State{Rollout: record, resumed: now, notes: map[string]*notes{}, heard: map[string]time.Time{}}
	var err error
	if s.windows, err = window.Parse(s.Order.Windows, s.Order.TimeZone); err != nil && !s.Over() {
		// To go on as if there were no window would pause VMs by day.
		s.Stage, s.Reason = ferryv1.RolloutCancelling, clip("this controller cannot read its window: "+err.Error())
	}
	for _, rack := range s.Racks {
		s.notes[rack.Name] = &notes{lastProgress: now}
	}
	if !s.Over() && len(s.RacksIn(ferryv1.RackDone)) == 0 { // the last release left this to the canary
		s.Reboots = s.Reboots || s.Order.ExpectsReboots()
	}
	return s
}

// An Action is one thing to do for a rack.
type Action struct {
	Kind  Kind
	Rack  string
	Job   string         // the job that it concerns
	Order *ferryv1.Order // for Submit
	Hosts []string       // for Ask, TryPaths and Cordon
	Due   time.Time      // for ExtendJob

	length time.Duration // the rollout's, for ExtendJob
}

// A Kind is one sort of Action.
type Kind string

// The kinds of Action.
const (
	Submit    Kind = "submit" // then call NoteAnswer
	Check     Kind = "check"  // whether the rack is safe to power off; then call NoteCheck
	PauseJob  Kind = "pause"
	ResumeJob Kind = "resume"
	CancelJob Kind = "cancel"
	ExtendJob Kind = "extend" // then call NoteExtended
	Ask       Kind = "ask"    // for the hosts' reports
	TryPaths  Kind = "try"    // whether moves and packets reach the hosts; then call NotePaths
	Cordon    Kind = "cordon"
	Reopen    Kind = "reopen"
)

// Step brings the record up to date with the fleet, and returns what is to be done once it is stored.
func (s *State) Step(v *View, now time.Time) []Action {
	s.look(v, now)
	if s.Over() {
		return nil
	}
	for _, rack := range s.Racks {
		s.keepClosedForCommand(rack)
	}
	if !s.followStore() {
		return s.actions
	}
	for _, rack := range s.RacksIn(ferryv1.RackWaiting, ferryv1.RackDraining, ferryv1.RackSafe) {
		if s.runsCommands() {
			s.followHosts(rack)
		}
	}
	s.stopIfMemoryIsDamaged()
	s.stopIfDoneHostsDie()
	for _, rack := range s.Racks {
		s.advance(rack)
	}
	s.extendDrains()
	s.stopIfBudgetIsSpent()
	if s.mayBeginWork() {
		s.beginRacks()
	}
	s.noteNextWindow()
	s.endIfSettled()
	return s.actions
}

func (s *State) look(v *View, now time.Time) {
	s.view, s.now, s.actions, v.maxFill = v, now, nil, s.Order.MaxFill
}

func (s *State) do(a Action) { s.actions = append(s.actions, a) }

// mayBeginWork reports whether racks may be closed, and commands started.
func (s *State) mayBeginWork() bool { return s.Stage == ferryv1.Running && !s.isWindingDown() }

// isWindingDown reports whether the rollout only waits for what it cannot call off.
func (s *State) isWindingDown() bool {
	return s.Stage == ferryv1.RolloutCancelling || !s.now.Before(s.Due.AsTime())
}

func (s *State) enter(rack *ferryv1.RolloutRack, stage, reason string) {
	rack.Stage, rack.Since, rack.Reason = stage, timestamppb.New(s.now), clip(reason)
	rack.ClaimForgotten = rack.ClaimForgotten && stage == ferryv1.RackLeftOut
	rack.TakenOver = rack.TakenOver && stage == ferryv1.RackLeftOut
	rack.ClaimLapsed = false
	s.notes[rack.Name].paths = nil
	s.timeWork(rack)
}

// timeWork follows a rack from the start of its work until it is done, for the next racks' cutoff.
func (s *State) timeWork(rack *ferryv1.RolloutRack) {
	switch {
	case s.windows.IsAlwaysOpen(), rack.Stage == ferryv1.RackReturning:
	case rack.Stage == ferryv1.RackRunning, rack.Stage == ferryv1.RackSafe && !s.runsCommands():
		rack.WorkBegan = timestamppb.New(s.now)
	case rack.Stage == ferryv1.RackDone:
		s.noteTurnaround(rack)
	default:
		rack.WorkBegan = nil
	}
}

// timeIn is how long this leader has seen the rack in its stage.
func (s *State) timeIn(rack *ferryv1.RolloutRack) time.Duration {
	return min(s.now.Sub(rack.Since.AsTime()), s.now.Sub(s.resumed))
}

// inProgress returns the racks that are on their way to being done.
func (s *State) inProgress() []*ferryv1.RolloutRack {
	return s.RacksIn(ferryv1.RackDraining, ferryv1.RackSafe, ferryv1.RackRunning, ferryv1.RackReturning)
}

// runsCommands reports whether each rack is claimed before anybody works on it. Otherwise an operator
// may power off any rack that is safe, so the rollout never reopens one.
func (s *State) runsCommands() bool { return s.Order.Command != "" }
