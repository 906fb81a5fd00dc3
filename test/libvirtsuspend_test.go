package test

import (
	"fmt"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// awaitSwitchover returns once QEMU sends the devices of db, or has.
func (h *libvirtHost) awaitSwitchover() {
	h.sh(`until virsh qemu-monitor-command db query-migrate | grep -Eq '"(device|completed)"'; do sleep 0.05; done`)
}

// The second time, QEMU has come to its own pause too, and so has forgotten the suspend.
func TestASuspendJustBeforeThePauseOutlastsTheDeathOfTheKeeperAndLibvirt(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(here.qcow2("db", 'A'), "qcow2", "vda", ""))
	for _, switchesOver := range []bool{false, true} {
		var console string
		job, struck := fmt.Sprint("struck-", switchesOver), make(chan struct{})
		l.at(trace.Pausing, func() {
			here.suspendUnheard()
			if console = here.console("db"); !switchesOver {
				here.kill(here.pids("ferry-domain-keeper", l.bin, "libvirtd")...)
			}
			close(struck)
		})
		l.ferry("move", "db", "--to", there.name, "--id", job, "--detach")
		l.eventually("the move has come to its pause", func() bool { return l.hasStruck(result{}) })
		if <-struck; switchesOver {
			here.awaitSwitchover()
			here.kill(here.pids("ferry-domain-keeper", l.bin, "libvirtd")...)
		}
		here.startLibvirt()
		here.sh("until virsh domjobinfo db | grep -q None; do sleep 0.1; done")
		l.try("cancel", job)
		here.startAgent()
		l.eventually("the next keeper has left the guest suspended", here.isLeftSuspended)
		here.sh("virsh blockresize db vda 4M") // which needs the disk active
		if here.ticks("db"); here.console("db") != console || there.console("db") != "" {
			t.Fatal("the guest has run again in", job)
		}
		here.sh("virsh resume db")
		here.awaitTicks("db")
		l.eventually("the domain is listed as running", func() bool { return l.vm("db").State == "running" })
	}
}
