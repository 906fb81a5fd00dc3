package store

import "github.com/tallowmere/ferry/internal/fleet"

// SetHistoryStep is for a member's process, before it runs.
func SetHistoryStep(step fleet.Bytes) { historyStep = step }
