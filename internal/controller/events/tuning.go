package events

import "time"

// Tuning: the order of events and their delivery do not depend on these. All are guesses.
const (
	// capacity is how many events the ledger keeps. A move's two events take about 400
	// bytes, so this is about 10 MB, and twenty drains of 1,200 VMs. Changing it loses
	// the events that a ledger already holds.
	capacity = 50_000

	// These bound one event.
	maxSubjects  = 100
	maxTextBytes = 512

	// maxListedVMs is how many VMs of a schedule get an event each, and are listed in its draft. That is four
	// racks, a tenth of the log, and a draft of under 700 kB even with the longest names.
	maxListedVMs = 5000

	// keptBeginnings is for how many incarnations of the store the log knows where they began.
	keptBeginnings = 32

	// maxBatch bounds the documents of one write, which moves' swaps may queue behind.
	maxBatch = 128

	// maxPage and maxDelivery bound the events of one answer, and of one POST.
	maxPage     = 500
	maxDelivery = 100

	// retryInterval is the rest after a write that the store did not answer.
	retryInterval = 100 * time.Millisecond

	// watchMovesInterval is how often moves that no job follows are compared with the ledger.
	watchMovesInterval = time.Second

	// collectInterval is how often the leader looks for events that a standby has posted.
	collectInterval = 2 * time.Second

	// moveOpeningTimeout is how long an inherited move may be missing from its VM's record, if no job
	// follows it, before it gets an outcome. If it opens later, it gets another notice and outcome.
	moveOpeningTimeout = 20 * time.Second

	// deliveryInterval lets events gather, so that a drain costs the store at most ten
	// writes a second for each webhook.
	deliveryInterval = 100 * time.Millisecond
	deliveryTimeout  = 10 * time.Second

	// The rest after a failed delivery grows from the first of these to the last.
	firstDeliveryRetry = 200 * time.Millisecond
	lastDeliveryRetry  = 10 * time.Second
)
