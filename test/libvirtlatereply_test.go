package test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/knownbug"
)

// Bug 1006. A command that opens a file on a stalled share stands in for one of Ferry's that waits for a disk.
func TestADomainOutlastsALibvirtdThatDiesInMidCommand(t *testing.T) {
	for name, late := range map[string]bool{"QEMU answers before the next daemon": false, "QEMU answers the next daemon": true} {
		t.Run(name, func(t *testing.T) {
			l, here, _ := newLibvirtLab(t)
			here.adopt(diskXML(l.localImage(here), "raw", "vda", ""))
			command := `{"execute": "blockdev-add", "arguments": {"driver": "file", "node-name": "slow", "filename": "` + l.image("slow.raw", 'B') + `"}}`
			thaw := func() { syscall.Kill(l.server, syscall.SIGCONT) }
			l.freeze(l.server)
			defer thaw()
			here.daemon("command", "virsh", "qemu-monitor-command", "db", command)
			l.eventually("the command has begun", func() bool { return here.succeeds("virsh domcontrol db | grep 'occupied ([1-9]'") })
			here.kill(here.pids("libvirtd", "/usr/sbin/libvirtd")...)
			if late {
				defer time.AfterFunc(10*time.Second, thaw).Stop()
			} else {
				thaw()
			}
			here.startLibvirt()
			here.sh("ls %s; virsh domstats db", l.shared) // which waits for the share, and then for the daemon's reconnection
			fail := t.Error
			if late {
				bug := knownbug.Expect(t, 1006, `shut off \(daemon\)`)
				defer bug.End()
				fail = bug.Error
			}
			if state := here.sh("virsh domstate db --reason"); !strings.HasPrefix(state, "running") {
				fail("db is", state)
			}
		})
	}
}
