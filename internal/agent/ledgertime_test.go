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
	newTimeKeeper(path).exchange(told)
	if passed := time.Duration(newTimeKeeper(path).exchange(0) - told); passed < 0 || passed > time.Since(began) {
		t.Errorf("the next agent says that %v have passed", passed)
	}
	must.Do(t, os.WriteFile(path, []byte("another-boot 1000\n"), 0o600))
	if now := newTimeKeeper(path).exchange(0); now != 0 {
		t.Errorf("after a boot the host says that the time is %d", now)
	}
}
