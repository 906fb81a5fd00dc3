package turns

import "time"

// All of these are guesses that have held up in the lab. See journal/fabric-pace.md.
const (
	// Handovers may run ahead of their pace by this much. It is less than one sweep of a reflector.
	burst = 100 * time.Millisecond

	// No turn is given by a pace that is older than paceLifetime.
	paceLifetime = 2 * time.Second

	// Turns go by the lowest pace of the last paceRiseDelay, or of the last paceRiseReadings if answers
	// are slow to come. A reflector that is asked as a sweep begins says up to 200 times too much.
	paceRiseDelay    = time.Second
	paceRiseReadings = 8

	// While the pace is not known, turns wait so long for reflectors that are slow to answer.
	firstPaceWait = 2 * time.Second

	// Below this pace one route takes over 250ms, and one that waits behind it is late.
	oneAtATimeBelow = 3

	// Estimates go by the paces of the last paceMemory, in which a schedule is reviewed several times.
	paceMemory = 20 * time.Second

	// However slow the reflectors say that they are, a VM may be handed over this often. A link
	// that needs so long for one route cannot even carry the sessions' keepalives.
	maxSpacing = 30 * time.Second

	// While no reflector answers, a VM may be handed over this often. Their last pace may have
	// been measured as they failed, and a drain must finish without them.
	maxBlindSpacing = 2 * time.Second

	// A turn in a spread group lasts at least minTurn, in which it has to reach the source. The
	// next waits pauseMargin longer than the pause may last, unless it hears that the pause is over.
	minTurn     = time.Second
	pauseMargin = 500 * time.Millisecond

	// A move takes its turn by itself once no controller has spoken to it for unattendedWait.
	// That is longer than the time between a controller's grants.
	unattendedWait = 5 * time.Second

	// endless is longer than any move.
	endless = 365 * 24 * time.Hour

	// Decide asks to be called every tick, and so takes a gap of stallTimeout for a stall.
	tick         = 250 * time.Millisecond
	stallTimeout = time.Second
)
