package jobs

import "time"

// Tuning: no promise depends on these numbers. They are guesses, except where they
// follow from what the agents do.
const (
	// tick is how often the runner's loop turns when nothing wakes it, how often watchers
	// hear of a job, and how soon a failed call is tried again.
	tick = 100 * time.Millisecond

	// agentCallTimeout bounds a call for profiles, which an agent measures in a quarter of
	// a second, and a call that asks whether a host can run a guest.
	agentCallTimeout = 3 * time.Second

	// A running job asks a host for profilesAtOnce in each call. A host that is short of CPU could not
	// measure 80 within agentCallTimeout, however often it was asked. The number is a guess.
	profilesAtOnce = 12

	// dryRunCallTimeout takes its place when a dry run has hosts check domains. One domain has taken
	// 3.1 s on an overloaded host; the rest is a guess.
	dryRunCallTimeout = 15 * time.Second

	// A host is asked for the needs of needsAtOnce VMs in each call. Each may take 68 KiB of an answer, which may have 1 MiB.
	needsAtOnce = 12

	// probeTimeout bounds a probe of a path, for which an agent connects and then sends for up to 400 ms.
	probeTimeout = time.Second

	// paceTimeout bounds a call for the reflectors' pace, which they measure within 300 ms.
	paceTimeout = 500 * time.Millisecond

	// A job has no use for a higher pace than one that hands all its VMs over in quickHandovers.
	// The reflectors get probeTimePerMove, up to maxProbeTime, to show such a pace.
	quickHandovers   = 5 * time.Second
	probeTimePerMove = 5 * time.Millisecond
	maxProbeTime     = 1500 * time.Millisecond

	// profileLifetime is how long a profile is good enough to admit a move. No move is
	// refused on a cached profile.
	profileLifetime = 10 * time.Second

	// A VM that is being copied ahead is profiled every preparedProfileInterval, and its drain
	// is admitted on that. Admitting 120 VMs on new profiles took about 0.7 s.
	preparedProfileInterval = time.Minute
	preparedProfileLifetime = preparedProfileInterval * 3 / 2

	// A schedule may be watched for weeks, and measuring a VM slows it a little.
	watchedProfileLifetime = 10 * time.Minute

	// hostClaimsTimeout is how long a new leader waits for the hosts to say which VMs they
	// run, after the store has been restored or wiped.
	hostClaimsTimeout = 3 * time.Second

	// missedReportTimeout is how long a new leader waits for sources to repeat their last reports.
	missedReportTimeout = 500 * time.Millisecond

	// longestRestForCheck bounds the wait between two requests for the result of a memory check.
	longestRestForCheck = 10 * time.Second

	// unprepareTimeout is how long a change to a VM waits for its prepared copy to be freed. It
	// leaves time for one call to the source to fail, and for the store to elect a leader.
	unprepareTimeout = 5 * time.Second

	// maxDocumentsPerWrite is the ledger's limit. Only an order that names more places than this is
	// recorded in several writes.
	maxDocumentsPerWrite = 500

	// Records that are waiting share a write, up to about recordsPerBatch of them. That is some 100 kB.
	recordsPerBatch = 200

	// restPerWork is how many times as long as a routine task took it then rests, at least.
	restPerWork = 4

	// A forecast takes about 60 µs of a core for each move.
	forecastRestPerMove = 500 * time.Microsecond

	repeatInstructionsInterval = time.Second            // to each source
	repeatToPreparedInterval   = 5 * time.Second        // about a move that may not finish
	surveyInterval             = 500 * time.Millisecond // while a drain's hosts are unaccounted for
	watchInterval              = 2 * time.Second        // of each schedule's dry run
	reopenInterval             = 500 * time.Millisecond // of a schedule that is refused inside its window
	forecastInterval           = time.Second            // of each job's end
	damageInterval             = time.Second            // of the search for VMs that lack a write
	saveHealthInterval         = 500 * time.Millisecond // of the hosts' records that have changed
	pruneInterval              = 10 * time.Second       // of the history
)

// clockPatience is how long running jobs wait for more hosts, if the first that answer a new leader
// do not agree on the time. It is a guess at how far apart hosts come back when a link does.
const clockPatience = 2 * time.Second

// renewPlanInterval is how often a job that starts moves has its destinations written ahead. It is a guess.
const renewPlanInterval = time.Second
