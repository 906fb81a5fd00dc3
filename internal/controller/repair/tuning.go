package repair

import "time"

// Tuning: no answer depends on these, only how soon it comes.
const (
	// mendingCheckInterval is how often the leader looks for a sign that an audit is needed.
	mendingCheckInterval = 500 * time.Millisecond

	// While audits leave something to do, the rest between them doubles up to lastMendingRest.
	firstMendingRest = 250 * time.Millisecond
	lastMendingRest  = 30 * time.Second

	// confirmRoutesTimeout bounds a boot's wait for its route. It allows for three audits that each
	// wait out a frozen reflector.
	confirmRoutesTimeout = 35 * time.Second

	// maxBuriedOnOneWord is how many tombstones a leader writes by itself for routes that only one
	// endpoint has reported.
	maxBuriedOnOneWord = 4096
)
