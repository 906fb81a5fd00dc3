package topology

import "time"

const (
	// queuePackets bounds each priority's queue at a port. A reflector may have a
	// few packets waiting for each of 4,000 sessions; bulk is bounded sooner, by
	// TCP's window. A full queue drops what arrives.
	queuePackets = 30000

	// burstTime is how much of its rate a link may save up, so that it can make up
	// for a timer that woke it late. See journal/lab-switches.md.
	burstTime = time.Millisecond
)

// A VM is busy while it sends busyPackets in each busyWindow. Below that, the switches take under a
// sixth of its core. A core is free again coreClaim after the VM's last packet from it.
const (
	busyWindow  = 100 * time.Millisecond
	busyPackets = 800
	coreClaim   = 10 * time.Millisecond
)

// These are an Arbiter's, and are guesses. journal/separate-machines.md has how
// well they held an uplink to its rate.
const (
	// ShareEvery is how often an Arbiter is to decide.
	ShareEvery = 50 * time.Millisecond

	// repayIn is how quickly an Arbiter makes up for having let too much through.
	repayIn = 4 * ShareEvery

	// uncheckedRounds is how many decisions it may take to rein in senders that
	// start together.
	uncheckedRounds = 10

	// nearCeiling is the share of its ceiling above which a piece is taken to want more.
	nearCeiling = 0.8

	// A ceiling rises by at most ceilingGrowth times at each decision, and never falls
	// below an even share of the rate over lowestCeilingDivisor.
	ceilingGrowth        = 2
	lowestCeilingDivisor = 20
)
