package rollouts

import "time"

// Tuning: no answer depends on these, only how soon it comes. All are guesses.
const (
	// tick is how often a rollout looks at the fleet, besides after each of its own steps.
	tick = 250 * time.Millisecond

	// After a step, the rollout rests for restPerStep times as long, up to a tick. What ends meanwhile shares the next.
	restPerStep = 3

	// repeatAfter is the rest after a check or another step that has failed.
	repeatAfter = time.Second

	// askAgainAfter is the rest between two questions to hosts that are on their way back.
	askAgainAfter = 500 * time.Millisecond

	// agentStartTime is how long an undrain waits for the agents of hosts that may have just rebooted.
	agentStartTime = 5 * time.Second

	// A trial of a host's paths may take pathsTimeout, of which its packet gets frameTravelTime.
	pathsTimeout    = 5 * time.Second
	frameTravelTime = 50 * time.Millisecond

	// checksAtOnce bounds the load of checks. Each has hosts read their routes and probe, and an overloaded host
	// fails other checks, which are then repeated. See journal/stripes.md.
	checksAtOnce = 10

	// markTimeout is how long a check waits for a write to the hosts' records.
	markTimeout = 5 * time.Second

	keptRollouts = 10
)

// repeatableFor is how long after a rollout's end its order still returns it. Later, its outcome could be
// taken for that of the next patch. It is a guess.
const repeatableFor = 10 * time.Minute

// A record grows to about so much for each rack and host, and for the list at its end.
const (
	rackBytes      = 600
	hostBytes      = 160
	leftoversBytes = 600 << 10
)
