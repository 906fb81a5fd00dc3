package priority

import (
	"os"
	"sync"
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

// SetRealtimeBriefly puts a low-latency process ahead of all ordinary work for
// the next moment, and behind only other real-time threads. A large weight is not
// enough for that: a thread that takes its core keeps it until the kernel's next tick.
func SetRealtimeBriefly() {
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
	for _, id := range threads(os.Getpid()) {
		setScheduling(id, unix.SchedAttr{Policy: unix.SCHED_RR, Priority: briefRealtimePriority, Flags: unix.SCHED_FLAG_RESET_ON_FORK})
	}
}

func endBriefRealtime() {
	brief.Lock()
	defer brief.Unlock()
	if brief.ends == nil || time.Now().Before(brief.until) {
		return // the timer was reset as it fired
	}
	brief.ends = nil
	setThreadsLowLatency()

	// The kernel clears a thread's RESET_ON_FORK before it changes its policy. A thread
	// that is created in between could be real-time, and not yet listed above.
	time.AfterFunc(briefRealtime, func() {
		brief.Lock()
		defer brief.Unlock()
		if brief.ends == nil {
			setThreadsLowLatency()
		}
	})
}

func setThreadsLowLatency() {
	for _, id := range threads(os.Getpid()) {
		setThreadLowLatency(id)
	}
}
