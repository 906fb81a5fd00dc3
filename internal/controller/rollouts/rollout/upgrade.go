package rollout

import (
	"strings"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// A record of 0.2.0 has three states only as these reasons. They are that release's stored
// format, and must stay as they are when today's reasons are reworded.
const (
	oldPausedByStore  = "the store has begun again, and may have forgotten part of the rollout" // and perhaps why it is stopped besides
	oldClaimForgotten = "the store may have forgotten that its command was started"
	oldTakenOver      = "it has had its command, but another drain has taken it over"
)

// Upgrade gives a record of 0.2.0 the fields for those states, by which all decisions go.
func Upgrade(record *ferryv1.Rollout) {
	if record.Stage == ferryv1.RolloutPaused && strings.HasPrefix(record.Reason, oldPausedByStore) {
		record.PausedByStore = true
	}
	for _, rack := range record.Racks {
		rack.ClaimForgotten = rack.ClaimForgotten || rack.Reason == oldClaimForgotten
		rack.TakenOver = rack.TakenOver || rack.Reason == oldTakenOver
	}
}
