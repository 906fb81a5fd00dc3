package proof

import "time"

// Tuning: no answer depends on these, only how soon it comes.
const (
	// saveVouchedInterval is the least time between two writes of the list of hosts that have
	// vouched, which takes about 50 kB for 4,000 hosts. It is a guess.
	saveVouchedInterval = 2 * time.Second

	// recoveryInterval is how often the leader looks whether every host has reported. It is a guess.
	recoveryInterval = time.Second
)
