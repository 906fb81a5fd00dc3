package reflector

import (
	"net/netip"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A downloadQuota keeps one endpoint from filling the reflector's link, and so slowing every
// other's routes, by reconnecting and asking for the table again and again. It reads no clock,
// and is safe for concurrent use.
type downloadQuota struct {
	mu     sync.Mutex
	paidAt map[netip.Addr]time.Time // when each will have made up for its downloads, at downloadRate
}

func (q *downloadQuota) charge(peer netip.Addr, sent fleet.Bytes, now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.paidAt == nil {
		q.paidAt = map[netip.Addr]time.Time{}
	}
	owed := max(q.paidAt[peer].Sub(now), 0)
	q.paidAt[peer] = now.Add(owed + downloadRate.Time(sent))
}

// delay is how long the peer must wait before it begins another download.
func (q *downloadQuota) delay(peer netip.Addr, now time.Time) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	owed := max(q.paidAt[peer].Sub(now), 0)
	return max(owed-downloadRate.Time(downloadBurst), 0)
}
