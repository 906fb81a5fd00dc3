package agent

import (
	"os"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestTheLedgersTimeOutlastsAnAgentButNotABoot(t *testing.T) {
	path, told := t.TempDir()+"/time", time.Unix(1e9, 0).UnixNano()
	began := time.Now()
	newTimeKeeper(path).exchange(told, 0)
	if passed := time.Duration(newTimeKeeper(path).exchange(0, 0) - told); passed < 0 || passed > time.Since(began) {
		t.Errorf("the next agent says that %v have passed", passed)
	}
	must.Do(t, os.WriteFile(path, []byte("another-boot 1000\n"), 0o600))
	if now := newTimeKeeper(path).exchange(0, 0); now != 0 {
		t.Errorf("after a boot the host says that the time is %d", now)
	}
}

func TestARequestThatWasHeldUpDoesNotPutTheClockBack(t *testing.T) {
	const delay = int64(time.Hour)
	k := newTimeKeeper(t.TempDir() + "/time")
	now := k.exchange(time.Unix(1e9, 0).UnixNano(), 0)
	for _, expected := range []int64{now - delay, 0} {
		if after := k.exchange(now-delay, expected); after < now {
			t.Fatalf("a late request put the clock back by %v", time.Duration(now-after))
		}
	}
	for began := time.Now(); k.exchange(now-delay, k.exchange(0, 0)) >= now; {
		if time.Since(began) > 10*time.Second {
			t.Fatal("no prompt request corrects a clock that is fast")
		}
	}
}
