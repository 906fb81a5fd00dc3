package testbed

import "time"

// All of these are guesses. No verdict depends on them.
const (
	// healthTimeout bounds one request to a daemon's /healthz.
	healthTimeout = time.Second

	// recordsCopiedAtOnce keeps part 0's link full while some of the others' stall,
	// without a hundred machines sending to it at once.
	recordsCopiedAtOnce = 8

	// guestFillTimePerGiB is added to the time that a guest has to boot. Under
	// emulation, it takes some seconds to fill each GiB.
	guestFillTimePerGiB = 10 * time.Second

	// guestCheckInterval is how often the lab asks whether a booting guest has died.
	guestCheckInterval = time.Second

	// modelledHostsStartedAtOnce is few enough that their handshakes do not time out on a small machine.
	modelledHostsStartedAtOnce = 200

	// reportsPollInterval is how often the lab asks whether the controller has heard from them all.
	reportsPollInterval = time.Second

	// permitsPerGoroutine take about a quarter of a second to sign.
	permitsPerGoroutine = 8192

	// portClaimDelay is how long an agent has to tell a restored store of a port,
	// before the lab does so.
	portClaimDelay = 2 * time.Second
)

// spareStorage is the part of a storage_link that the lab, as the operator, gives to moves.
const spareStorage = 0.8
