package keeper

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

// A SIGCONT must neither hang the keeper before QEMU's exec (bug 162), nor overwrite QEMU's errno (bug 188).
func TestNoSignalSpoilsTheStartOfQEMU(t *testing.T) {
	t.Parallel()
	r := start(t, counting(t), true)
	must.Do(t, r.VerifyDisk(t.Context(), must.Get(start(t, r.spec, false).DiskStatus()).Identity, testTimeout*10))
	session := must.Get(unix.Getsid(r.Memory().Pid))
	go func() {
		for rest := unix.NsecToTimespec(20_000); t.Context().Err() == nil; _ = unix.Nanosleep(&rest, nil) {
			_ = unix.Kill(-session, unix.SIGCONT) // fails only once the keeper has ended
		}
	}()
	for range 60 {
		hung := time.AfterFunc(testTimeout, func() { _ = r.kill() }) // which fails the call
		must.Do(t, r.UnloadDevices())
		hung.Stop()
	}
}
