package attempt

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
)

// A move can fall short of its share in two degrees. If it lags, the schedule lends
// the rest of the share to other moves. If it crawls, another destination is tried.

// Measure compares the latest progress with the move's share. If the move lags,
// Measure returns the rate that it achieves, and otherwise zero.
func (a *Attempt) Measure(share fleet.Rate, now time.Time) (lagRate fleet.Rate) {
	p := a.Progress
	// Only the first pass always has pages to send, so only its rate says anything about the path.
	firstPass := p.Stage < control.Copied && p.Stage != control.Staged && p.Stage != control.Comparing && !p.AtDrive
	// A source sends a whole frame, and then nothing until its share has paid for that.
	betweenFrames := share > 0 && p.Sent > 0 && p.Rate == 0 && now.Sub(a.lastSentAt) < share.Time(largestFrame)
	measurable := firstPass && share > 0 && !betweenFrames && now.Sub(a.shareRaisedAt) > rampUpTime

	crawlsBelow := crawlFraction * share
	lagsBelow := lagFraction * share
	if a.prepared {
		crawlsBelow = preparedCrawlFraction * share
		lagsBelow = preparedCrawlFraction * share
	}
	switch crawls := measurable && !p.AtMemory && p.Rate < crawlsBelow; {
	case crawls && !a.Crawling():
		a.RestartCrawl(now)
	case !crawls && (measurable || p.Stage >= control.Copied || p.Stage == control.Comparing || p.AtDrive || share == 0):
		a.crawlingSince = time.Time{}
	}
	if measurable && p.Rate < lagsBelow {
		return max(p.Rate, 1)
	}
	return 0
}

// BusyFor is the time since the report before the latest, if the move had pages to send throughout
// and its share had taken effect. Otherwise it is zero, and the move's rate says nothing about its path.
func (a *Attempt) BusyFor() time.Duration { return a.busyFor }

// timeBusy is BusyFor, for a report that is yet to be recorded.
func (a *Attempt) timeBusy(p Progress, now time.Time) time.Duration {
	samePass := p.Stage == a.Progress.Stage && p.Round == a.Progress.Round
	hasPages := p.Stage == control.Converging || p.Stage == control.Copying && p.Left > 0 && !p.AtDrive && !p.AtMemory
	if !samePass || !hasPages || a.prepared || now.Sub(a.shareRaisedAt) <= rampUpTime {
		return 0
	}
	return min(now.Sub(a.heardAt), rampUpTime) // a report that is late covers no more than any other
}

// Crawling reports whether the move achieves only a small part of its share.
func (a *Attempt) Crawling() bool { return !a.crawlingSince.IsZero() }

// RestartCrawl counts the move as crawling from now on.
func (a *Attempt) RestartCrawl(now time.Time) {
	a.crawlingSince = now
	a.sentBeforeCrawl = a.Progress.Sent
}

// CrawlTime is for how long the move has crawled.
func (a *Attempt) CrawlTime(now time.Time) time.Duration { return now.Sub(a.crawlingSince) }

// CrawlRate is the move's mean rate since it began to crawl.
func (a *Attempt) CrawlRate(now time.Time) fleet.Rate {
	return (a.Progress.Sent - a.sentBeforeCrawl).Per(now.Sub(a.crawlingSince))
}

// WorthRestarting reports whether the move has crawled for so long that it should
// start again elsewhere. The more it has sent, the longer it is given: as long as
// sending that again would take at pathRate.
func (a *Attempt) WorthRestarting(pathRate fleet.Rate, now time.Time) bool {
	if !a.Crawling() || a.cancelReason != "" {
		return false
	}
	if a.Progress.Stage == control.Staging { // which says nothing about the path
		return now.Sub(a.crawlingSince) >= slowStartTime
	}
	nearlyDone := a.Progress.Left < a.Progress.Sent/nearlyDoneRatio && !a.prepared // which it always is
	return !nearlyDone && now.Sub(a.crawlingSince) >= max(minCrawlTime, pathRate.Time(a.Progress.Sent))
}

// AboveCrawl reports whether the move is too fast to count as crawling on a path
// of that rate, whatever its share.
func (a *Attempt) AboveCrawl(pathRate fleet.Rate) bool {
	return a.Progress.Rate > crawlFraction*pathRate
}
