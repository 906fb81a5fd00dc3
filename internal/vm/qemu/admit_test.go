package qemu

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// A lease keeps whoever opens the file waiting for 45 s, as stalled storage would.
func TestAHostGivesUpOnAKernelWhoseStorageHasStalled(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	kernel := must.Get(os.Create(filepath.Join(dir, "kernel")))
	defer kernel.Close()
	must.Get(unix.FcntlInt(kernel.Fd(), unix.F_SETLEASE, unix.F_WRLCK))

	err := checkHost(fleet.Guest{Kernel: kernel.Name()}, guestfile.Dirs{dir})
	if busy := new(disk.Busy); !errors.As(err, busy) || busy.Path != kernel.Name() {
		t.Errorf("the check should name the kernel's storage, and gave: %v", err)
	}
}
