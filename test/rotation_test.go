package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The test follows the installation guide until VMs run and db is pinged, and then the
// guide to rotation. testdata/rotation.sh has what is done before, between and after its steps.
func TestTheAuthorityIsRotatedWhileVMsMove(t *testing.T) {
	reserve(t, 4, 3*fleet.GiB)
	installation, _, _ := strings.Cut(string(must.Get(os.ReadFile("../docs/install.md"))), "\n## 5. ")
	script := strings.Join(shellBlocks(installation), "") + string(must.Get(os.ReadFile("testdata/rotation.sh"))) + "before_rotation\n"
	for _, block := range shellBlocks(string(must.Get(os.ReadFile("../docs/rotation.md")))) {
		script += block + "await_moves\n"
	}
	machines, _ := runOnMachines(t, script+"after_rotation\n", guideMachines)
	checkPingLog(t, filepath.Join(machines, guideMachines[0], "home", "rotation-ping.log"))
}
