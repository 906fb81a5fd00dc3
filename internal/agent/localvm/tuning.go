package localvm

import "time"

// No promise about safety depends on these numbers.
const (
	// StoreTimeout bounds one call to the store. It outlasts an election, which
	// was measured at 825ms.
	StoreTimeout = 2 * time.Second

	// StoreRetryInterval is the wait before the store is tried again. It is a guess.
	StoreRetryInterval = 100 * time.Millisecond

	// The wait before a claim is tried again doubles up to lastClaimRetry. It is a guess.
	lastClaimRetry = time.Second

	// roomTimeout bounds the wait for other copies to leave and free their memory.
	// Freeing takes about 200ms for each GiB.
	roomTimeout = 10 * time.Second

	// interfaceCheckInterval is how often the agent checks that an External VM's
	// interface still exists. It matches how often the controller polls the agent.
	interfaceCheckInterval = time.Second

	// adoptionWait is how long a new agent waits for its keepers before it serves
	// without those that have not answered. It is a guess; a keeper answers in a millisecond.
	adoptionWait = time.Second

	// An adoption that has failed is tried again after firstAdoptionRetry, and then
	// half as often each time, down to lastAdoptionRetry. Both are guesses.
	firstAdoptionRetry, lastAdoptionRetry = 10 * time.Millisecond, 2 * time.Second

	// profileWait is how long a profile waits for a copy that is busy, as one is whose
	// keeper is stuck. It outlasts a call to the store.
	profileWait = StoreTimeout + time.Second

	// shortPass is a pass so short that the pause may come next: a fifth of the
	// default max_silence.
	shortPass = 10 * time.Millisecond
)
