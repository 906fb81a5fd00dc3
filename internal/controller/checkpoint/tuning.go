package checkpoint

import "time"

// A list of 4,000 hosts takes about 30 kB. All these numbers are guesses.
const (
	// maxHeralds is how many hosts get every checkpoint. Controllers must agree on it.
	maxHeralds = 16

	hostListTimeout = time.Second

	// stragglerWait is how long an order's moves wait for the last heralds, once most have its checkpoint.
	stragglerWait = 20 * time.Millisecond

	// The other hosts get a new list of hosts at the pace at which they are polled.
	shareInterval = time.Second
	givenAtOnce   = 500

	// The leader looks every watchInterval for moves and boots that no checkpoint covers. It takes
	// a checkpoint that nobody waits for at most every unaskedInterval.
	watchInterval   = 50 * time.Millisecond
	unaskedInterval = 500 * time.Millisecond

	// Every planInterval, the leader withdraws the plan of each source that has begun no move for
	// planLifetime. While any plan is left, the leader reserves more serials for permits when the
	// reserve falls below renewReserveAt.
	planInterval   = time.Second
	planLifetime   = time.Minute
	renewReserveAt = 4 * time.Second
)
