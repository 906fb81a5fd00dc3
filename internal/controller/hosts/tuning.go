package hosts

import "time"

const (
	// retractDownInterval is how often the hosts that are declared down are compared with
	// what their agents last said. It is as often as any agent is asked.
	retractDownInterval = time.Second

	// liftClosuresInterval is how often the hosts are searched for a fence's cordon that has had its time. It is a guess.
	liftClosuresInterval = 5 * time.Second

	// maxRackBytes is the longest name of a third party's rack. The store allows other hosts as much.
	maxRackBytes = 64

	// deadHostAfter is how long a host is silent before an event says so. It is a guess that outlasts a restart of its agent.
	deadHostAfter = 5 * time.Second
)

// lostAfter is how long a VM must stay lost before that is an event. A guest that has shut down
// seems lost until its host has told the ledger. It is a guess.
const lostAfter = 2 * time.Second
