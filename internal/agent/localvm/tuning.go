package localvm

import "time"

// No promise about safety depends on these numbers.
const (
	// StoreTimeout bounds one call to the store. It outlasts an election, which
	// was measured at 825ms.
	StoreTimeout = 2 * time.Second

	// StoreRetryInterval is the wait before the store is tried again. It is a guess.
	StoreRetryInterval = 100 * time.Millisecond

	// roomTimeout bounds the wait for other copies to leave and free their memory.
	// Freeing takes about 200ms for each GiB.
	roomTimeout = 10 * time.Second

	// interfaceCheckInterval is how often the agent checks that an External VM's
	// interface still exists. It matches how often the controller polls the agent.
	interfaceCheckInterval = time.Second

	// shortPass is a pass so short that the pause may come next: a fifth of the
	// default max_silence.
	shortPass = 10 * time.Millisecond
)
