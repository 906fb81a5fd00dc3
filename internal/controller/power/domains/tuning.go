package domains

import "time"

const (
	// Hosts' reports are searched for changed and held domains every definitionsInterval, and no host is
	// visited again within revisitInterval, by when it has reported anew. Both are guesses.
	definitionsInterval = 250 * time.Millisecond
	revisitInterval     = 2 * time.Second

	// reanswerInterval is how soon a start by hand that has been refused is looked at again. It is a guess.
	reanswerInterval = 500 * time.Millisecond

	// shardsInAWrite keeps a write of the index of 100,000 domains under about 1 MiB.
	shardsInAWrite = 8

	// findUnsavedInterval is how often the leader looks for shut-off domains whose hosts have saved no definition. It is a guess.
	findUnsavedInterval = 5 * time.Second

	// lastSaveTimeout is a guess. A host reads each local base image when it first describes a domain that has it.
	lastSaveTimeout = 2 * time.Minute

	// owedCallTimeout is how long a boot waits for a move hook that is still running. It is a guess.
	owedCallTimeout = 10 * time.Second
)
