package fencing

import "time"

// RunsAtOnce is how many hosts' fence agents a caller should run at a time. Each is a Python
// process of about 30 MB. It is a guess that covers most of a rack.
const RunsAtOnce = 32

// LandsWithin is for how long the power may yet go after a fence agent has failed, or has lost its controller.
const LandsWithin = actionTimeout

const (
	// actionTimeout ends an agent that hangs. With their default timeouts, the standard agents give up
	// on a switch within about a minute.
	actionTimeout = 2 * time.Minute

	// outputWait is how long a child of an agent that has exited may keep its output open. It is a guess.
	outputWait = time.Second

	// An error quotes an agent's last quotedLines, and at most maxQuotedBytes of them. The cause that
	// fence_redfish gives for a refused connection takes about 350 bytes.
	quotedLines    = 3
	maxQuotedBytes = 800
)
