package diskmove

import "time"

// All of these are guesses. No write depends on them.
const (
	// attempts is how often a copy may fail in a row before another host is tried.
	attempts      = 3
	retryInterval = time.Second

	checkInterval = time.Second

	// silenceLimit is how long a host may be silent before its copy is stopped. The next attempt must read both drives again.
	silenceLimit = 3 * time.Second
)
