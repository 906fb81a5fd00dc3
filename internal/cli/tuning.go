package cli

import "time"

// Tuning: these only say how long a command waits.
const (
	// leaderTimeout is how long a command waits for a controller to lead. It is a
	// guess that covers an election in the store followed by one among the controllers.
	leaderTimeout = 15 * time.Second

	// completionTimeout is leaderTimeout for the shell's completion of names. It is a
	// guess at how long a person will wait after pressing Tab.
	completionTimeout = time.Second

	// confirmWait is how long a drain waits for every endpoint to confirm its routes,
	// before it names those that have not. They are promised to need 500ms.
	confirmWait = 5 * time.Second
)
