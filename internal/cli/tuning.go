package cli

import "time"

// Tuning: no outcome depends on these.
const (
	// followEventsWait is how long each call of `ferry events --follow` waits for an event.
	followEventsWait = 30 * time.Second

	// leaderTimeout is how long a command waits for a controller to lead. It is a
	// guess that covers an election in the store followed by one among the controllers.
	leaderTimeout = 15 * time.Second

	// rolloutLeaderTimeout is leaderTimeout for a rollout's order. It is a guess, and is not the deadline
	// because no reboots should begin hours after the command was typed.
	rolloutLeaderTimeout = 5 * time.Minute

	// completionTimeout is leaderTimeout for the shell's completion of names. It is a
	// guess at how long a person will wait after pressing Tab.
	completionTimeout = time.Second

	// confirmTimeout is how long a drain waits for every endpoint to confirm its routes,
	// before it names those that have not. They are promised to need 500ms.
	confirmTimeout = 5 * time.Second

	// leavingTimeout is how long a drain waits for a domain's old copy to end. Its redirect lasts 30 s at most.
	leavingTimeout = 40 * time.Second

	// silentHostTimeout is how much longer it waits for those. A host that died as the drain ended is
	// passed over about 14 s later.
	silentHostTimeout = 15 * time.Second

	// doctorRecheckInterval is the wait between rounds of `ferry doctor --wait`. It is a guess.
	doctorRecheckInterval = 250 * time.Millisecond

	// pageHeaderTimeout is how long `ferry page` gives a browser to send its request. It is a guess.
	pageHeaderTimeout = 10 * time.Second

	// reflectorGCPercent trades CPU for memory. That is cheap for a reflector, which
	// makes almost no garbage once it has its peers. The number is a guess.
	reflectorGCPercent = 40
)

// A guest's console. These are guesses.
const (
	// consolePollInterval is how often an idle console is asked for output. Typing asks at once.
	consolePollInterval = 100 * time.Millisecond

	// consoleQuiet is how long a guest must write nothing, after the last input, to have answered it.
	consoleQuiet = 2 * time.Second

	// consoleOutage is how long a console waits for a VM's host to answer again.
	consoleOutage = 15 * time.Second

	// maxConsolePieces is twice what a host keeps, so that printing a guest that never stops writing ends.
	maxConsolePieces = 32
)

// The rests between two surveys of `ferry authority check --wait`. A survey shakes hands with
// every daemon. Both are guesses.
const firstSurveyRest, lastSurveyRest = time.Second, 15 * time.Second

// "ferry status" gives a place whose job has just ended statusCheckWait to become safe, which covers
// a write to the store. It spends at most statusCheckTimeout on all such places. Both are guesses.
const (
	statusCheckWait    = 300 * time.Millisecond
	statusCheckTimeout = 3 * time.Second
)

// These are guesses too.
const (
	// cancelRolloutWait is how long `ferry cancel` waits for a rollout to end. A command that is running may take far longer.
	cancelRolloutWait = 10 * time.Second

	// unseenRolloutAge is how long an operator may take to find that a rollout has ended: a weekend.
	unseenRolloutAge = 3 * 24 * time.Hour

	// backgroundProcessWait is how long a rollout waits for the processes that its command has left behind.
	backgroundProcessWait = 30 * time.Second
)
