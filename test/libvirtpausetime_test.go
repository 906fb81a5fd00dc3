package test

import (
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestADomainsPauseIsReportedFromWhenQEMUBeganIt(t *testing.T) {
	const frozen = 3 * time.Second
	l, here, _ := newLibvirtLab(t)
	daemon := here.holdInThePause(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	time.Sleep(frozen)
	syscall.Kill(daemon, syscall.SIGCONT)
	var pause []string
	l.eventually("an event gives the pause", func() bool {
		pause = regexp.MustCompile(` pause=(\S+)`).FindStringSubmatch(l.ferry("events"))
		return pause != nil
	})
	if must.Get(time.ParseDuration(pause[1])) < frozen {
		t.Errorf("the guest was paused for over %v, and its move says %s", frozen, pause[1])
	}
}
