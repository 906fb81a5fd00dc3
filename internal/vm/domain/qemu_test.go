package domain

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// This process stands in for QEMU.
func TestACopySaysHowMuchMemoryItsQEMUHasTaken(t *testing.T) {
	c := &Copy{files: files(filepath.Join(t.TempDir(), "db"))}
	must.Do(t, c.files.write(note{}))
	if taken := c.OrdinaryMemory(); taken != 0 {
		t.Errorf("without a QEMU, it has taken %v", taken)
	}

	const size = 128 * fleet.MiB
	defer unix.Munmap(must.Get(unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANON|unix.MAP_POPULATE)))
	must.Do(t, c.files.write(note{QEMU: must.Get(findProcess(os.Getpid()))}))
	if taken := c.OrdinaryMemory(); taken < size/2 { // the kernel's count is rough
		t.Errorf("it has taken %v, of at least %v", taken, size)
	}
}
