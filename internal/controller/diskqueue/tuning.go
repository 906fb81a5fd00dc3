package diskqueue

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// All of these are guesses.
const (
	// LinkShare is how much of a host's link a copy may take.
	LinkShare = 0.8

	// A host is taken to read its drive somewhat faster than its link sends, and no slower than a hard disk.
	readBackPerLink = 4.0 / 3
	leastReadBack   = 1600 * fleet.Mbit
)

// longestCopy exceeds any deadline, and keeps a sum of many copies' times from overflowing.
const longestCopy = 90 * 24 * time.Hour
