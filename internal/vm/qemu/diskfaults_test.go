package qemu

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// A request fails, and QEMU is then stuck in a flush for longer than the keeper waits for an answer.
// A second cont would find the guest running, and could cancel the stop for its next failure.
func TestAContThatIsNotAnsweredIsNotSentAgain(t *testing.T) {
	for name, resume := range map[string]func(*driver){
		"after a disk's error": func(d *driver) { d.faults.retryAt = time.Time{}; d.tendDisk() },
		"after a pause":        func(d *driver) { _ = d.cont() }, // the keeper calls it until it works
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ends := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
			ours, theirs := os.NewFile(uintptr(ends[0]), "monitor"), os.NewFile(uintptr(ends[1]), "QEMU")
			defer theirs.Close()
			say := func(lines ...string) { must.Get(theirs.WriteString(strings.Join(lines, "\n") + "\n")) }
			say(`{"QMP": {}}`, `{"id": 1}`)
			d := &driver{disk: new(disk.Disk), route: route{path: direct}}
			d.monitor = must.Get(NewMonitor(ours, d.handleEvent))

			say(`{"event": "RESUME"}`, `{"event": "BLOCK_IO_ERROR"}`, `{"event": "STOP"}`)
			d.monitor.HearEvents()
			resume(d)
			resume(d)
			say(`{"event": "RESUME"}`, `{"id": 2}`)
			resume(d)

			ours.Close()
			if told := string(must.Get(io.ReadAll(theirs))); strings.Count(told, `"cont"`) != 1 {
				t.Errorf("want one cont, and QEMU was told %s", told)
			}
		})
	}
}
