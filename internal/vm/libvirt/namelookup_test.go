package libvirt

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestOnlyALookupThatDoesNotFitThePauseIsRefused(t *testing.T) {
	for _, test := range []struct {
		took, maxSilence time.Duration
		refused          bool
	}{
		{3 * time.Millisecond, time.Millisecond, false}, // the forecast refuses this one, and says why
		{15 * time.Millisecond, 50 * time.Millisecond, false},
		{300 * time.Millisecond, 50 * time.Millisecond, true},
		{300 * time.Millisecond, time.Second, false},
		{resolverLimit, 10 * time.Second, true},
		{resolverLimit, 2 * time.Minute, false},
	} {
		if err := NameLookup(test.took).Check(fleet.Policy{MaxSilence: test.maxSilence}); (err != nil) != test.refused {
			t.Errorf("a lookup of %v, with a max_silence of %v: %v", test.took, test.maxSilence, err)
		}
	}
}
