package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// This file decides when a rollout stops by itself, and what an operator's word then does.

// fail keeps a rack closed until an operator deals with it, since nobody knows what state it is in.
func (s *State) fail(rack *ferryv1.RolloutRack, reason string) {
	s.enter(rack, ferryv1.RackFailed, reason)
	s.countFailures(rack, len(rack.Hosts), reason)
}

// countFailures stops the rollout if too many hosts have now failed, in all or in the canary.
func (s *State) countFailures(rack *ferryv1.RolloutRack, hosts int, reason string) {
	s.Failures += int32(hosts)
	switch {
	case len(s.RacksIn(ferryv1.RackDone)) == 0 && 100*hosts > canaryToleratedPercent*len(rack.Hosts):
		s.stopForFailures(fmt.Sprintf("the canary, %s, has failed: %s", rack.Name, reason))
	case s.Failures > s.Order.GetMaxFailures():
		s.stopForFailures(fmt.Sprintf("%d hosts have failed, and --max-failures is %d; the last were in %s", s.Failures, s.Order.GetMaxFailures(), rack.Name))
	}
}

// stop stops the rollout until an operator resumes it. That outranks a stop for failures, which could be lifted.
func (s *State) stop(reason string) {
	s.liftStopForFailures()
	s.enterStop(reason)
}

// stopForFailures stops the rollout until an operator resumes it, or its failed racks turn out to be sound.
func (s *State) stopForFailures(reason string) {
	if s.enterStop(reason) {
		s.StoppedByFailures = true
	}
}

// enterStop reports whether the rollout was yet to stop. It leaves a paused rollout paused, since its
// drains would go on otherwise. The stop then comes when the pause ends.
func (s *State) enterStop(reason string) bool {
	switch {
	case s.mayBeginWork():
		s.Stage, s.Reason = ferryv1.RolloutStopped, reason
	case s.Stage == ferryv1.RolloutPaused && s.StopReason == "":
		s.StopReason = reason
		s.pause(s.Reason)
	default:
		return false
	}
	return true
}

// liftStopForFailures takes back what stopForFailures did, and reports whether there was such a stop.
func (s *State) liftStopForFailures() bool {
	switch {
	case !s.StoppedByFailures || s.isWindingDown():
		return false
	case s.Stage == ferryv1.RolloutPaused:
		s.Reason, s.StopReason = strings.TrimSuffix(s.Reason, besides+s.StopReason), ""
	default:
		s.Stage, s.Reason = ferryv1.Running, ""
	}
	s.StoppedByFailures = false
	return true
}

// acquit takes back the failure of a rack whose command had only been given up for lost. The rollout
// goes on, unless the failures that are left would stop it too.
func (s *State) acquit(rack *ferryv1.RolloutRack) {
	s.Failures = max(s.Failures-int32(len(rack.Hosts)), 0)
	if !s.liftStopForFailures() {
		return
	}
	if s.Failures > s.Order.GetMaxFailures() {
		s.stopForFailures(fmt.Sprintf("%d hosts have failed, and --max-failures is %d", s.Failures, s.Order.GetMaxFailures()))
	} else if s.Failures > 0 && len(s.RacksIn(ferryv1.RackDone)) == 0 {
		s.stopForFailures(fmt.Sprintf("%d hosts have failed before any rack was done", s.Failures))
	}
	s.stopIfBudgetIsSpent()
}

// besides comes between the reasons for a pause and for the stop that is to follow it.
const besides = "; besides, "

func (s *State) pause(reason string) {
	if s.Stage == ferryv1.RolloutStopped {
		s.StopReason = s.Reason
	}
	if s.Stage, s.Reason = ferryv1.RolloutPaused, reason; s.StopReason != "" {
		s.Reason += besides + s.StopReason
	}
}

func (s *State) endPause() {
	reason := s.StopReason
	s.Stage, s.Reason, s.StopReason, s.PausedByStore = ferryv1.Running, "", "", false
	isStopped := reason != "" && s.enterStop(reason)
	s.StoppedByFailures = s.StoppedByFailures && isStopped
}

func (s *State) stopIfBudgetIsSpent() {
	failed, waiting := s.RacksIn(ferryv1.RackFailed), s.RacksIn(ferryv1.RackWaiting)
	if len(failed) == 0 || len(waiting) == 0 {
		return
	}
	budget := s.budgetBeside(failed)
	mayBegin := func(rack *ferryv1.RolloutRack) bool {
		return budget.allows(rack) && (!s.holdsControlPlane(rack) || !slices.ContainsFunc(failed, s.holdsControlPlane))
	}
	if queue := s.queue(); budget.unused() == 0 || len(s.inProgress()) == 0 && len(queue) > 0 && !slices.ContainsFunc(queue, mayBegin) {
		s.stopForFailures(fmt.Sprintf("no more racks may be closed beside %s, which has failed: %s", failed[0].Name, failed[0].Reason))
	}
}

// stopIfDoneRacksTakeNoVMs is the canary's last test, which the next drains make. The maintenance may
// have left hosts unable to run VMs, and no other rack must get it then.
func (s *State) stopIfDoneRacksTakeNoVMs(drain *ferryv1.Job) {
	preferred := drain.GetOrder().GetPrefer()
	if s.Proven || len(preferred) == 0 || len(drain.Moves) == 0 {
		return
	}
	var failure string
	for _, task := range drain.Moves {
		isToDoneRack := func(host string) bool {
			h := s.view.host(host)
			return h != nil && slices.ContainsFunc(preferred, h.Named)
		}
		s.Proven = s.Proven || task.State == ferryv1.Committed && isToDoneRack(task.To)
		for _, attempt := range task.Attempts {
			if isToDoneRack(attempt.To) {
				failure = attempt.Reason
			}
		}
	}
	drained := slices.DeleteFunc(s.RacksIn(ferryv1.RackDone), func(rack *ferryv1.RolloutRack) bool { return rack.Moves == 0 })
	if used, _ := s.view.memoryOf(s.RacksIn(ferryv1.RackDone)...); !s.Proven && used == 0 && (failure != "" || len(drained) >= mostUnusedRacks) {
		s.stop(clip("no VM could move to the racks that are done: " + cmp.Or(failure, "see ferry explain "+drain.Order.Id)))
		s.Proven = true // an operator who resumes has accepted that
	}
}

// stopIfDoneHostsDie is for a patch that kills hosts only once they have VMs.
func (s *State) stopIfDoneHostsDie() {
	dead, all := s.countDoneHosts()
	if more := dead - s.KnownDeaths; more > 0 && s.Failures+more > s.Order.GetMaxFailures() || more > 1 && 2*more > all {
		s.stop(fmt.Sprintf("%d of the %d hosts that were done have stopped answering", dead, all))
	}
}

// countDoneHosts leaves out the hosts that are closed, as are those that were dead before their maintenance.
// One that has been declared down since then still counts.
func (s *State) countDoneHosts() (dead, all int32) {
	for _, rack := range s.RacksIn(ferryv1.RackDone) {
		for _, h := range s.view.hostsOf(rack.Name) {
			if h.Cordoned {
				continue
			}
			if all++; h.SilentFor >= 2*deadAfter {
				dead++
			}
		}
	}
	return dead, all
}

func (s *State) stopIfMemoryIsDamaged() {
	for _, vm := range s.view.Damaged {
		if !slices.Contains(s.Damaged, vm) {
			s.stop(vm + ` has failed its memory check; see "The memory check failed" in the runbook`)
		}
	}
}

// awaitOperator takes the undrain of a failed rack for the end of its maintenance, if its hosts bear that out.
func (s *State) awaitOperator(rack *ferryv1.RolloutRack) {
	switch held, _ := s.holdOn(rack); {
	case held || s.view.isLive(rack.Job):
	case s.showsMaintenance(rack):
		rack.Claim = "" // the operator has answered for its command
		s.enter(rack, ferryv1.RackReturning, "")
	default:
		s.enter(rack, ferryv1.RackLeftOut, rack.Reason)
	}
}

// Steer carries out one of the actions of SteerRollout.
func (s *State) Steer(action, user string, v *View, now time.Time) {
	s.look(v, now)
	if action == ferryv1.SteerAcknowledge {
		s.Acknowledged = s.Over()
		return
	}
	if s.Over() || s.Stage == ferryv1.RolloutCancelling {
		return
	}
	s.PausedByStore = false // the operator's word replaces that pause
	switch action {
	case ferryv1.SteerPause:
		s.pause(user + " has paused it")
	case ferryv1.SteerCancel:
		s.Stage, s.Reason = ferryv1.RolloutCancelling, user+" has cancelled it"
	default:
		s.resume(action == ferryv1.SteerRetry)
	}
}

// resume forgives the failures that have stopped the rollout. It deals only with the failed racks that the
// operator can have seen, and not with those that a restore now puts in doubt.
func (s *State) resume(retry bool) {
	for _, rack := range s.RacksIn(ferryv1.RackFailed) {
		if retry {
			if !s.commandMayAct(rack) { // which the hosts will no longer show, once they have been noted again
				forgetCommands(rack)
			}
			rack.Retried, rack.Doubted, s.StopReason = true, false, ""
			s.beginDrain(rack)
		} else if s.Stage == ferryv1.RolloutStopped {
			s.leaveClosed(rack)
		}
	}
	if s.Stage == ferryv1.RolloutStopped || retry {
		s.Failures, s.Damaged = 0, s.view.Damaged
		s.KnownDeaths, _ = s.countDoneHosts()
	}
	s.endPause()
	if s.Incarnation != s.view.Incarnation {
		s.catchUpWithFleet()
	}
}

// leaveClosed hands a failed rack over to the operator.
func (s *State) leaveClosed(rack *ferryv1.RolloutRack) {
	rack.Job = ""
	s.enter(rack, ferryv1.RackLeftOut, rack.Reason)
}
