package rollout

import (
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file lets the controller fence the dead hosts that hold a rollout up: see package autofence.

// HostsAwaited names the hosts that the rollout has yet to empty, if it is at work now. It leaves out a rack
// that may have had its command, and an empty host in an operator's maintenance: somebody may be at work there.
func (s *State) HostsAwaited(v *View, now time.Time) (hosts []string) {
	if s.look(v, now); !s.mayBeginWork() || s.isPastCutoff() {
		return nil
	}
	for _, rack := range s.RacksIn(ferryv1.RackWaiting, ferryv1.RackDraining) {
		for _, h := range v.hostsOf(rack.Name) {
			isAnothers := rack.Stage == ferryv1.RackWaiting && slices.ContainsFunc(h.Holds, func(hold fleet.Hold) bool { return !hold.IsCordon() })
			if !rack.Retried && !rack.Doubted && (!isAnothers || h.VMs > 0) {
				hosts = append(hosts, h.Name)
			}
		}
	}
	return hosts
}

// awaitsFence reports whether a rack has a dead host that may yet be fenced, and so should not be given up.
func (s *State) awaitsFence(rack *ferryv1.RolloutRack) bool {
	return !rack.Retried && !rack.Doubted && slices.ContainsFunc(s.view.hostsOf(rack.Name), func(h *Host) bool { return h.MayBeFenced })
}
