package rollout

import (
	"strings"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// A record of an earlier release has some states only as these reasons. They are its stored
// format, and must stay as they are when today's reasons are reworded.
const (
	oldPausedByStore  = "the store has begun again, and may have forgotten part of the rollout" // and perhaps why it is stopped besides
	oldClaimForgotten = "the store may have forgotten that its command was started"
	oldTakenOver      = "it has had its command, but another drain has taken it over"
	oldLapsed         = "the terminal that ran its command is gone, and the command may still be running"
	oldOverdue        = "its command is still running, long after the deadline"
	oldCancelled      = "the rollout was cancelled before its hosts were back"
)

// Upgrade gives such a record the fields for those states, by which all decisions go.
func Upgrade(record *ferryv1.Rollout) {
	if record.Stage == ferryv1.RolloutPaused && strings.HasPrefix(record.Reason, oldPausedByStore) {
		record.PausedByStore = true
	}
	for _, rack := range record.Racks {
		rack.ClaimForgotten = rack.ClaimForgotten || rack.Reason == oldClaimForgotten
		rack.TakenOver = rack.TakenOver || rack.Reason == oldTakenOver
		rack.MayReboot = rack.MayReboot || rack.ClaimForgotten || rack.Reason == oldCancelled && rack.Claim != "" && record.Reboots
		isOpen := rack.Stage == ferryv1.RackRunning || rack.Reason == oldLapsed || rack.Reason == oldOverdue
		if isOpen && rack.Claim != "" && len(rack.OpenClaims) == 0 {
			rack.OpenClaims = []string{rack.Claim}
		}
	}
}
