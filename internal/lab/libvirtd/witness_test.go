package libvirtd

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

func TestAKilledQEMURanUntilItWasLastSeen(t *testing.T) {
	const trace = `7@100.000050:vm_state_notify running 1 reason 9 (running)
9@101.500000:vm_state_notify running 0 reason 7 (finish-migrate)
7@102.090000:vm_state_notify running 1 reason 9 (running)
`
	w := Witness{Dir: t.TempDir()}
	qemu := exec.Command("sh", "-c", `exec sh -c 'read line' db.example.$$`+traceSuffix)
	input := must.Get(qemu.StdinPipe())
	must.Do(t, qemu.Start())
	must.Do(t, os.WriteFile(filepath.Join(w.Dir, fmt.Sprint("db.example.", qemu.Process.Pid, traceSuffix)), []byte(trace), 0o600))
	began := time.Now()
	must.Do(t, wait.Until(t.Context(), func() error {
		if len(w.Look()) == 0 {
			return os.ErrNotExist
		}
		return nil
	}))
	killed := time.Now()
	input.Close()
	_ = qemu.Wait() // its read has failed

	copies := must.Get(w.Copies())
	if len(copies) != 1 || copies[0].VM != "db.example" || len(copies[0].Runs) != 2 || len(w.Look()) > 0 {
		t.Fatalf("%+v", copies)
	}
	lastSeen := copies[0].Runs[1].To
	want := []witness.Run{{From: time.UnixMicro(100_000_050), To: time.UnixMilli(101_500), Paused: true}, {From: time.UnixMilli(102_090), To: lastSeen}}
	if !slices.Equal(copies[0].Runs, want) || lastSeen.Before(began) || lastSeen.After(killed) {
		t.Errorf("the guest ran %+v, and its QEMU was killed at %v", copies[0].Runs, killed)
	}
}
