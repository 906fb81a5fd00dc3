package boundary

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// These are set far above what an honest host says. See journal/boundary.md.
const (
	// maxAnswerBytes holds the addresses of 50,000 hosts, which is the longest honest answer.
	maxAnswerBytes = 1 << 20

	// maxTextBytes leaves room for the end of a hypervisor's log in a reason.
	maxTextBytes = 2048

	// A source reports on its moves ten times a second, and at each change of stage.
	answersPerSecond = 100
	answerBurst      = 100

	// A source reports at most 100 rounds. Thousands of the other two can be added without overflow.
	maxReportItems = 128
	longestMove    = 2 * fleet.Forever
	mostBytesSent  = 4096 * fleet.TiB

	// A caller that is over its quota may have so many calls waiting, each for so long.
	// That is half of the time that an agent allows for a call.
	maxWaitingCalls = 256
	maxWaitForTurn  = time.Second

	// After a peer's first few refusals, one is logged in each interval.
	refusalsLoggedAtOnce = 10
	refusalLogInterval   = 10 * time.Second
)
