package qemu

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

// stoppedIn returns the driver of a process whose monitor has said STOP, and gives one run state.
// Only KVM can make the real QEMU halt a guest for good.
func stoppedIn(t *testing.T, state string) *driver {
	runtime.LockOSThread() // the process lasts as long as this thread
	ends := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	ours, theirs := os.NewFile(uintptr(ends[0]), "monitor"), os.NewFile(uintptr(ends[1]), "monitor")
	t.Cleanup(func() { ours.Close() })
	go func() {
		defer theirs.Close()
		fmt.Fprintln(theirs, `{"QMP": {}}`)
		fmt.Fprintln(theirs, `{"event": "STOP", "timestamp": {"seconds": 1}}`)
		var command struct{ ID int }
		for commands := json.NewDecoder(theirs); commands.Decode(&command) == nil; {
			fmt.Fprintf(theirs, `{"id": %d, "return": {"status": %q}}`+"\n", command.ID, state)
		}
	}()
	d := &driver{Process: must.Get(hypervisor.Machine{}.Spawn(exec.Command("sleep", "600")))}
	t.Cleanup(func() { d.Kill(); d.Wait() })
	d.monitor = must.Get(NewMonitor(ours, d.handleEvent))
	return d
}

func TestOnlyAGuestThatCanGoOnCountsAsRunning(t *testing.T) {
	for state, want := range map[string]bool{"running": true, "io-error": true, "paused": false, "inmigrate": false, "internal-error": false} {
		if running, err := stoppedIn(t, state).Probe(); running != want || err != nil {
			t.Errorf("in the state %s, running is %t, %v", state, running, err)
		}
	}
}

func TestAGuestThatIsHaltedForGoodIsEnded(t *testing.T) {
	for state, want := range map[string]string{"internal-error": "SIGKILL", "paused": "SIGTERM", "io-error": "SIGTERM"} {
		d := stoppedIn(t, state)
		d.tendHalt()
		must.Do(t, unix.Kill(d.Pid, unix.SIGTERM))
		if how := d.Wait(); !strings.Contains(how, want) {
			t.Errorf("in the state %s, the hypervisor %s", state, how)
		}
	}
}
