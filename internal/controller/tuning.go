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

// Tuning: no answer depends on these, only how soon it comes.
const (
	// powerOffRecheckInterval is the wait between checks, while a caller waits for a
	// place to become safe to power off. It is a guess.
	powerOffRecheckInterval = 100 * time.Millisecond

	// A place that is held and not yet safe is checked every maintenanceCheckInterval, and after a
	// rest of restPerCheck times as long as the checks took. Both are guesses.
	maintenanceCheckInterval = time.Second
	restPerCheck             = 4

	// maxParallelVMs bounds the VMs that one call boots or stops at a time. It is a guess.
	maxParallelVMs = 32

	// If a VM's host cannot run it, maxHostsAskedToBoot others are drawn at random, and have
	// fitHostsTimeout to say whether they could. A mistyped path must not start a QEMU on every
	// host of the fleet. Both figures are guesses.
	maxHostsAskedToBoot = 64
	fitHostsTimeout     = 10 * time.Second

	// yieldAfterSilence is how long a host must have been known not to answer, before the
	// leader asks whether a standby can reach it. It is a guess at how long an agent
	// takes to restart.
	yieldAfterSilence = time.Second

	// Before it yields, a leader opens connectTries connections at once to the silent hosts. If half
	// of all packets are lost each way, all of them fail one time in 10,000. connectTimeout is a guess.
	connectTries   = 32
	connectTimeout = 250 * time.Millisecond

	// maxParallelProbes bounds the hosts that are called at a time to find that out. It
	// is a guess, and about what the leader polls in half a second.
	maxParallelProbes = 256

	// reconnectTimeout bounds one try at connecting an External VM again. The next poll
	// tries once more. It is a guess.
	reconnectTimeout = time.Second

	// virtualIPsTimeout is how long `ferry vm virtual-ip` waits for hosts to obey. It is a guess.
	virtualIPsTimeout = 10 * time.Second

	// announcePolicyTimeout is how long `ferry vm policy` waits for hosts to read the
	// change. Each needs one call to the store.
	announcePolicyTimeout = 2 * time.Second

	// retractDownInterval is how often the hosts that are declared down are compared with
	// what their agents last said. It is as often as any agent is asked.
	retractDownInterval = time.Second

	// saveVouchedInterval is the least time between two writes of the list of hosts that have
	// vouched, which takes about 50 kB for 4,000 hosts. It is a guess.
	saveVouchedInterval = 2 * time.Second

	// recoveryInterval is how often the leader looks whether every host has reported. It is a guess.
	recoveryInterval = time.Second

	// checkpointRevocationsTimeout is how long `ferry revoke` waits for the hosts' lists. It is a guess.
	checkpointRevocationsTimeout = 6 * time.Second

	// endAbsencesInterval is how soon a host that is back hears of the VMs that it has lost meanwhile. It is a guess.
	endAbsencesInterval = 5 * time.Second

	// A command waits reportsTimeout for hosts that have yet to report, and looks every reportsInterval.
	// Both are guesses. A few hosts need about a second.
	reportsTimeout  = 5 * time.Second
	reportsInterval = 200 * time.Millisecond

	// A reboot tries for startAgainTimeout to start the VM that it has stopped, every startAgainInterval.
	// That is about how long 4,000 hosts take to report to a store that has restarted.
	startAgainTimeout  = 30 * time.Second
	startAgainInterval = 500 * time.Millisecond

	// maxNamesInError keeps the error of a command on a large group readable.
	maxNamesInError = 20
)

// maxGrace bounds how long a guest may be given to shut down, since it cannot be moved meanwhile.
const maxGrace = time.Hour

// announceReleaseTimeout is how long `ferry vm release` waits for a host to give a domain its bridges back. It is a guess.
const announceReleaseTimeout = 30 * time.Second

// followRestartTimeout bounds one try at taking back a domain that libvirt has started again. It is a
// guess, with room for an emulated host.
const followRestartTimeout = 30 * time.Second

// Repairing the routes without an operator. All are guesses.
const (
	// mendingCheckInterval is how often the leader looks for a sign that an audit is needed.
	mendingCheckInterval = 500 * time.Millisecond

	// While audits leave something to do, the rest between them doubles up to lastMendingRest.
	firstMendingRest = 250 * time.Millisecond
	lastMendingRest  = 30 * time.Second

	// confirmRoutesTimeout bounds a boot's wait for its route. It allows for three audits that each
	// wait out a frozen reflector.
	confirmRoutesTimeout = 35 * time.Second

	// maxBuriedOnOneWord is how many tombstones a leader writes by itself for what only one endpoint has.
	maxBuriedOnOneWord = 4096
)

// maxNeighboursAsked is how many hosts of a silent host's rack are asked for a disk that only that rack may see. It is a guess.
const maxNeighboursAsked = 3

// maxRackBytes is the longest name of a third party's rack. The store allows other hosts as much.
const maxRackBytes = 64

// deadHostAfter is how long a host is silent before an event says so. It is a guess that outlasts a restart of its agent.
const deadHostAfter = 5 * time.Second
