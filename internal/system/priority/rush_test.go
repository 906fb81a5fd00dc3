package priority

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func rushedThreads() (n int) {
	for _, id := range threads(os.Getpid()) {
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_RR {
			n++
		}
	}
	return n
}

func TestARushEndsByItself(t *testing.T) {
	for range 3 {
		Rush()
		for giveUp := time.Now().Add(time.Minute); rushedThreads() > 0; time.Sleep(lease) {
			if time.Now().After(giveUp) {
				t.Fatalf("%d threads are still rushed", rushedThreads())
			}
		}
	}
}
