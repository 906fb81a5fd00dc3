package localvm

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// No promise about safety depends on these numbers.
const (
	// StoreTimeout bounds one call to the store. It outlasts an election, which
	// was measured at 825ms.
	StoreTimeout = 2 * time.Second

	// StoreRetryInterval is the wait before the store is tried again. It is a guess.
	StoreRetryInterval = 100 * time.Millisecond

	// The wait before a claim is tried again doubles up to lastClaimRetry. It is a guess.
	lastClaimRetry = time.Second

	// claimRoundDelay lets all a host's copies hear of a reason to claim before any does. It is a guess.
	claimRoundDelay = 5 * time.Millisecond

	// routesTimeout bounds a boot's wait for the host's routes. A table that waits in vain for a frozen
	// reflector is filled by the other after about 5s.
	routesTimeout = 10 * time.Second

	// roomTimeout bounds the wait for other copies to leave and free their memory.
	// Freeing takes about 200ms for each GiB.
	roomTimeout = 10 * time.Second

	// interfaceCheckInterval is how often the agent checks that an External VM's
	// interface still exists. It matches how often the controller polls the agent.
	interfaceCheckInterval = time.Second

	// adoptionWait is how long a new agent waits for its keepers before it serves
	// without those that have not answered. It is a guess; a keeper answers in a millisecond.
	adoptionWait = time.Second

	// rivalCopyWait is how long a copy's adoption waits for the keeper of another copy of its VM. It is a guess.
	rivalCopyWait = 5 * time.Second

	// An adoption that has failed is tried again after firstAdoptionRetry, and then
	// half as often each time, down to lastAdoptionRetry. Both are guesses.
	firstAdoptionRetry, lastAdoptionRetry = 10 * time.Millisecond, 2 * time.Second

	// complaintInterval is how often an agent says that it cannot find a keeper. It is a guess.
	complaintInterval = 30 * time.Second

	// keeperRetryInterval is the wait before a keeper that has failed to resume its VM is asked again. It is a guess.
	keeperRetryInterval = 100 * time.Millisecond

	// profileWait is how long a profile waits for a copy that is busy, as one is whose
	// keeper is stuck. It outlasts a call to the store.
	profileWait = StoreTimeout + time.Second

	// A profile that the VM's history contradicts is measured again, up to
	// maxDoubtedProfiles times in all. It is a guess.
	maxDoubtedProfiles = 3

	// maxSampleError is how far a period of a history may be from its proper length. One
	// that is further off shows that the host stood still. It is a guess.
	maxSampleError = 100 * time.Millisecond

	// sampleContentsEvery is a third of the shortest time on a long curve. It costs a
	// ten-thousandth of a core for each VM.
	sampleContentsEvery = 10 * time.Second

	// A steady VM is sampled for one period in every steadySampleEvery. That takes two scans
	// instead of seven (journal/bursts.md).
	steadySampleEvery = 7 * precopy.SamplePeriod

	// A VM's rhythm is left with its keeper every noteRhythmEvery, or noteRhythmTimes in
	// the length of its history if that is less often. Both are guesses.
	noteRhythmEvery, noteRhythmTimes = 2 * time.Second, 16

	// A rhythm that was found before this agent held the VM is dropped, if inheritedCycles
	// pass without a sign of it. It is a guess.
	inheritedCycles = 3
)

// Restoring a VM's memory after tracking. See journal/huge-pages.md.
const (
	// restoreAfter lets a VM that has arrived catch up first, and spares one that has been
	// profiled the work if its move follows at once. It is a guess.
	restoreAfter = 3 * time.Second

	// A piece takes up to 8 ms to copy to huge pages, so a sweep takes under a third of a
	// core, and about 2 s for each GiB.
	restorePiecePages = int(16 * fleet.MiB / fleet.PageSize)
	restorePieceEvery = 20 * time.Millisecond

	// Later sweeps look for blocks that the guest has filled since, as it does while it boots. The
	// rest between them doubles. Both ends are guesses.
	firstCollapseRest, lastCollapseRest = 10 * time.Second, 10 * time.Minute
)

// diskWatchInterval is how often a keeper is asked about its VM's storage. A keeper speaks of
// an error for two seconds after the last, so none is missed.
const diskWatchInterval = time.Second

// A keeper is asked for its guest's warm-up every warmUpInterval, until it has had a second to measure that.
const warmUpInterval, warmUpTries = 150 * time.Millisecond, 8

// Spares. These are guesses.
const (
	// A copy that holds less than smallestSpare is not worth keeping, nor worth a move's returning to it.
	smallestSpare = fleet.MiB

	// A copy whose processes take longer than these to end leaves no spare.
	shortestEndWait = roomTimeout
	slowestEnd      = 1000 * fleet.MBps

	// The more a spare holds, the more it can save, and the longer it is kept: 17 minutes for
	// 4 GB, which gives an operator time to order a drain again.
	shortestSpareLife = 5 * time.Second
	spareLifeRate     = 4 * fleet.MBps
	longestSpareLife  = time.Hour

	// How often the ledger is asked whether a spare's VM has gone elsewhere. Each wait is twice the last.
	firstSpareCheck, lastSpareCheck = time.Second, 15 * time.Second
)

// leftoverInterval is how often the ledger is asked about a domain that a move has left on this host. It is a guess.
const leftoverInterval = time.Second

// stoppedDomainRounds is how many of those pass between questions about a domain that is shut off. It is a guess.
const stoppedDomainRounds = 60

// keptFree is memory that no staged copy may count on. It is a guess at what a keeper and a QEMU take for themselves.
const keptFree = 256 * fleet.MiB

// keepRecordTimeout is how long a boot, a stop or a deletion waits for the host's disk to take the VM's record. It is a guess.
const keepRecordTimeout = 2 * time.Second

// A probe is attached or removed when no VM is moving, or else after longestCalmWait, since a prepared
// copy may wait for hours. Both are guesses.
const longestCalmWait, calmPollInterval = 2 * time.Minute, 250 * time.Millisecond

// A guest that has just arrived is left alone for arrivalTime, while it catches up. It is a guess.
const arrivalTime = 10 * time.Second

// Scans of disks. These are guesses.
const (
	// A guest that is watched from within bootingTime of its start has cached little before, and needs no scan.
	bootingTime = 30 * time.Second

	// A scan begins between half of scanDelay and all of it after its guest was found, so that it adds
	// nothing to the storage's load after a boot or an upgrade of many hosts.
	scanDelay = 30 * time.Minute

	// A scan that fails begins again, after a time that doubles.
	firstScanRetry, lastScanRetry = 10 * time.Second, 24 * time.Hour

	// A scan hashes memory for hashingSlice, and then rests for hashingRests times as long.
	hashingSlice, hashingRests = 5 * time.Millisecond, 3
)
