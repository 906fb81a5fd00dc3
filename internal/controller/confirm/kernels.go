package confirm

import (
	"context"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/network/liveness"
)

// FindLiveKernel has a few hosts probe some silent ones now. It returns one whose kernel answers, and
// the host that has heard it. witness is empty if none has.
func (t *Tracker) FindLiveKernel(ctx context.Context, silent []inventory.Host) (alive inventory.Host, witness string) {
	for some := range slices.Chunk(silent, maxProbed) {
		for _, found := range t.probeFromEach(ctx, pickProbers(t.fleet.Hosts(""), some), some, nil, liveness.MostTries) {
			if i := slices.IndexFunc(some, func(h inventory.Host) bool { return found.reached[h.Name] }); i >= 0 {
				return some[i], found.prober
			}
		}
	}
	return alive, ""
}
