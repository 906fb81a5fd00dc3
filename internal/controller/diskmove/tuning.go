package diskmove

import "time"

// All of these are guesses. No write depends on them.
const (
	// callTimeout bounds every call but the copy. One may have to delete a large spare.
	callTimeout = 30 * time.Second

	// So many hosts have so long to say whether they see a disk that is on its host's own drive. Both are guesses.
	sharersAsked   = 8
	sharersTimeout = 10 * time.Second

	// attempts is how often a copy may fail in a row before another host is tried.
	attempts      = 3
	retryInterval = time.Second

	checkInterval = time.Second

	// A census asks censusBatch hosts at once, and each has censusTimeout to list its labels.
	censusBatch   = 256
	censusTimeout = 2 * time.Second

	// censusDirs is how many directories a census names, for hosts that confine their guests to none.
	censusDirs = 256

	// silenceLimit is how long a host may be silent before its copy is stopped. The next attempt must read both drives again.
	silenceLimit = 3 * time.Second
)
