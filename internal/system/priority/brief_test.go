package priority

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func realtimeThreads() (n int) {
	for _, id := range threads(os.Getpid()) {
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_RR {
			n++
		}
	}
	return n
}

func TestBriefRealtimeEndsByItself(t *testing.T) {
	for range 3 {
		SetRealtimeBriefly()
		for giveUp := time.Now().Add(time.Minute); realtimeThreads() > 0; time.Sleep(briefRealtime) {
			if time.Now().After(giveUp) {
				t.Fatalf("%d threads are still real-time", realtimeThreads())
			}
		}
	}
}
