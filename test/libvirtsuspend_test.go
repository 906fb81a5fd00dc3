package test

import (
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/knownbug"
)

func TestASuspendJustBeforeThePauseOutlastsTheDeathOfTheKeeperAndLibvirt(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	bug := knownbug.Expect(t, 270, "the guest runs again")
	defer bug.End()
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	struck := make(chan struct{})
	l.at(trace.Pausing, func() {
		here.suspendUnheard()
		here.kill(here.pids("ferry-domain-keeper", l.bin, "libvirtd")...)
		close(struck)
	})
	l.moveUntil(struck)
	here.startLibvirt()
	if soon(func() bool { return here.ticks("db") != "" }) {
		bug.Error("the guest runs again")
	}
}
