package movestream

import "time"

// Tuning: no promise depends on these numbers.
const (
	// A source reports on each move ten times a second. It does so only every stagedReportInterval
	// while the move waits for its first share, and once a second while it is prepared.
	flushInterval          = 100 * time.Millisecond
	stagedReportInterval   = 500 * time.Millisecond
	preparedReportInterval = time.Second

	// Contact counts as lost once a report is Timeout late. It is a guess.
	Timeout = 1500 * time.Millisecond

	// A controller counts Timeout in steps of silenceStep. A period in which the controller itself
	// was frozen or starved of CPU then counts as only one step.
	silenceStep = 250 * time.Millisecond

	// These keep a host within what package boundary allows it.
	maxReports        = 256
	maxReportBytes    = 512 << 10
	messagesPerSecond = 90
	messageBurst      = 50
)
