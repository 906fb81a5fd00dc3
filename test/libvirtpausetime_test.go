package test

import (
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestADomainsPauseIsReportedFromWhenQEMUBeganIt(t *testing.T) {
	checkHeldPauseIsReported(t, func(_ *libvirtHost, daemon int) { syscall.Kill(daemon, syscall.SIGCONT) })
}

// Bug 563. Nobody ever hears QEMU's event.
func TestADomainsPauseIsReportedIfLibvirtDiesBeforeItTells(t *testing.T) {
	checkHeldPauseIsReported(t, func(h *libvirtHost, _ int) { domainFaults["kill libvirtd"](h) })
}

func checkHeldPauseIsReported(t *testing.T, end func(h *libvirtHost, daemon int)) {
	const frozen = 3 * time.Second
	l, here, _ := newLibvirtLab(t)
	daemon := here.holdInThePause(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	time.Sleep(frozen)
	end(here, daemon)
	var pause []string
	l.eventually("an event gives the pause", func() bool {
		pause = regexp.MustCompile(` pause=(\S+)`).FindStringSubmatch(l.ferry("events"))
		return pause != nil
	})
	if must.Get(time.ParseDuration(pause[1])) < frozen {
		t.Errorf("the guest was paused for over %v, and its move says %s", frozen, pause[1])
	}
}
