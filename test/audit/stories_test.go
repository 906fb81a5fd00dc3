package audit

import (
	"flag"
	"maps"
	"regexp"
	"slices"
	"testing"
)

var chosen = flag.String("stories", "", "play the stories whose names match this pattern, such as . for all, and not only the steady ones")

// A story is what happens in one shift.
type story struct {
	play             func(*shift)
	standIns, guests int
	faults           severity // that its rounds draw
	older            bool     // the fleet begins with the binary of an earlier commit

	// A steady story is short, and passes on a loaded machine. Only those are played by default.
	steady bool
}

var stories = map[string]story{
	"rounds-minor":    {play: playRounds, standIns: 8, faults: minorFaults},
	"rounds-hosts":    {play: playRounds, standIns: 8, faults: hostFaults},
	"rounds-restarts": {play: playRounds, standIns: 8, faults: storeRestarts},
	"rounds-losses":   {play: playRounds, standIns: 8, faults: storeLosses},
	"rounds-guests":   {play: playRounds, standIns: 1, guests: 2, faults: storeRestarts},
	"rounds-upgrade":  {play: playRounds, standIns: 4, guests: 1, faults: minorFaults, older: true},
}

func TestStories(t *testing.T) {
	t.Parallel()
	for _, name := range slices.Sorted(maps.Keys(stories)) {
		plan := stories[name]
		if *chosen == "" && !plan.steady || !regexp.MustCompile(*chosen).MatchString(name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			if enterLab(t, labPlan{racks: 4, older: plan.older}) {
				s := beginShift(t, plan)
				defer s.end()
				plan.play(s)
			}
		})
	}
}
