package refresh

import (
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Budget bounds what refreshing one copy may send.
//
// The longer a copy has waited, the longer it is likely to wait, and the less a
// resent page is worth. So the budget grows quickly at first, and then by one
// memory an hour.
type Budget struct {
	memory  fleet.Bytes
	age     time.Duration // of the copy, at the last call to Next
	credit  fleet.Bytes
	perPage fleet.Bytes // what a resent page has lately cost
}

// NewBudget returns the budget for a VM with so much non-zero memory, of which the
// first pass has sent a part. What that pass left out may be sent on top.
func NewBudget(nonZero, sent fleet.Bytes) *Budget {
	return &Budget{memory: nonZero, credit: max(nonZero-sent, 0), perPage: fleet.PageSize}
}

// allowance is the most that refreshing sends by the time that a copy has waited for
// age, as a multiple of the VM's non-zero memory.
func allowance(age time.Duration) float64 {
	return earlyAllowance*math.Log1p(float64(age)/float64(earlyAge)) + float64(age)/float64(steadyAllowanceEvery)
}

// Next is how much may be resent now, and what a page is expected to take of it. That
// much takes no longer at the given rate than the wait for the next scan.
func (b *Budget) Next(age time.Duration, rate fleet.Rate) (bytes, perPage fleet.Bytes) {
	earned := fleet.Bytes((allowance(age) - allowance(b.age)) * float64(b.memory))
	b.credit = max(b.credit, min(b.credit+earned, b.memory/2))
	b.age = age
	return max(min(b.credit/spendOverScans, rate.In(Interval(b.memory, age))), 0), b.perPage
}

// Spent notes that so many pages were resent, and their bytes on the wire.
func (b *Budget) Spent(pages int, bytes fleet.Bytes) {
	b.credit -= bytes
	if pages > 0 {
		b.perPage = max(bytes/fleet.Bytes(pages), leastPageCost)
	}
}

// Interval is the time between two looks at the whole memory of a copy that has waited
// for age.
func Interval(memory fleet.Bytes, age time.Duration) time.Duration {
	return min(max(shortestInterval, scanRate.Time(memory), age/intervalsPerAge), longestInterval)
}

// RestAfterProtecting is how long to wait after so many written pages have been
// protected again, so that their faults take no more of the VM's time than its policy allows.
func RestAfterProtecting(pages int, policy fleet.Policy) time.Duration {
	share := min(max(policy.MaxSlowdown/10, leastFaultShare), mostFaultShare)
	return time.Duration(float64(pages) * float64(faultCost) / share)
}

// RestAfterComparing is how long to wait after both hosts' whole memories have been compared.
func RestAfterComparing(age time.Duration) time.Duration {
	return min(max(age/2, shortestInterval), longestComparisonRest)
}

// MustLast is for how many scans a page must be expected to stay clean, to be worth its
// bytes. The dearer the page, and the longer the copy has waited, the longer that is.
func MustLast(perPage fleet.Bytes, age, scanEvery time.Duration) (scans int) {
	wholePage := float64(max(wholePageLasts, age/lastingsPerAge)) / float64(scanEvery)
	return max(int(min(wholePage, mostScansClean)*float64(perPage)/fleet.PageSize), leastScansClean)
}

// SweepMustLast takes the place of MustLast in a sweep.
const SweepMustLast = leastScansClean

// SteadyLag is for how long a compressed patch of an old copy must be expected to last, to be resent.
const SteadyLag = leastScansClean * longestInterval

// SweepInterval takes the place of Interval just before a drain. Faster scans would forget sooner
// which pages are hot. A sweep has no budget but its rate.
func SweepInterval(memory fleet.Bytes, age time.Duration) time.Duration {
	return max(Interval(memory, age)/sweepSpeedUp, Interval(memory, 0))
}

// SteadyRate is the most that is spent on refreshing an old copy of that much memory.
func SteadyRate(memory fleet.Bytes) fleet.Rate { return memory.Per(steadyAllowanceEvery) }
