package settings

import "time"

// Tuning: no answer depends on these, only how soon it comes.
const (
	// virtualIPsTimeout is how long `ferry vm virtual-ip` waits for hosts to obey. It is a guess.
	virtualIPsTimeout = 10 * time.Second

	// announcePolicyTimeout is how long `ferry vm policy` waits for hosts to read the
	// change. Each needs one call to the store.
	announcePolicyTimeout = 2 * time.Second
)

// tellAgainInterval is how often a host is tried that has missed a change of virtual IPs. It is a guess.
const tellAgainInterval = time.Second
