package agent

import (
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/system/uptime"
)

// A timeKeeper carries the ledger's clock from one leader to the next. It goes by the host's
// uptime, which no step of a wall clock changes, and which lasts as long as the host's VMs do.
type timeKeeper struct {
	path string // of a file for the next agent
	boot string // the kernel's ID for this boot

	mu     sync.Mutex
	atBoot int64 // the ledger's time then, or zero
}

func newTimeKeeper(path string) *timeKeeper {
	k := &timeKeeper{path: path, boot: uptime.Boot()} // without it, no file matches
	text, _ := os.ReadFile(path)                      // which the first agent after a boot does not find
	var boot string
	if _, err := fmt.Sscanln(string(text), &boot, &k.atBoot); err != nil || boot != k.boot {
		k.atBoot = 0
	}
	return k
}

// exchange takes the ledger's time from a leader, unless told is zero, and returns that time if it is
// known. Expected is what this clock read when the leader spoke. A request that was held up on
// its way would put the clock back, so only a host with no time at all takes one.
func (k *timeKeeper) exchange(told, expected int64) int64 {
	sinceBoot := int64(uptime.Now())
	k.mu.Lock()
	defer k.mu.Unlock()
	usable := told != 0 && (k.atBoot == 0 || time.Duration(k.atBoot+sinceBoot-expected).Abs() <= ledgerTimeSlack)
	if atBoot := told - sinceBoot; usable && time.Duration(atBoot-k.atBoot).Abs() > ledgerTimeSlack {
		k.atBoot = atBoot
		_ = os.WriteFile(k.path, fmt.Appendln(nil, k.boot, atBoot), 0o600) // or else the next agent is told again
	}
	if k.atBoot == 0 {
		return 0
	}
	return k.atBoot + sinceBoot
}
