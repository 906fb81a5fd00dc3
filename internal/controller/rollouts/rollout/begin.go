package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// This file decides which rack is next, when it begins, and where its VMs go.

// beginRacks begins at most one rack's drain or preparation, or the drains of several parts.
func (s *State) beginRacks() {
	if s.view.someHostIsUnasked() || s.isPastCutoff() {
		return
	}
	s.splitParts()
	s.noteObstacles()
	queue := s.queue()
	if len(queue)+len(s.inProgress()) == 0 {
		s.leaveOutHeldUpRacks()
	}
	budget := s.budgetBeside(s.closedRacks())
	for _, rack := range queue {
		if !budget.allows(rack) || !s.isDue(rack) {
			continue
		}
		if !s.hasRoomFor(rack) {
			break
		}
		if s.beginDrain(rack); !s.isStriped() {
			return
		}
		budget.spend(rack)
	}
	if !s.isStriped() { // the room for a part's VMs is in the part that is rebooting
		s.copyAhead(queue)
	}
}

// noteObstacles gives each waiting rack that cannot begin its reason.
func (s *State) noteObstacles() {
	for _, rack := range s.RacksIn(ferryv1.RackWaiting) {
		switch b, notes := s.findObstacle(rack), s.notes[rack.Name]; {
		case b != nil:
			rack.Reason, notes.heldUpSince = clip(b.Reason), cmp.Or(notes.heldUpSince, s.now)
		case !notes.heldUpSince.IsZero():
			rack.Reason, notes.heldUpSince = "", time.Time{}
		}
	}
}

// leaveOutHeldUpRacks is for when nothing else is left to do. Until then, a rack may still recover.
func (s *State) leaveOutHeldUpRacks() {
	for _, rack := range s.RacksIn(ferryv1.RackWaiting) {
		if s.now.Sub(s.notes[rack.Name].heldUpSince) >= patience(s.Order, deadAfter) && !s.awaitsFence(rack) && !s.awaitsEndOfHold(rack) {
			s.enter(rack, ferryv1.RackLeftOut, rack.Reason)
		}
	}
}

// findObstacle says why a rack could not become safe even if its VMs left, or is not the rollout's to
// reopen. It returns nil if there is no such reason.
func (s *State) findObstacle(rack *ferryv1.RolloutRack) *ferryv1.Blocker {
	blocker := func(cure, format string, args ...any) *ferryv1.Blocker {
		return &ferryv1.Blocker{Kind: ferryv1.BlockedByHost, Subject: rack.Name, Reason: fmt.Sprintf(format, args...), Cure: cure}
	}
	hosts := s.view.hostsOf(rack.Name)
	if !slices.ContainsFunc(hosts, func(h *Host) bool { return !h.Silent }) {
		return blocker("power the hosts on, or repair their links", "no host of %s answers", rack.Name)
	}
	for _, h := range hosts {
		switch {
		case h.Silent && !h.Down && !h.KnownEmpty:
			return blocker("start its agent", "%s does not answer, and may run VMs; if it is powered off: ferry host evacuate %[1]s --fenced", h.Name)
		case h.Unmanaged != "" && !h.Silent:
			return blocker("ferry vm adopt "+h.Unmanaged+" --at "+h.Name, "libvirt runs the domain %s on %s, and Ferry does not manage it", h.Unmanaged, h.Name)
		}
	}
	for _, m := range s.view.maintenancesOver(hosts) {
		if !s.owns(rack, m) && (m.Held || s.opensTooSoon(m, rack)) {
			return blocker("once nothing is at work there, ferry undrain "+m.Place+"; or cancel its schedule", "%s has the maintenance %s of %s", m.Place, m.Name, m.Owner)
		}
	}
	held, _ := s.findHeldVM(rack)
	return cmp.Or(s.findRiskToControlPlane(rack, s.closedRacks), held) // isDue waits for those racks
}

// opensTooSoon reports whether a maintenance has a window that could open before the rack is back.
func (s *State) opensTooSoon(m *ferryv1.Maintenance, rack *ferryv1.RolloutRack) bool {
	needed := s.Order.ReturnWithin.AsDuration()
	if rack.Stage != ferryv1.RackDraining && rack.Stage != ferryv1.RackSafe {
		needed += 2*rack.Estimate.AsDuration() + scheduleMargin
	}
	return m.Opens != nil && m.Opens.AsTime().Add(s.view.ClockAhead).Before(s.now.Add(needed))
}

// queue returns the waiting racks that could begin, in order. One whose drain has failed goes last.
func (s *State) queue() []*ferryv1.RolloutRack {
	queue := slices.DeleteFunc(s.RacksIn(ferryv1.RackWaiting), func(rack *ferryv1.RolloutRack) bool { return !s.notes[rack.Name].heldUpSince.IsZero() })
	slices.SortStableFunc(queue, func(a, b *ferryv1.RolloutRack) int { return cmp.Compare(a.Setbacks, b.Setbacks) })
	return queue
}

func (s *State) isDue(rack *ferryv1.RolloutRack) bool {
	notes := s.notes[rack.Name]
	return !s.now.Before(notes.notBefore) && (!s.now.Before(notes.crowdedUntil) || len(s.inProgress()) == 0) &&
		s.fitsInWindow(rack) && !s.mustReopen(rack) && !s.view.isLive(rack.Job) &&
		!(s.holdsControlPlane(rack) && slices.ContainsFunc(s.closedRacks(), s.holdsControlPlane))
}

// hasRoomFor reports whether the fleet allows one more drain. A rack joins others only
// if its VMs need not go to the rack that is next, since those others will soon give room.
func (s *State) hasRoomFor(rack *ferryv1.RolloutRack) bool {
	unplanned := slices.DeleteFunc(s.RacksIn(ferryv1.RackDraining), (*ferryv1.RolloutRack).GetJobAccepted)
	mostUnplanned := admissionsAtOnce
	if s.isStriped() {
		if mostUnplanned = partsAdmittedAtOnce; s.movesPerSecond() > mostMovesPerSecond {
			return false
		}
	}
	if len(unplanned) >= mostUnplanned || s.view.Submitting[rack.Preparation] {
		return false
	}
	_, fits := s.racksToAvoid(rack)
	return len(s.inProgress()) == 0 || fits && !s.crowded
}

// racksToAvoid names the racks that are next after this one, as far as the other racks have the memory
// for its VMs. It reports whether they have it without the very next.
func (s *State) racksToAvoid(rack *ferryv1.RolloutRack) (avoid []string, fits bool) {
	isThis := func(other *ferryv1.RolloutRack) bool { return other == rack }
	leaving, closing := s.view.memoryOf(append(slices.DeleteFunc(s.RacksIn(ferryv1.RackDraining), isThis), rack)...)
	spare := s.view.freeMemory() - leaving - closing
	if s.isStriped() { // a VM that goes to a waiting part moves twice, whichever that is
		return nil, spare >= 0
	}
	next := slices.DeleteFunc(s.queue(), isThis)

	// Racks outside the rollout are better than any that is waiting. Otherwise the later racks take the VMs.
	if _, inside := s.view.memoryOf(s.Racks...); s.view.freeMemory()-inside < leaving {
		unused := s.budgetBeside(s.closedRacks()).unused()
		next = next[:min(len(next), unused+int(s.Order.AtOnce))]
	}
	for i, other := range next {
		_, free := s.view.memoryOf(other)
		if i > 0 && free > spare {
			break
		}
		avoid, spare = append(avoid, other.Name), spare-free
	}
	return avoid, spare >= 0
}

func (s *State) beginDrain(rack *ferryv1.RolloutRack) {
	s.enter(rack, ferryv1.RackDraining, "")
	if !rack.Doubted {
		s.noteHosts(rack)
	}
	rack.Began, rack.EarlierMoves = timestamppb.New(s.now), rack.Moves
	rack.Job, rack.JobAccepted, rack.JobPaused, rack.Claim = s.nextJobID(rack), false, false, ""
	s.notes[rack.Name].lastProgress, s.notes[rack.Name].heldUpSince = s.now, time.Time{}
	s.notes[rack.Name].checked, s.notes[rack.Name].blockedFromOutside = false, false
}

// copyAhead prepares one waiting rack for each that has been drained and is not yet back, since the links
// are idle meanwhile. It does so only for a long drain, and only if the racks that are done can hold the copies.
func (s *State) copyAhead(queue []*ferryv1.RolloutRack) {
	draining := s.RacksIn(ferryv1.RackDraining)
	leaving, _ := s.view.memoryOf(draining...)
	_, spare := s.view.memoryOf(s.RacksIn(ferryv1.RackDone)...)
	for _, rack := range queue[:min(len(queue), len(s.inProgress())-len(draining))] {
		used, _ := s.view.memoryOf(rack)
		if leaving += used; leaving+used/aheadSlack > spare || rack.Estimate.AsDuration() < worthCopyingAhead {
			return
		}
		if s.notes[rack.Name].prepared || s.view.Jobs[rack.Preparation] != nil && !s.view.Submitting[rack.Preparation] {
			continue
		}
		if rack.Preparation == "" {
			rack.Preparation = s.nextJobID(rack)
		}
		s.submit(rack, rack.Preparation)
		return
	}
}
