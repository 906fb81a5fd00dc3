package priority

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

var brief = struct {
	sync.Mutex
	until     time.Time
	ends      *time.Timer   // nil unless the process is real-time now
	allowance *rate.Limiter // in microseconds
}{allowance: rate.NewLimiter(rate.Limit(realtimePerSecond.Microseconds()), int(realtimeBurst.Microseconds()))}

// isBrieflyRealtime is whether brief.ends is set, for those who must not wait for the lock.
var isBrieflyRealtime atomic.Bool

// SetRealtimeBriefly puts a low-latency process, but for its Bulk work, ahead of all ordinary work for
// the next moment, and behind only other real-time threads. A large weight is not
// enough for that: a thread that takes its core keeps it until the kernel's next tick.
func SetRealtimeBriefly() {
	keepWeightBriefly()
	brief.Lock()
	defer brief.Unlock()
	now := time.Now()
	extension := briefRealtime - max(brief.until.Sub(now), 0)
	if !brief.allowance.AllowN(now, int(extension.Microseconds())) {
		return
	}
	brief.until = now.Add(briefRealtime)
	if brief.ends != nil {
		brief.ends.Reset(briefRealtime)
		return
	}
	brief.ends = time.AfterFunc(briefRealtime, endBriefRealtime)
	isBrieflyRealtime.Store(true)
	eachThreadButBulk(setThreadBrieflyRealtime)
}

// RenounceRealtime makes SetRealtimeBriefly do nothing. It is for a process that only models hosts.
func RenounceRealtime() {
	brief.Lock()
	defer brief.Unlock()
	brief.allowance = rate.NewLimiter(0, 0)
}

func setThreadBrieflyRealtime(id int) {
	setScheduling(id, unix.SchedAttr{Policy: unix.SCHED_RR, Priority: briefRealtimePriority, Flags: unix.SCHED_FLAG_RESET_ON_FORK})
}

func endBriefRealtime() {
	brief.Lock()
	defer brief.Unlock()
	if brief.ends == nil || time.Now().Before(brief.until) {
		return // the timer was reset as it fired
	}
	brief.ends = nil
	isBrieflyRealtime.Store(false)
	eachThreadButBulk(setThreadLowLatency)

	// The kernel clears a thread's RESET_ON_FORK before it changes its policy. A thread
	// that is created in between could be real-time, and not yet listed above.
	time.AfterFunc(briefRealtime, func() {
		brief.Lock()
		defer brief.Unlock()
		if brief.ends == nil {
			eachThreadButBulk(setThreadLowLatency)
		}
	})
}

func eachThreadButBulk(set func(id int)) {
	for _, id := range threads(os.Getpid()) {
		if isBulk(id) {
			continue
		}
		set(id)
		if isBulk(id) { // it has only just begun, and this may have undone that
			setThreadBulk(id)
		}
	}
}
