package priority

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// lease is how long one call of Rush lasts: more than nearly every pause.
const lease = 20 * time.Millisecond

var rush = struct {
	sync.Mutex
	until time.Time
	ends  *time.Timer // nil unless the process is rushed

	// allowance is in microseconds. It leaves a host with few cores to its VMs for
	// most of any second, whatever is asked for.
	allowance *rate.Limiter
}{allowance: rate.NewLimiter(300_000, 100_000)}

// Rush puts a Prompt process ahead of all ordinary work for the next moment, and
// behind only hurried threads. A large weight is not enough for that: whoever
// gets a core from it keeps the core until the kernel's next tick.
func Rush() {
	rush.Lock()
	defer rush.Unlock()
	now := time.Now()
	if !rush.allowance.AllowN(now, int((lease - max(rush.until.Sub(now), 0)).Microseconds())) {
		return
	}
	rush.until = now.Add(lease)
	if rush.ends != nil {
		rush.ends.Reset(lease)
		return
	}
	rush.ends = time.AfterFunc(lease, endRush)
	for _, id := range threads(os.Getpid()) {
		unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: rushed, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
	}
}

func endRush() {
	rush.Lock()
	defer rush.Unlock()
	if rush.ends == nil || time.Now().Before(rush.until) {
		return // the timer was reset as it fired
	}
	rush.ends = nil
	for _, id := range threads(os.Getpid()) {
		prompt(id)
	}
}
