package test

import (
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// In these tests libvirtd is stopped as `systemctl stop` does it, and nobody kills it.

func TestALibvirtThatIsStoppedInAMoveEndsAndKeepsNoGuestPaused(t *testing.T) {
	t.Parallel()
	for side, phase := range map[string]trace.Phase{"source": trace.Transferred, "destination": trace.Copying} {
		t.Run(side, func(t *testing.T) {
			l, here, there := newLibvirtLab(t)
			here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
			victim, struck := map[string]*libvirtHost{"source": here, "destination": there}[side], make(chan struct{})
			l.at(phase, func() {
				victim.stopLibvirt()
				close(struck)
			})
			l.moveUntil(struck)
			l.eventually("libvirtd has ended", func() bool { return len(victim.pids("libvirtd")) == 0 })
			l.eventually("the guest runs", func() bool { return here.ticks("db") != "" || there.ticks("db") != "" })
		})
	}
}

// stopLibvirt returns once libvirtd takes no more clients.
func (h *libvirtHost) stopLibvirt() {
	for _, pid := range h.pids("libvirtd") {
		syscall.Kill(pid, syscall.SIGTERM)
	}
	h.sh("while timeout 1 virsh list; do sleep 0.02; done")
}
