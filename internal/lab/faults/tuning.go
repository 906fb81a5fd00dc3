package faults

import "time"

const (
	// restartTimeout bounds the wait for a restarted daemon to be healthy, which
	// another fault may keep it from. It is the longest that an excuse may outlast
	// its fault.
	restartTimeout = 20 * time.Second

	// leaderGrace is how long past its deadline a step waits for controllers that a
	// fault has taken away. docs/scenarios.md gives it.
	leaderGrace = time.Second

	// These two are guesses: how often the lab asks which controller leads, and how
	// often an overdue step checks that one still could.
	leaderPollInterval     = 50 * time.Millisecond
	leaderlessPollInterval = 100 * time.Millisecond
)
