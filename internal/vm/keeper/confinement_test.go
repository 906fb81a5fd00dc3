package keeper

import (
	"os"
	"regexp"
	"testing"

	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
)

// startQEMU returns the directory of a guest's QEMU in /proc.
func startQEMU(t *testing.T) string {
	return "/proc/" + regexp.MustCompile(`(?m)^Pid:\s+(\d+)`).FindStringSubmatch(start(t, counting(t), false).status())[1]
}

func TestQEMUIsOutsideItsHostsNetwork(t *testing.T) {
	if must.Get(os.Readlink(startQEMU(t)+"/ns/net")) == must.Get(os.Readlink("/proc/self/ns/net")) {
		t.Error("QEMU is in its host's network namespace")
	}
}

func TestQEMUCannotGrowAFileWithoutBound(t *testing.T) {
	bug := knownbug.Expect(t, 37, "any size")
	defer bug.End()
	if regexp.MustCompile(`Max file size\s+unlimited`).Match(must.Get(os.ReadFile(startQEMU(t) + "/limits"))) {
		bug.Error("QEMU may grow its files to any size")
	}
}
