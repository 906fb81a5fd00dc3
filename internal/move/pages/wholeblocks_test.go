package pages

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The stand-ins are large and full enough to get huge pages, where the machine has those.
func TestACopyThatKeepsHugePagesWholeIsIdentical(t *testing.T) {
	tests := map[string]struct {
		dirty   fleet.Dirty
		sampled bool
	}{
		"a few writes, to blocks that have been sent": {dirty: fleet.Dirty{Rate: 100 * 4096, BytesPerPage: 8}},
		"a working set that keeps moving":             {dirty: fleet.Dirty{Rate: 300 * fleet.MBps, WorkingSet: 0.02, Drift: 30 * time.Millisecond}},
		"900MB/s everywhere":                          {dirty: fleet.Dirty{Rate: 900 * fleet.MBps}},
		"a first pass that is watched for bursts":     {dirty: fleet.Dirty{Rate: 20 * fleet.MBps, Pattern: fleet.Sequential}, sampled: true},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			p := join(t, standin(256*fleet.MiB, fleet.Workload{Dirty: test.dirty}))
			p.sender.KeepHuge()
			copying, copied := context.WithCancel(t.Context())
			var sampling sync.WaitGroup
			must.Do(t, p.sender.Cold(t.Context(), func() {
				sampling.Go(func() {
					for sampler := newSampler(256*fleet.MiB, 16, moveFraction); test.sampled && copying.Err() == nil; {
						_, _, err := sampler.Sample(p.sender.Defer)
						must.Work(err)
					}
				})
			}))
			copied()
			sampling.Wait()
			defer p.sender.Close()
			must.Do(t, p.sender.CheckTracking(t.Context()))
			must.Do(t, p.sender.Hot(t.Context()))
			must.Do(t, p.from.Pause(time.Hour))
			must.Do(t, p.sender.Last(t.Context()))
			must.Get(p.receiver.Seal(p.sender.Passes()))
			if n := differentPages(t, p.from.Memory(), p.to.Memory()); n > 0 {
				t.Errorf("%d pages differ", n)
			}
		})
	}
}

func TestAProfileByReadingProtectsNothingAndSeesTheWrites(t *testing.T) {
	for _, rate := range []fleet.Rate{0, 200 * fleet.MBps} {
		vm := launch(t, standin(256*fleet.MiB, fleet.Workload{Dirty: fleet.Dirty{Rate: rate}}), false)
		region := vm.Memory()
		region.Faults = nil // so that tracking would fail
		curve := must.Get(ProfileByReading(region)).Curve
		if last := curve[len(curve)-1]; (last.Written > fleet.MiB) != (rate > 0) {
			t.Errorf("a VM that writes %v seems to write %v in %v", rate, last.Written, last.Within)
		}
	}
}
