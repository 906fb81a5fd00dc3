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
	ordinary := groupWeight()
	SetLowLatency()
	large := groupWeight()
	first := WeighAsOneVM()
	second := WeighAsOneVM()
	first()
	first()
	if got := groupWeight(); got != ordinary {
		t.Errorf("during long work the group is %q, want %q", got, ordinary)
	}
	second()
	if got := groupWeight(); got != large {
		t.Errorf("afterwards the group is %q, want %q", got, large)
	}
}

// Without root or autogroups nothing changes, and the test passes too.
func TestLongWorkKeepsItsWeightInAPauseThatGetsNoRealTime(t *testing.T) {
	if !inOwnSession(t) {
		return
	}
	ordinary := groupWeight()
	SetLowLatency()
	large := groupWeight()
	RenounceRealtime()
	defer WeighAsOneVM()()
	for {
		began := time.Now()
		SetRealtimeBriefly()
		got := groupWeight()
		if got == large {
			break
		}
		if time.Since(began) < briefRealtime { // or this thread was held up until the pause was over
			t.Fatalf("in a pause the group is %q, want %q", got, large)
		}
	}
	for until := time.Now().Add(time.Minute); groupWeight() != ordinary; time.Sleep(briefRealtime) {
		if time.Now().After(until) {
			t.Fatalf("after the pause the group is %q, want %q", groupWeight(), ordinary)
		}
	}
}

func groupWeight() string {
	text, _ := os.ReadFile("/proc/self/autogroup")
	return strings.TrimSpace(string(text))
}
