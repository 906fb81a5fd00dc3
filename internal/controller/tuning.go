package controller

import (
	"time"

	"github.com/tallowmere/ferry/internal/boundary"
)

// apiQuota bounds each operator and viewer. It is a guess, and allows a watch on each VM of a rack.
var apiQuota = boundary.Quota{AtOnce: 2048, PerSecond: 1000, Burst: 5000}

// viewerQuota bounds a viewer's calls that may list or plan for the whole fleet. It is a guess at what a few web pages ask.
var viewerQuota = boundary.Quota{AtOnce: 32, PerSecond: 1000, Burst: 5000}

const (
	// maxRequestBytes holds the creation of tens of thousands of VMs in one call.
	maxRequestBytes = 16 << 20

	// maxViewerRequestBytes holds the longest names of 8,000 hosts.
	maxViewerRequestBytes = 512 << 10

	// maxListLength is more than the VMs of the largest fleet that has been tried.
	maxListLength = 1 << 17
)

const (
	// yieldAfterSilence is how long a host must have been known not to answer, before the
	// leader asks whether a standby can reach it. It is a guess at how long an agent
	// takes to restart.
	yieldAfterSilence = time.Second

	// Before it yields, a leader opens connectTries connections at once to the silent hosts. If half
	// of all packets are lost each way, all of them fail one time in 10,000. connectTimeout is a guess.
	connectTries   = 32
	connectTimeout = 250 * time.Millisecond

	// inboundMovesTimeout is how long a fence waits for the moves to a silent host to abort. It outlasts
	// limits.StalledPass. watchCutInterval is how often a fence looks whether that host has returned.
	inboundMovesTimeout = 45 * time.Second
	watchCutInterval    = 50 * time.Millisecond

	// maxParallelProbes bounds the hosts that are called at a time to find that out. It
	// is a guess, and about what the leader polls in half a second.
	maxParallelProbes = 256

	// checkpointRevocationsTimeout is how long `ferry revoke` waits for the hosts' lists. It is a guess.
	checkpointRevocationsTimeout = 6 * time.Second
)

// The VMs of schedules are compared with those that have had a notice at this interval. A rollout's many
// VMs make that slow, so the rest is then this many times as long as the work. Both are guesses.
const (
	scheduleNoticeInterval = 2 * time.Second
	restPerScheduleNotice  = 100
)
