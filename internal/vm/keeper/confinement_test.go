package keeper

import (
	"os"
	"regexp"
	"testing"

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
	const aboutOneMiB = `Max file size\s+(10\d{5})\s+(10\d{5}) ` // which is the size of the image
	if limits := must.Get(os.ReadFile(startQEMU(t) + "/limits")); !regexp.MustCompile(aboutOneMiB).Match(limits) {
		t.Errorf("QEMU may grow its files past the size of its image:\n%s", limits)
	}
}
