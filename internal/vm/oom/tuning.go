package oom

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

const (
	// smallestGuarded is about twenty times what a guard takes itself. No operating system runs in less.
	smallestGuarded = 64 * fleet.MiB

	// A guard's ballast is one part in ballastDivisor of the memory, up to largestBallast. It must
	// cover the writes that wait for the file, and what other programs take meanwhile. These are guesses.
	ballastDivisor = 32
	largestBallast = 32 * fleet.MiB

	// earlierGuardTimeout is for the guard of an earlier agent, which ends milliseconds after its holder.
	earlierGuardTimeout = 10 * time.Second

	// restartDelay comes before a guard that was killed is replaced. It is a guess.
	restartDelay = 100 * time.Millisecond

	// freeingPiece is how much is freed at once. The kernel unmaps all of a piece before it frees any.
	freeingPiece = 16 * fleet.MiB
)
