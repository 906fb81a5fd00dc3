package ledger

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// uptimeEvery is how often a candidate asks each member for its uptime. It is a guess, and matters
// only for how soon a member that has rebooted can tell the time again.
const uptimeEvery = 5 * time.Second

// An uptime is a reading of the clock of a member's machine.
type uptime struct {
	boot     string // empty if the member did not say
	lasted   time.Duration
	answered time.Time
}

func uptimeOf(found *ledgerv1.ReadResponse, answered time.Time) uptime {
	return uptime{found.Boot, time.Duration(found.UptimeNs), answered}
}

// uptimes are a candidate's last readings, by member. Each heartbeat has them, so that the
// next leader can tell its age from any member that has not rebooted since.
type uptimes struct {
	mu     sync.Mutex
	latest map[int]uptime
}

// at gives each member's uptime at that time, by boot.
func (u *uptimes) at(now time.Time) map[string]time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	byBoot := map[string]time.Duration{}
	for _, reading := range u.latest { // any order
		byBoot[reading.boot] = reading.lasted + now.Sub(reading.answered)
	}
	return byBoot
}

// followUptimes keeps the readings fresh until ctx ends.
func (c *Client) followUptimes(ctx context.Context) *uptimes {
	u := &uptimes{latest: map[int]uptime{}}
	for i, member := range c.members {
		go func() {
			for rest := time.Duration(0); wait.For(ctx, rest); {
				reading, answered := askUptime(ctx, member)
				if rest = heartbeatEvery; answered {
					rest = uptimeEvery
				}
				if reading.boot != "" {
					u.mu.Lock()
					u.latest[i] = reading
					u.mu.Unlock()
				}
			}
		}()
	}
	return u
}

// askUptime takes no answer that is so slow that it may be out of date.
func askUptime(ctx context.Context, member ledgerv1.LedgerClient) (reading uptime, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, lease)
	defer cancel()
	asked := time.Now()
	found, err := member.Read(ctx, connect.NewRequest(new(ledgerv1.ReadRequest)))
	if now := time.Now(); err == nil && now.Sub(asked) < lease/2 {
		return uptimeOf(found.Msg, now), true
	}
	return uptime{}, false
}
