package lab

import "time"

// All of these are guesses. No verdict depends on them.
const (
	// savePageTimeout bounds the controller's drawing of a run.
	savePageTimeout = 5 * time.Second

	// portTimeout bounds the opening, and the closing, of a port for `lab exec`.
	portTimeout = 30 * time.Second

	// portRouteTimeout bounds the wait for every host to learn of such a port.
	portRouteTimeout = 2 * time.Second

	// sandboxExitTimeout is how long a lab whose command was killed just now may
	// take to notice that, and end.
	sandboxExitTimeout = 2 * time.Second
)
