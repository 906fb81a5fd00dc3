package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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

// typeFromRunbook runs the first block of commands under a heading.
func (l *lab) typeFromRunbook(heading, host string) string {
	l.t.Helper()
	_, section, _ := strings.Cut(string(must.Get(os.ReadFile("../docs/runbook.md"))), "\n## "+heading+"\n")
	_, block, _ := strings.Cut(section, "```sh\n")
	block, _, _ = strings.Cut(block, "```")
	cmd := exec.CommandContext(l.t.Context(), "sh", "-ec", `ferry() { "$FERRY" "$@"; }`+"\n"+block)
	cmd.Env = []string{"FERRY=" + l.bin, "FERRY_LAB=" + l.dir, "HOST=" + host}
	said, err := cmd.CombinedOutput()
	if err != nil {
		l.t.Fatalf("%s: %v\n%s", block, err, said)
	}
	return string(said)
}

func TestTheRunbookClearsADyingHostAndADeadOne(t *testing.T) {
	l := newLab(t, dyingHost).up()
	l.expect(3, "drain r0h0", "max_silence")
	if said := l.typeFromRunbook("A host is dying", "r0h0"); !strings.Contains(said, "is safe to power off") {
		t.Fatal(said)
	}

	dead := l.vm("gw-0").Host
	l.ferry("lab", "power", "off", dead)
	l.expect(0, "undrain r0h0")
	l.typeFromRunbook("A host has died", dead)
	if vm := l.vm("gw-0"); vm.Host == dead || vm.State != "running" {
		t.Fatalf("after the evacuation of %s, the VM is %+v", dead, vm)
	}
	l.wantPing(l.vm("gw-0"), "r0h0")
	l.ferry("lab", "power", "on", dead)
	l.eventuallyRuns("host", "up", dead)
	l.eventuallyRuns("audit")
}
