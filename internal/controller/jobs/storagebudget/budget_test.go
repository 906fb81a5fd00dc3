package storagebudget

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

const quiet = time.Millisecond

// A storage says how long a read takes while the moves read at some rate.
type storage func(rate fleet.Rate, after time.Duration) time.Duration

// queue is a storage whose latency rises with its load, as an M/M/1 queue's does. Tenants take half of it.
func queue(capacity fleet.Rate) storage {
	return func(rate fleet.Rate, _ time.Duration) time.Duration {
		return time.Duration(float64(quiet) / 2 / max(0.5-float64(rate/capacity), 0.005))
	}
}

// link is a storage that is quick until it is full.
func link(capacity fleet.Rate) storage {
	return func(rate fleet.Rate, _ time.Duration) time.Duration {
		if rate > capacity {
			return 20 * quiet
		}
		return quiet
	}
}

// play has moves that want so much report ten times a second. It returns the rates and the latencies.
func play(b *Budget, s storage, want fleet.Rate, lasts time.Duration) (rates []fleet.Rate, latencies []time.Duration) {
	const tick = 100 * time.Millisecond
	for after := time.Duration(0); after < lasts; after += tick {
		now := time.Unix(1e9, 0).Add(after)
		rate := min(b.Rate(now), want)
		rates, latencies = append(rates, rate), append(latencies, s(rate, after))
		b.Note(rate.In(tick), s(rate, after), now)
	}
	return rates, latencies
}

func TestAnUnstatedStorageIsUsedAsFarAsItsTenantsDoNotNotice(t *testing.T) {
	for name, test := range map[string]struct {
		storage
		least fleet.Rate
	}{
		"a queue of 10Gbit":  {queue(10 * fleet.Gbit), 0.4 * fleet.Gbit},
		"a queue of 400Gbit": {queue(400 * fleet.Gbit), 15 * fleet.Gbit},
		"a link of 1Gbit":    {link(fleet.Gbit), 0.65 * fleet.Gbit},
		"a link of 100Gbit":  {link(100 * fleet.Gbit), 65 * fleet.Gbit},
	} {
		rates, latencies := play(new(Budget), test.storage, 1000*fleet.Gbit, 10*time.Minute)
		slices.Sort(rates)
		slices.Sort(latencies)
		if p99 := latencies[len(latencies)*99/100]; p99 > quiet*12/10 || rates[len(rates)/2] < test.least {
			t.Errorf("on %s, the moves read %s, and a read takes up to %v", name, rates[len(rates)/2].Bits(), p99)
		}
	}
}

func TestABudgetThatIsNotUsedDoesNotGrow(t *testing.T) {
	b := new(Budget)
	play(b, link(100*fleet.Gbit), fleet.Gbit, time.Minute)
	if b.learnt > 4*fleet.Gbit {
		t.Errorf("moves that read 1Gbit have raised the budget to %s", b.learnt.Bits())
	}
}

func TestTheMovesGiveWayToTenantsAndComeBack(t *testing.T) {
	rates, _ := play(new(Budget), func(rate fleet.Rate, after time.Duration) time.Duration {
		if after > time.Minute && after < 2*time.Minute {
			return link(fleet.Gbit)(rate, after)
		}
		return link(10*fleet.Gbit)(rate, after)
	}, 100*fleet.Gbit, 15*time.Minute)
	if soon, last := rates[650], rates[len(rates)-1]; soon > fleet.Gbit || last < 5*fleet.Gbit {
		t.Errorf("the moves read %s five seconds after tenants took all but 1Gbit, and %s long after they had gone", soon.Bits(), last.Bits())
	}
}

func TestAStatedRateIsTheOnlyOneThatAnEstimateCountsOn(t *testing.T) {
	b := new(Budget)
	if play(b, link(10*fleet.Gbit), 100*fleet.Gbit, time.Minute); b.Promised() != 0 || b.Rate(time.Unix(2e9, 0)) != firstRate {
		t.Errorf("an unstated storage promises %v, and begins again at %v", b.Promised(), b.Rate(time.Unix(2e9, 0)))
	}
	for _, spare := range []fleet.Rate{0, 5 * fleet.Gbit} {
		b.State(&spare)
		if rates, _ := play(b, link(fleet.Gbit), 100*fleet.Gbit, time.Minute); b.Promised() != spare || slices.Min(rates) != spare || slices.Max(rates) != spare {
			t.Errorf("with %v stated, the moves read from %v to %v", spare, slices.Min(rates), slices.Max(rates))
		}
	}
}
