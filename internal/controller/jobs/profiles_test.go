package jobs

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/move/precopy"
)

func TestADomainsProfileDoesNotFollowItToAnotherHost(t *testing.T) {
	p := newProfiler(nil)
	p.cache["db"] = cachedProfile{precopy.Profile{Relayed: true}, time.Now(), "new"}
	for host, want := range map[string]bool{"new": true, "old": false} {
		if got := p.cached(map[string]time.Duration{"db": time.Hour}, map[string]string{"db": host}); got["db"].Relayed != want {
			t.Errorf("on the host %s, the cache gives %v", host, got)
		}
	}
}
