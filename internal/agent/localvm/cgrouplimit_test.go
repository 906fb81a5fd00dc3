package localvm

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 888. The tree of cgroups is made up, and only the test's thread sees it.
func TestNoCopyIsStagedBeyondItsCgroupsLimit(t *testing.T) {
	runtime.LockOSThread() // for good, so that the mounts end with the test
	must.Do(t, unix.Unshare(unix.CLONE_NEWNS))
	must.Do(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	must.Do(t, unix.Mount("cgroups", "/sys/fs/cgroup", "tmpfs", 0, ""))
	must.Do(t, os.WriteFile("/sys/fs/cgroup/memory.max", []byte("4096\n"), 0o600))

	r := newRoom(fleet.GiB)
	must.Get(r.reserve(t.Context(), fleet.Spec{Name: "db", Memory: fleet.MiB}, "source"))
	if err := r.expect(t.Context(), "db", 0, fleet.MiB); err == nil || !strings.Contains(err.Error(), "really has only") {
		t.Errorf("staging 1 MiB under a limit of 4 KiB gave %v", err)
	}
	must.Do(t, unix.Unmount("/sys/fs/cgroup", unix.MNT_DETACH))
}
