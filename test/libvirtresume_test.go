package test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// The destination loses power after the commit. Its guest writes at every tick, if it has run.
func TestAnInDoubtDomainIsResumedOnlyOnADiskThatNobodyHasWritten(t *testing.T) {
	for _, phase := range []trace.Phase{trace.Committed, trace.Resumed} {
		t.Run(string(phase), func(t *testing.T) {
			l, here, there := newLibvirtLab(t)
			here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
			cut := make(chan struct{})
			l.at(phase, func() {
				// The guest prints a tick after each write.
				for end := time.Now().Add(time.Minute); phase == trace.Resumed && len(there.ticks("db")) < 2 && time.Now().Before(end); {
				}
				there.cutPower()
				close(cut)
			})
			l.moveUntil(cut)
			l.try("cancel", "struck") // or the job would move the domain once it is recovered
			there.boot()
			l.eventually("the domain is in doubt", func() bool { return l.vm("db").State == "in-doubt" })
			r := l.try("recover", "db", "--resume", "--fenced")
			if phase == trace.Committed {
				here.awaitTicks("db")
			} else if r.code == 0 || !strings.Contains(r.String(), "has been written since") {
				t.Errorf("the domain wrote on its destination, and ferry recover gave: %v", r)
			}
		})
	}
}

func TestRecoveryDoesNotSayThatADomainRunsBeforeLibvirtHasResumedIt(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	cut := make(chan struct{})
	l.at(trace.Committed, func() {
		there.cutPower()
		close(cut)
	})
	l.moveUntil(cut)
	l.try("cancel", "struck") // or the job would move the domain once it is recovered
	l.eventually("the domain is in doubt", func() bool { return l.vm("db").State == "in-doubt" })
	here.kill(here.pids("libvirtd")...)
	if r := l.try("recover", "db", "--resume", "--fenced"); r.code == 0 || !strings.Contains(r.String(), "libvirt has not resumed it") {
		t.Errorf("libvirtd is down, and ferry recover gave: %v", r)
	}
	here.startLibvirt()
	here.awaitTicks("db")
}
