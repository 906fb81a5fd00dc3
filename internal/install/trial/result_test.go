package trial

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/install/trial/guest"
)

func TestEachBrokenPromiseIsAFault(t *testing.T) {
	for _, period := range []Period{
		{Lost: 1},
		{Duplicated: 1},
		{Found: guest.Reply{BadPages: 1}},
		{Found: guest.Reply{BadBlocks: 1}},
		{Found: guest.Reply{ClockStepsBack: 1}},
	} {
		var r Result
		r.atRest(period)
		if len(r.Faults) != 1 {
			t.Errorf("%+v gives the faults %q", period, r.Faults)
		}
	}
}

func TestTheCostOfTrackingIsThatOfTheWritesWhichFaulted(t *testing.T) {
	quick := slices.Repeat([]time.Duration{50}, 1000)
	faulted := slices.Repeat([]time.Duration{3000}, 100)
	preempted := []time.Duration{time.Second}

	got := trackingCost(slices.Concat(quick, preempted), slices.Concat(quick, faulted, preempted))
	if got == nil || *got != (Tracking{AtRest: 50, Tracked: 3000}) {
		t.Errorf("the cost is %+v", got)
	}
	if got := trackingCost(quick, slices.Concat(quick, preempted)); got != nil {
		t.Errorf("one write that was preempted gives the cost %+v", got)
	}
}
