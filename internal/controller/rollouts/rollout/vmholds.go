package rollout

import (
	"fmt"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A rack with a held VM waits open, and other racks go first. Its drain could wait for the hold too,
// but would keep the rack closed, and use up the budget meanwhile.

// findHeldVM returns the blocker of the last hold that keeps a rack from beginning, or nil. It reports
// whether that hold ends before the rollout's deadline.
func (s *State) findHeldVM(rack *ferryv1.RolloutRack) (b *ferryv1.Blocker, endsInTime bool) {
	var last *fleet.VMHold
	for _, h := range s.view.hostsOf(rack.Name) {
		if hold := s.view.VMHolds[h.Name]; hold.LastsAt(s.now.Add(-s.view.ClockAhead)) && !last.LastsAt(hold.Until) {
			last = hold
		}
	}
	if last == nil || rack.Stage != ferryv1.RackWaiting && rack.Stage != "" {
		return nil, false
	}
	return &ferryv1.Blocker{Kind: ferryv1.BlockedByHold, Subject: rack.Name, Reason: fmt.Sprintf("%s has VMs under %v", rack.Name, last), Cure: last.Cure()},
		!last.LastsAt(s.Due.AsTime().Add(-s.view.ClockAhead))
}

// awaitsEndOfHold reports whether a rack can still have its turn once its VMs' holds have ended.
func (s *State) awaitsEndOfHold(rack *ferryv1.RolloutRack) bool {
	_, endsInTime := s.findHeldVM(rack)
	return endsInTime
}
