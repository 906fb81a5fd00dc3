package pathprobe

import "time"

const (
	// A machine sends datagramsPerTick in each tick, so among 100 machines a path is probed
	// every 130 ms. At 5,000 datagrams a second, the probe cost virtual machines a core each.
	tick             = 10 * time.Millisecond
	datagramsPerTick = 8

	// The rest are guesses.

	// shortestStall is the least delay that is recorded.
	shortestStall = 15 * time.Millisecond

	// Two clocks may drift apart by one part in clockDriftDivisor. We have seen a tenth of that.
	clockDriftDivisor = 2000

	socketBuffer = 4 << 20
)
