package guest

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestTheWritersDoWhatIsExpected(t *testing.T) {
	for _, pattern := range []fleet.Pattern{fleet.Uniform, fleet.Zipf, fleet.Sequential} {
		for _, took := range []time.Duration{200 * ms, time.Second, 5 * time.Second} {
			w := fleet.Workload{Dirty: fleet.Dirty{Rate: 2000 * pagesASecond, Pattern: pattern, WorkingSet: 0.8}}
			e := Expect(w, testPages*fleet.PageSize)
			got, want := float64(len(boot("db-0", w).run(took))), e.Pages(e.Writes(took), took)
			if !near(got, want, want/8) {
				t.Errorf("%s wrote %.0f pages in %v, and %.0f were expected", pattern, got, took, want)
			}
		}
	}
}
