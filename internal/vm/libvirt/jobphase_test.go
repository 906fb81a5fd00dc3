package libvirt

import (
	"os"
	"path/filepath"
	"runtime"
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

// Bug 814.
func TestAPhaseProvesNothingIfItsDaemonHadNoRoomForTheNext(t *testing.T) {
	dir := t.TempDir()
	runtime.LockOSThread() // for good, so that the mounts end with the test
	must.Do(t, unix.Unshare(unix.CLONE_NEWNS))
	must.Do(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	d := Daemon(filepath.Join(dir, "libvirt-sock"))
	must.Do(t, os.Mkdir(d.pidFiles(), 0o700))
	for options, proves := range map[string]bool{"size=4k": false, "nr_inodes=2": false, "size=16m": true, "size=0,nr_inodes=0": true} {
		must.Do(t, unix.Mount("run", d.pidFiles(), "tmpfs", 0, options))
		must.Do(t, os.WriteFile(filepath.Join(d.pidFiles(), "db.xml"), []byte("<job async='migration in' phase='prepare'/>"), 0o600))
		if d.DiedBeforeFinish("db") != proves {
			t.Errorf("with %s, the phase counts as proof: %v", options, !proves)
		}
		must.Do(t, unix.Unmount(d.pidFiles(), 0))
	}
}
