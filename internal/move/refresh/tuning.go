package refresh

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// The five promises depend on none of these numbers. The measurements are in
// journal/refreshing.md.

// Choosing pages.
const (
	// A page's heat rises by heatPerWrite in each scan that finds it written, and loses
	// one part in rememberedScans in every scan. Their product must fit in 16 bits.
	heatPerWrite    = 1000
	rememberedScans = 32

	// To be worth resending, a page must be expected to stay clean for between so many scans. The
	// first was best for real guests' compressed patches, and the second for whole random pages.
	leastScansClean, mostScansClean = 4, 16

	// Where scans are slow, fewer will do: those within wholePageLasts, or within a part of
	// the copy's age. Otherwise a VM of 32GiB would resend nothing for three minutes.
	wholePageLasts = 16 * time.Second
	lastingsPerAge = 4
)

// The budget. It allows 0.3 of the memory in the first minute, and 1.9 in the first hour.
const (
	earlyAllowance       = 0.15
	earlyAge             = 10 * time.Second
	steadyAllowanceEvery = time.Hour

	// spendOverScans spreads savings over so many scans, each of which knows more
	// than the last. It is a guess.
	spendOverScans = 4

	// leastPageCost is about what one changed block takes on the wire.
	leastPageCost = 128
)

// How often to look. All are guesses.
const (
	shortestInterval, longestInterval = time.Second, 30 * time.Second
	intervalsPerAge                   = 32

	// scanRate keeps the scans of a large VM to about a thousandth of a core: a scan
	// of clean memory was measured at 0.22 ms a GiB (dirty-tracking.md).
	scanRate = 4000 * fleet.MBps

	// SweptLag is how far behind its VM a sweep leaves a copy, if it has all the rate that it can use.
	SweptLag     = SteadyLag / sweepSpeedUp
	sweepSpeedUp = 4

	longestComparisonRest = time.Hour
)

// What tracking may cost a VM.
const (
	// faultCost is what a VM pays for the first write to a protected page. It was
	// measured at 0.6 µs (dirty-tracking.md).
	faultCost = time.Microsecond

	// Faults may take a tenth of the VM's max_slowdown, as a share of one core, but
	// within these bounds. A VM whose max_slowdown is zero pays the least.
	leastFaultShare, mostFaultShare = 0.002, 0.01
)
