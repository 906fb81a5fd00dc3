package health

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Tuning: only speed depends on these numbers. All are guesses, which were tried together
// on scenarios/bad-destinations.yaml (1.2 times its wire bound; journal/schedule.md).
const (
	// The first backoff of a path lasts this long. Finding out that a path is slow
	// costs more than finding out that it fails, so a slow one is retried less often.
	failedPathBackoff = time.Second
	slowPathBackoff   = 10 * time.Second
	maxPathBackoff    = 30 * time.Second

	// A suspect is marked slow once its source sends this many times faster to another host.
	confirmingSpeedup = 3

	// maxSuspects is how many destinations a source gives up for crawling, before the next
	// crawl is blamed on the source. In a model of a rack with four slow destinations, the
	// drain took 760 s at 1, 411 s at 4 and 243 s at 8; with one slow source, 416, 436 and
	// 463 s (journal/noise-rules.md).
	maxSuspects = 8

	// slowHostExpiry is how long a host stays marked slow.
	slowHostExpiry = 10 * time.Second

	// minLinkRate stands in for the rate of a host that has received nothing. To package plan,
	// a rate of zero would mean no limit.
	minLinkRate = fleet.Mbit
)
