// Package drivetest gives a test drives whose power it can cut. The test needs root.
package drivetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/drive"
	"github.com/tallowmere/ferry/internal/system/must"
)

const roleVariable = "FERRY_DRIVETEST_ROLE"

// Main is the package's TestMain. It runs the tests in a mount namespace of their own.
func Main(m *testing.M) {
	switch role := os.Getenv(roleVariable); {
	case role == "server":
		exit(drive.Serve(os.Stdin, os.Stdout))
	case role == "tests", os.Getuid() != 0:
		os.Exit(m.Run())
	}
	runtime.LockOSThread() // which the child's parent-death signal is tied to
	tests := self("tests")
	tests.Args, tests.Stdout, tests.Stderr = os.Args, os.Stdout, os.Stderr
	tests.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	exit(tests.Run())
}

func exit(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	syscall.Exit(0) // without the race detector's second of sleep
}

func self(role string) *exec.Cmd {
	cmd := exec.Command("/proc/self/exe")
	cmd.Env = append(os.Environ(), roleVariable+"="+role)
	return cmd
}

// A Drive is mounted at Dir until its test ends.
type Drive struct {
	*drive.Drive
	Dir string

	t     testing.TB
	image string
}

// New returns an empty drive, which will lose every unsynced write at its first cut.
func New(t testing.TB, size fleet.Bytes) *Drive {
	home := t.TempDir()
	d := &Drive{t: t, Dir: filepath.Join(home, "mounted"), image: filepath.Join(home, "image")}
	must.Do(t, drive.Format(d.image, size))
	d.mount(0)
	t.Cleanup(func() {
		if d.Drive != nil {
			must.Do(t, d.CutPower())
		}
	})
	return d
}

func (d *Drive) mount(seed uint64) {
	var err error
	d.Drive, err = drive.Mount(d.image, d.Dir, self("server"), seed)
	must.Do(d.t, err)
}

// Reboot cuts the power, and restores it. The seed is for the cut after this one.
func (d *Drive) Reboot(seed uint64) {
	must.Do(d.t, d.CutPower())
	d.mount(seed)
}
