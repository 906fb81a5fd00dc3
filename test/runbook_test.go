package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/system/must"
)

// followRunbook plays a script of testdata/runbook on a cluster that was installed
// as the guide says. The script types what the runbook tells an operator to.
func followRunbook(t *testing.T, name, variables string) {
	script := []byte(variables + "\n")
	for _, part := range []string{"cluster.sh", name} {
		script = append(script, must.Get(os.ReadFile(filepath.Join("testdata/runbook", part)))...)
	}
	runOnMachines(t, string(script), []string{"10.0.0.100", "10.0.0.1", "10.0.1.1", "10.0.2.1", "10.0.3.1"})
}

func TestTheRunbooksCuresForHosts(t *testing.T) {
	reserve(t, 3, 2*fleet.GiB)
	followRunbook(t, "hosts.sh", "")
}

func TestTheRunbookForAHostThatIsBrokenInto(t *testing.T) {
	reserve(t, 3, 2*fleet.GiB)
	followRunbook(t, "breakin.sh", "")
}

// countingGuest keeps a count of its boots in the disk's first sector, and a count
// of its ticks in the second.
const countingGuest = `
boots=$(dd if=/dev/vda count=1 2>/dev/null | tr -dc 0-9)
echo $((boots + 1)) | dd of=/dev/vda conv=fsync 2>/dev/null
for tick in $(seq 100000); do echo $tick | dd of=/dev/vda seek=1 conv=fsync 2>/dev/null; sleep 0.2; done
`

func TestAnInDoubtGuestIsBootedFromItsDisk(t *testing.T) {
	reserve(t, 4, 3*fleet.GiB)
	guests := must.Get(os.MkdirTemp(workDir, "guests-"))
	t.Cleanup(func() { os.RemoveAll(guests) })
	must.Do(t, os.Chmod(guests, 0o755))
	image, err := linux.Recipe{Ferry: binary(t), Script: countingGuest}.Build(filepath.Join(guests, "initrd"))
	must.Do(t, err)
	must.Do(t, os.WriteFile(filepath.Join(guests, "kernel"), must.Get(os.ReadFile(image.Kernel)), 0o644))
	followRunbook(t, "indoubt.sh", fmt.Sprintf("GUESTS=%q CMDLINE=%q", guests, image.Guest("db", fleet.Workload{}).Cmdline))
}
