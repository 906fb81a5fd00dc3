package rollout

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file follows a rack's jobs and its maintenance, until the rack is safe or is given up.

var fitsInJobID = regexp.MustCompile(`^[a-zA-Z0-9_-]{1,24}$`)

// advance takes one rack as far as the view allows.
func (s *State) advance(rack *ferryv1.RolloutRack) {
	if job := s.view.Jobs[rack.Job]; job != nil {
		rack.Moves = max(rack.Moves, rack.EarlierMoves+job.Progress.GetMoved())
	}
	switch rack.Stage {
	case ferryv1.RackDraining:
		s.followDrain(rack)
	case ferryv1.RackSafe:
		s.awaitClaim(rack)
	case ferryv1.RackRunning:
		s.followCommand(rack)
	case ferryv1.RackReturning:
		s.awaitHosts(rack)
	case ferryv1.RackFailed:
		s.awaitOperator(rack)
	default:
		s.reopen(rack)
	}
	if rack.Stage != ferryv1.RackDraining && rack.Stage != ferryv1.RackRunning && !s.awaitsReboot(rack) {
		s.cancel(rack, rack.Job)
	}
	isNext := rack.Stage == ferryv1.RackWaiting && s.mayBeginWork() && !s.isHeldUpForLong(rack) && !s.isPastCutoff()
	if !isNext && rack.Stage != ferryv1.RackDraining {
		s.cancel(rack, rack.Preparation)
	}
}

func (s *State) isHeldUpForLong(rack *ferryv1.RolloutRack) bool {
	since := s.notes[rack.Name].heldUpSince
	return !since.IsZero() && s.now.Sub(since) >= patience(s.Order, deadAfter) && !s.awaitsFence(rack)
}

// jobPrefix begins the id of each of a rack's jobs.
func (s *State) jobPrefix(rack *ferryv1.RolloutRack) string {
	if first := fleet.Parts(rack.Name)[0]; fitsInJobID.MatchString(first) {
		return s.Order.Id + "." + first + "."
	}
	return fmt.Sprintf("%s._%d.", s.Order.Id, slices.Index(s.Racks, rack))
}

func (s *State) nextJobID(rack *ferryv1.RolloutRack) string {
	for {
		rack.Orders++
		if id := fmt.Sprint(s.jobPrefix(rack), rack.Orders); s.view.Jobs[id] == nil {
			return id
		}
	}
}

// holdReason is what operators read as the reason of a rollout's drains.
func holdReason(order *ferryv1.RolloutOrder) string {
	return clip(strings.TrimSuffix("rollout "+order.Id+": "+order.Reason, ": "))
}

// drainOf returns a drain with the rollout's limits.
func (s *State) drainOf(rack *ferryv1.RolloutRack) *ferryv1.Order {
	order := s.Order.DrainOf(rack.Name)
	order.Rollout, order.Reason, order.Exclude = s.Order.Id, holdReason(s.Order), slices.DeleteFunc(fleet.Parts(order.Exclude...), s.view.lacks)
	order.Bandwidth *= s.shareOfCap(rack)
	return order
}

// submit orders a rack's drain or its preparation.
func (s *State) submit(rack *ferryv1.RolloutRack, id string) {
	order := s.drainOf(rack)
	order.Id, order.Prepare = id, id == rack.Preparation
	order.Deadline = durationpb.New(s.drainDeadline())
	preferred := s.RacksIn(ferryv1.RackDone)
	if s.isStriped() {
		preferred = s.partsToPrefer(rack)
	}
	for _, done := range preferred {
		order.Prefer = append(order.Prefer, fleet.Parts(done.Name)...)
	}
	avoided, _ := s.racksToAvoid(rack)
	order.Prefer, order.Avoid = slices.DeleteFunc(order.Prefer, s.view.lacks), slices.DeleteFunc(fleet.Parts(avoided...), s.view.lacks)
	s.do(Action{Kind: Submit, Rack: rack.Name, Job: id, Order: order})
}

func (s *State) cancel(rack *ferryv1.RolloutRack, job string) {
	if s.view.isLive(job) && !s.view.Submitting[job] {
		s.do(Action{Kind: CancelJob, Rack: rack.Name, Job: job})
	}
}

// holdOn reports whether a maintenance of the rack holds it, and whether all that do are the rollout's own.
// One that an operator has joined with a drain is that operator's, who may have been told that it is safe.
func (s *State) holdOn(rack *ferryv1.RolloutRack) (held, own bool) {
	own = true
	for _, m := range s.view.maintenancesNaming(fleet.Parts(rack.Name)[0]) {
		if m.Place == rack.Name && m.Held {
			held, own = true, own && s.owns(rack, m)
		}
	}
	return held, held && own
}

// hasMaintenanceIn reports whether a maintenance in that stage holds the rack.
func (s *State) hasMaintenanceIn(rack *ferryv1.RolloutRack, stage maintenance.Stage) bool {
	return slices.ContainsFunc(s.view.Maintenances, func(m *ferryv1.Maintenance) bool { return m.Place == rack.Name && m.Held && m.Stage == string(stage) })
}

// owns reports whether a maintenance is the one that this rollout has made for the rack.
func (s *State) owns(rack *ferryv1.RolloutRack, m *ferryv1.Maintenance) bool {
	return m.Place == rack.Name && m.Rollout == s.Order.Id && !m.TakenOver
}

// mustReopen is for a rack on which nobody works. One that has no job is left to the operator.
func (s *State) mustReopen(rack *ferryv1.RolloutRack) bool {
	_, own := s.holdOn(rack)
	return own && rack.Job != "" && s.runsCommands()
}

func (s *State) reopen(rack *ferryv1.RolloutRack) {
	if !s.mustReopen(rack) || s.view.isLive(rack.Job) {
		return
	}
	// A host that opens is no longer declared down. Only an operator may take that back, or a return from its command.
	next := Action{Kind: Reopen, Rack: rack.Name}
	for _, h := range s.view.hostsOf(rack.Name) {
		if h.Down && (h.Silent || rack.Stage != ferryv1.RackReturning) && !s.isCordonedByName(h) {
			next.Kind, next.Hosts = Cordon, append(next.Hosts, h.Name)
		}
	}
	s.do(next)
}

func (s *State) followDrain(rack *ferryv1.RolloutRack) {
	job, notes := s.view.Jobs[rack.Job], s.notes[rack.Name]
	if s.view.Submitting[rack.Job] {
		return
	}
	rack.JobAccepted = rack.JobAccepted || job != nil && job.Outcome != ferryv1.Refused
	obstacle := s.findObstacle(rack)
	if notes.heldUpSince = cmp.Or(notes.heldUpSince, s.now); obstacle == nil {
		notes.heldUpSince = time.Time{}
	}
	progress := job.GetProgress()
	advances := notes.moves != rack.Moves || notes.done != progress.GetDone() || progress.GetCopiesStoppedDisks() || progress.GetRestartsVms()
	if advances || s.awaitsFence(rack) || job.GetPaused() || !rack.JobAccepted || s.hasMaintenanceIn(rack, maintenance.Returning) {
		notes.lastProgress, notes.moves, notes.done = s.now, rack.Moves, progress.GetDone()
	}
	held, _ := s.holdOn(rack)
	live := s.view.isLive(rack.Job)
	if !live && !notes.checked { // the wait for other racks' checks is not its fault
		notes.lastProgress = s.now
	}
	allowed := patience(s.Order, stuckAfter) + deadAfter
	if live {
		allowed += 2 * job.Plan.GetEstimate().AsDuration()
	}

	switch {
	case rack.JobAccepted && !live && !held:
		s.noteUndrained(rack, job == nil || job.Outcome == ferryv1.Drained)
	case s.isWindingDown():
		s.giveBack(rack, s.whyWindingDown())
	case rack.JobAccepted && !s.runsCommands() && s.hasMaintenanceIn(rack, maintenance.Returning):
	case !rack.JobAccepted && rack.Retried && (s.isPastCutoff() || s.now.Before(notes.notBefore)): // it waits, and stays closed
	case s.isPastCutoff() && (!rack.JobAccepted || s.runsCommands() && !live):
		s.postpone(rack)
	case !rack.JobAccepted && !s.mayBeginWork() && !held:
		s.giveBack(rack, "")
	case !rack.JobAccepted && obstacle != nil: // or its drain could join an operator's maintenance
		s.giveBack(rack, obstacle.Reason)
	case !rack.JobAccepted:
		s.submit(rack, rack.Job)
	case cancellerOf(job) != "":
		rack.Setbacks = maxSetbacks
		s.giveBack(rack, cancellerOf(job)+" has cancelled its drain")
	case s.isHeldUpForLong(rack):
		s.setBack(rack, obstacle.Reason)
	case !live && s.isCanaryOnTrial() && !s.followsDonePart(rack):
		notes.lastProgress = s.now
	case !live && notes.blockedFromOutside: // and so would any other rack be
		if !s.mayBeginWork() {
			notes.lastProgress = s.now
		} else if s.now.Sub(notes.lastProgress) > max(allowed, s.Order.ReturnWithin.AsDuration()) {
			s.stop(rack.Name + " is empty, and not safe to power off: " + rack.Reason)
			notes.lastProgress = s.now
		}
		s.do(Action{Kind: Check, Rack: rack.Name, Job: rack.Job})
	case s.now.Sub(notes.lastProgress) > allowed:
		s.setBack(rack, cmp.Or(job.GetHoldup().GetReason(), rack.Reason, "its drain has stopped making progress; see ferry explain "+rack.Job))
	case !live:
		s.do(Action{Kind: Check, Rack: rack.Name, Job: rack.Job})
	default:
		s.pauseWithRollout(rack, job)
	}
}

func cancellerOf(job *ferryv1.Job) string {
	for _, intervention := range job.GetInterventions() {
		if intervention.What == ferryv1.Cancelled {
			return intervention.User
		}
	}
	return ""
}

// pauseWithRollout leaves alone a drain that an operator has paused by itself.
func (s *State) pauseWithRollout(rack *ferryv1.RolloutRack, job *ferryv1.Job) {
	switch paused := s.Stage == ferryv1.RolloutPaused; {
	case paused && !job.Paused:
		rack.JobPaused = true
		s.do(Action{Kind: PauseJob, Rack: rack.Name, Job: rack.Job})
	case !paused && job.Paused && rack.JobPaused:
		s.do(Action{Kind: ResumeJob, Rack: rack.Name, Job: rack.Job})
	case !paused:
		rack.JobPaused = false
	}
}

// NoteAnswer takes in the job with which a Submit was answered.
func (s *State) NoteAnswer(a Action, job *ferryv1.Job, v *View, now time.Time) {
	s.look(v, now)
	rack := s.Rack(a.Rack)
	if rack == nil { // it has been split
		return
	}
	if a.Job == rack.Preparation {
		s.notes[rack.Name].prepared = true // a drain needs no copies, so a refusal costs only time
	}
	if a.Job != rack.Job || rack.Stage != ferryv1.RackDraining {
		return
	}
	switch b := refusalOf(job); {
	case job.Outcome != ferryv1.Refused:
		rack.JobAccepted = true
	case len(s.inProgress()) > 1 && slices.Contains([]string{"room", "spread", "deadline"}, b.Kind):
		if s.crowded = !s.isStriped(); s.isStriped() { // the other racks' parts have their own room
			s.notes[rack.Name].crowdedUntil = now.Add(patience(s.Order, crowdedFor))
		}
		s.giveBack(rack, b.Reason)
	case b.Kind == "deadline" && s.mayHaveMoreTimeLater():
		s.postpone(rack)
	default:
		s.setBack(rack, b.Reason)
	}
}

// NoteCheck takes in all that a Check has found to keep its rack from being powered off, and the
// rack's drain with its moves, which may be nil.
func (s *State) NoteCheck(a Action, blockers []*ferryv1.Blocker, drain *ferryv1.Job, v *View, now time.Time) {
	s.look(v, now)
	rack := s.Rack(a.Rack)
	if rack == nil { // it has been split
		return
	}
	s.notes[rack.Name].checked = s.notes[rack.Name].checked || a.Job == rack.Job
	risk := s.findRiskToControlPlane(rack, s.closedRacks)
	switch {
	case a.Job != rack.Job || rack.Stage != ferryv1.RackDraining:
	case len(blockers) == 0 && risk != nil: // followDrain gives the rack up if that lasts
		rack.Reason = clip(risk.Reason)
	case len(blockers) == 0:
		s.notes[rack.Name].foundSafe = now
		s.enter(rack, ferryv1.RackSafe, "")
		noteRestarts(rack, drain)
		s.stopIfDoneRacksTakeNoVMs(drain)
	default:
		rack.Reason = clip(cmp.Or(blockers[0].Detail, blockers[0].Reason))
		s.notes[rack.Name].blockedFromOutside = blockers[0].Kind == ferryv1.BlockedByRoutes || blockers[0].Kind == ferryv1.BlockedByStranger
	}
}

// noteRestarts records the VMs that a rack's drain, which may be nil, restarts in place of moving them.
func noteRestarts(rack *ferryv1.RolloutRack, drain *ferryv1.Job) {
	rack.Restarts, rack.Restarted = 0, nil
	for _, task := range drain.GetMoves() {
		if task.Restart == "" {
			continue
		}
		if rack.Restarts++; rack.Restarts <= maxRestartsNamed {
			rack.Restarted = append(rack.Restarted, task.Vm)
		}
	}
}

// setBack gives up one try at a rack.
func (s *State) setBack(rack *ferryv1.RolloutRack, reason string) {
	rack.Setbacks++
	s.notes[rack.Name].notBefore = s.now.Add(retryDelay)
	s.giveBack(rack, reason)
}

// giveBack returns to the queue a rack whose command has not been started, or else leaves it out.
func (s *State) giveBack(rack *ferryv1.RolloutRack, reason string) {
	switch _, own := s.holdOn(rack); {
	case rack.Retried, !s.runsCommands() && (own || s.view.isLive(rack.Job)):
		s.fail(rack, reason)
	case rack.Setbacks >= maxSetbacks:
		s.enter(rack, ferryv1.RackLeftOut, reason)
	default:
		s.enter(rack, ferryv1.RackWaiting, reason)
	}
}

// noteUndrained is for a rack that an operator has reopened before any command was started.
func (s *State) noteUndrained(rack *ferryv1.RolloutRack, wasDrained bool) {
	if wasDrained && !s.runsCommands() {
		s.enter(rack, ferryv1.RackReturning, "")
	} else {
		s.enter(rack, ferryv1.RackLeftOut, "an operator reopened it before its maintenance")
	}
}
