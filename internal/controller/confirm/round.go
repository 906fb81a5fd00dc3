package confirm

import (
	"context"
	"sync"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A round asks every endpoint about the routes of all moved VMs. That is the same question whatever
// the place, so the checks of a hundred places share their rounds.
type round struct {
	number      int
	ended       chan struct{} // closed once the rest is set
	isAbandoned bool          // by the caller that was asking, so its answers are incomplete

	asked   int
	lagging []inventory.Host
	moved   func() map[uint32][]location.Route // the routes that it asked about, by VNI
}

// rounds is safe for concurrent use.
type rounds struct {
	mu       sync.Mutex
	begun    int
	latest   *round
	underWay int
	ended    wait.News
}

// next returns a round that has begun since the call. It plays one itself if it has to.
func (rs *rounds) next(ctx context.Context, play func(context.Context, *round)) (*round, error) {
	rs.mu.Lock()
	stale := rs.begun
	rs.mu.Unlock()
	for ctx.Err() == nil {
		r, isOwn, ended := rs.join(stale)
		if isOwn {
			play(ctx, r)
			rs.end(r, ctx.Err() != nil)
		}
		select {
		case <-ended:
			if r != nil && !r.isAbandoned {
				return r, nil
			} else if r != nil {
				stale = r.number
			}
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// join returns a round after the stale one, or nil if too many are under way. The channel is closed when
// that round ends, or else when any does.
func (rs *rounds) join(stale int) (r *round, isOwn bool, ended <-chan struct{}) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.begun == stale {
		if rs.underWay == roundsAtOnce {
			return nil, false, rs.ended.Next()
		}
		rs.begun++
		rs.underWay++
		rs.latest, isOwn = &round{number: rs.begun, ended: make(chan struct{})}, true
	}
	return rs.latest, isOwn, rs.latest.ended
}

func (rs *rounds) end(r *round, isAbandoned bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.isAbandoned = isAbandoned
	close(r.ended)
	rs.underWay--
	rs.ended.Tell()
}

func groupByVNI(routes []location.Route) map[uint32][]location.Route {
	groups := map[uint32][]location.Route{}
	for _, r := range routes {
		groups[r.VNI] = append(groups[r.VNI], r)
	}
	return groups
}
