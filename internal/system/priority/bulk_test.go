package priority

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

// inOwnSession runs the calling test again in a process whose priorities it may change, and
// reports whether this is that process.
func inOwnSession(t *testing.T) bool {
	if os.Getenv("FERRY_TEST_SESSION") != "" {
		return true
	}
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), "FERRY_TEST_SESSION=1")
	cmd.SysProcAttr = &unix.SysProcAttr{Setsid: true}
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return false
}

func TestBulkWorkIsNeverRealtime(t *testing.T) {
	if !inOwnSession(t) {
		return
	}
	SetLowLatency()
	var bulk Bulk
	bulk.Begin()
	defer bulk.End()
	for range 3 {
		SetRealtimeBriefly()
		for range 2 { // during the moment, and after it
			if attr := must.Get(unix.SchedGetAttr(0, 0)); attr.Policy != unix.SCHED_NORMAL || attr.Nice < ordinaryNice {
				t.Fatalf("the thread has policy %d and niceness %d", attr.Policy, attr.Nice)
			}
			time.Sleep(2 * briefRealtime)
		}
	}
}

// Without root or autogroups nothing changes, and the test passes too.
func TestAProcessGetsItsWeightBackFromTheLastWhoTookIt(t *testing.T) {
	if !inOwnSession(t) {
		return
	}
	weight := func() string {
		text, _ := os.ReadFile("/proc/self/autogroup")
		return strings.TrimSpace(string(text))
	}
	ordinary := weight()
	SetLowLatency()
	large := weight()
	first := WeighAsOneVM()
	second := WeighAsOneVM()
	first()
	first()
	if got := weight(); got != ordinary {
		t.Errorf("during long work the group is %q, want %q", got, ordinary)
	}
	second()
	if got := weight(); got != large {
		t.Errorf("afterwards the group is %q, want %q", got, large)
	}
}
