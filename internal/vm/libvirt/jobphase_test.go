package libvirt

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 814.
func TestAPhaseProvesNothingWhileItsDaemonLives(t *testing.T) {
	d := Daemon(filepath.Join(t.TempDir(), "libvirt-sock"))
	must.Do(t, os.Mkdir(d.pidFiles(), 0o700))
	save := func(name string, phase Phase) {
		must.Do(t, os.WriteFile(filepath.Join(d.pidFiles(), name+".xml"), []byte("<job type='none' async='migration in' phase='"+phase+"'/>"), 0o600))
	}
	save("waiting", Prepared)
	save("begun", Finishing)
	lock := must.Get(os.Create(filepath.Join(d.pidFiles(), "driver.pid")))
	defer lock.Close()
	must.Do(t, unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	if d.DiedBeforeFinish("waiting") {
		t.Error("a daemon that may yet run the guest passes for dead")
	}
	must.Do(t, unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
	if !d.DiedBeforeFinish("waiting") || d.DiedBeforeFinish("begun") {
		t.Error("a dead daemon is not judged by its phase")
	}
}
