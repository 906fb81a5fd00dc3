package inventory

import "time"

// Tuning: only how soon the controller notices a change depends on these.
const (
	// walkedAtOnce is how many VMs a list reads before it lets go of the lock: about 0.2 ms of work.
	walkedAtOnce = 256

	// statusTimeout is how long an agent has to report on its host. It is a guess:
	// a healthy agent answers from memory.
	statusTimeout = time.Second

	// A command waits for a slow agent until that has been silent for insistTimeout. Agents on a
	// machine with a load of 100 have missed polls for several seconds.
	insistTimeout = 10 * time.Second

	// An agent whose host may have changed is asked every pollEvery, or as often as pollsPerSecond
	// allows. An agent that is in trouble is asked at every pollTick. All three are guesses.
	pollEvery      = time.Second
	pollsPerSecond = 500
	pollTick       = 200 * time.Millisecond

	// The quiet hosts share quietPollsPerSecond, but each is asked at least every longestPollInterval.
	quietPollsPerSecond = 100
	longestPollInterval = time.Minute

	// The hosts share beatsPerSecond, within these bounds for each. The longest spares a connection its pings.
	beatsPerSecond = 1000
	shortestBeat   = 100 * time.Millisecond
	longestBeat    = 1500 * time.Millisecond

	// A beat is late after lateBeat, which is a little more than TCP takes to resend one packet.
	lateBeat           = 250 * time.Millisecond
	stallCheckInterval = 50 * time.Millisecond

	// A new leader asks clockWitnesses hosts at a time for the ledger's time, and gives up after clockTimeout.
	// Answers within clockAgreement of each other agree. All three are guesses.
	clockWitnesses = 9
	clockTimeout   = 500 * time.Millisecond
	clockAgreement = time.Second

	// nextHopsTimeout is how long a host has to read its whole routing table, of
	// up to 120,000 routes. It is a generous guess.
	nextHopsTimeout = 2 * time.Second

	// addressesDetailedAtOnce keeps a list of the routes to some hosts within an answer's
	// bounds, at up to 500 VMs on each.
	addressesDetailedAtOnce = 50

	// otherRacksSampled is how many racks, besides the one being surveyed, have one
	// host's routes read. It is a guess at how many racks do not reboot together.
	otherRacksSampled = 3

	// tablesSampled is how many hosts are asked for a forgotten route's sequence. It is a guess: one
	// is enough unless it has been cut off, or lies.
	tablesSampled = 8

	// latestRecalled is how many of the last changes to VMs one controller can have missed, and still
	// learn from another. It is a guess, and is about two seconds of a rack's drain.
	latestRecalled = 64
)

// maxFeed is how many changed VMs are worth listing for the jobs, which otherwise look at everything.
const maxFeed = 50_000

// servicesStartIn is how long after its first frame a guest is taken to be up. It is a guess.
const servicesStartIn = 5 * time.Second
