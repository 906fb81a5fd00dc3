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

// beginRacks begins at most one drain or preparation.
func (s *State) beginRacks() {
	if s.view.someHostIsUnasked() {
		return
	}
	s.noteObstacles()
	queue := s.queue()
	if len(queue)+len(s.inProgress()) == 0 {
		s.leaveOutHeldUpRacks()
	}
	if i := slices.IndexFunc(queue, s.isDue); i >= 0 && s.hasRoomFor(queue[i]) {
		s.beginDrain(queue[i])
		return
	}
	s.copyAhead(queue)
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
		if s.now.Sub(s.notes[rack.Name].heldUpSince) >= patience(s.Order, deadAfter) {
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
			return blocker("start its agent; or if it is powered off, ferry host down "+h.Name+" --fenced", "%s does not answer, and may run VMs", h.Name)
		case h.Unmanaged != "" && !h.Silent:
			return blocker("ferry vm adopt "+h.Unmanaged+" --at "+h.Name, "libvirt runs the domain %s on %s, and Ferry does not manage it", h.Unmanaged, h.Name)
		}
	}
	for _, m := range s.view.Maintenances {
		overlaps := slices.ContainsFunc(hosts, func(h *Host) bool { return h.Name == m.Place && !h.Silent || h.Rack == m.Place })
		if overlaps && !s.owns(rack, m) && (m.Held || m.Opens != nil) {
			return blocker("once nothing is at work there, ferry undrain "+m.Place+"; or cancel its schedule", "%s has the maintenance %s of %s", m.Place, m.Name, m.Owner)
		}
	}
	return s.findRiskToControlPlane(rack, s.closedRacks) // isDue waits for those
}

// queue returns the waiting racks that could begin, in order. One whose drain has failed goes last.
func (s *State) queue() []*ferryv1.RolloutRack {
	queue := slices.DeleteFunc(s.RacksIn(ferryv1.RackWaiting), func(rack *ferryv1.RolloutRack) bool { return !s.notes[rack.Name].heldUpSince.IsZero() })
	slices.SortStableFunc(queue, func(a, b *ferryv1.RolloutRack) int { return cmp.Compare(a.Setbacks, b.Setbacks) })
	return queue
}

// closedRacks returns the racks that count against the budget.
func (s *State) closedRacks() []*ferryv1.RolloutRack {
	notYetReopened := slices.DeleteFunc(s.RacksIn(ferryv1.RackWaiting, ferryv1.RackLeftOut), func(rack *ferryv1.RolloutRack) bool { return !s.mustReopen(rack) })
	return slices.Concat(s.inProgress(), s.RacksIn(ferryv1.RackFailed), notYetReopened)
}

// budget is how many racks may be closed. The first rack is a canary, and goes alone.
func (s *State) budget() int {
	if len(s.RacksIn(ferryv1.RackDone)) == 0 {
		return 1
	}
	return int(s.Order.AtOnce)
}

func (s *State) isDue(rack *ferryv1.RolloutRack) bool {
	return !s.now.Before(s.notes[rack.Name].notBefore) && !s.mustReopen(rack) && !s.view.isLive(rack.Job) &&
		!(s.holdsControlPlane(rack) && slices.ContainsFunc(s.closedRacks(), s.holdsControlPlane))
}

// hasRoomFor reports whether the budget and the fleet allow one more drain. A rack joins others only
// if its VMs need not go to the rack that is next, since those others will soon give room.
func (s *State) hasRoomFor(rack *ferryv1.RolloutRack) bool {
	unplanned := slices.DeleteFunc(s.RacksIn(ferryv1.RackDraining), (*ferryv1.RolloutRack).GetJobAccepted)
	if len(s.closedRacks()) >= s.budget() || len(unplanned) >= admissionsAtOnce || s.view.Submitting[rack.Preparation] {
		return false
	}
	_, fits := s.racksToAvoid(rack)
	return len(s.inProgress()) == 0 || fits && !s.crowded
}

// racksToAvoid names the racks that are next after this one, as far as the other racks have the memory
// for its VMs. It reports whether they have it without the very next.
func (s *State) racksToAvoid(rack *ferryv1.RolloutRack) (avoid []string, fits bool) {
	isThis := func(other *ferryv1.RolloutRack) bool { return other == rack }
	next := slices.DeleteFunc(s.queue(), isThis)
	leaving, closing := s.view.memoryOf(append(slices.DeleteFunc(s.RacksIn(ferryv1.RackDraining), isThis), rack)...)
	spare := s.view.freeMemory() - leaving - closing

	// Racks outside the rollout are better than any that is waiting. Otherwise the later racks take the VMs.
	if _, inside := s.view.memoryOf(s.Racks...); s.view.freeMemory()-inside < leaving {
		unused := max(s.budget()-len(s.closedRacks()), 0)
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
	s.notes[rack.Name].blockedFromOutside = false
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
