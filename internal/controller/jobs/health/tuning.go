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

	// minLinkRate stands in for the rate of a host that has received nothing.
	minLinkRate = fleet.Mbit
)

// Probation. These are guesses, which were tried together on scenarios/sick-fleet.yaml (journal/sick-hosts.md).
const (
	// Probation lasts firstProbation after one failure, and doubles with each further one within
	// longMemory. With keptFailures, it lasts 64 minutes at most.
	firstProbation = 30 * time.Second
	longMemory     = 2 * time.Hour
	keptFailures   = 8

	// The record of a host that is switched off is saved every suspensionStep.
	suspensionStep = 5 * time.Second

	// A single late answer or failed move is remembered for shortMemory. For as long, up to
	// maxWatched hosts that have failed once are polled ten times a second.
	shortMemory = time.Minute
	maxWatched  = 16

	// An answer is late after lateAnswer. One lost packet delays it by 200 ms, and two by 600.
	lateAnswer = 500 * time.Millisecond

	// Failures that are less than sameIncident apart count as one. A source notices that it has lost
	// its destination up to failedMoveDelay late.
	sameIncident    = 250 * time.Millisecond
	failedMoveDelay = 3 * time.Second

	// A failure is not the host's own if over half of the fleet fails within atOnce of it. Nor is it if
	// over mostFailingTogether hosts do, in over half of the racks or over mostRacksFailingTogether.
	// Those are half of what one round of polls asks, and about two pods.
	atOnce                   = 1500 * time.Millisecond
	mostFailingTogether      = 50
	mostRacksFailingTogether = 20
)

// Probes. These are guesses too.
const (
	// A destination is slow below slowFraction of its path's rate. No probe has to exceed maxProbeRate,
	// which one connection reaches on a busy core. Below minProbeRate, a probe would cost too much of the path.
	slowFraction = 0.25
	maxProbeRate = 2 * fleet.Gbit
	minProbeRate = 20 * fleet.Mbit

	// A destination that was fast enough is not probed again for probeLifetime.
	probeLifetime = time.Minute

	// A move keeps its place in its queue for promptProbe, while its destination is probed.
	promptProbe = 50 * time.Millisecond

	// If a witness cannot make its probe, or its control is slow, another is asked, up to spareWitnesses times.
	spareWitnesses = 2

	// Moves may crawl for crawlPatience to a host that a witness has found fast.
	crawlPatience = 5 * time.Second

	// A slow host is probed again after firstRetest, and then half as often each time.
	firstRetest   = 10 * time.Second
	longestRetest = 5 * time.Minute
)

// Measured rates. These are guesses too.
const (
	// A link's rate is a mean over about gaugeMemory. It counts once moves have been watched for
	// minGaugedTime, and until gaugeLifetime after the last.
	gaugeMemory   = 3 * time.Second
	minGaugedTime = 750 * time.Millisecond
	gaugeLifetime = 30 * time.Second

	// A link that carries nothing for longestLull is not slow but cut, and may be whole at any moment.
	longestLull = time.Second

	// What a job has measured bears on estimates for rememberedLifetime, so that a monthly patch learns from the last.
	rememberedLifetime = 40 * 24 * time.Hour

	// A link that carries fullRateFraction of its rate counts as whole. Less is rounded to gaugeStep.
	fullRateFraction = 0.8
	gaugeStep        = 0.05
)
