package keeper

import (
	"time"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

// Only speed depends on these numbers.
const (
	// stallLength is short enough to hide among a client's round trips. With it, VMs
	// that were asked to lose 0.7 of their writes lost 0.68 to 0.69 (journal/gate.md).
	stallLength = time.Millisecond

	// maxShare leaves a throttled guest 50 µs between stalls, to answer its clients
	// in. That is a guess.
	maxShare = 0.95

	// resumeRetryInterval is how often a hypervisor that has not resumed is told
	// again. It is a guess.
	resumeRetryInterval = 100 * time.Millisecond

	// replyTimeout bounds the calls whose outcome need not be known. It outlasts a
	// keeper that waits twice for its hypervisor, as it does in a pause that fails.
	replyTimeout = 2*hypervisor.AnswerTimeout + time.Second

	// exitTimeout is how long a keeper that has hung up may take to end. It is a guess.
	exitTimeout = 2 * time.Second
)
