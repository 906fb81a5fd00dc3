package preflight

import "time"

// These are guesses. No write depends on them.
const (
	// CallTimeout bounds every call about local disks but their copy. One may have to delete a large spare.
	CallTimeout = 30 * time.Second

	// So many hosts have so long to say whether they see a disk that is on its host's own drive.
	sharersAsked   = 8
	sharersTimeout = 10 * time.Second
)
