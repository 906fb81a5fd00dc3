package test

import (
	"bytes"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
)

// These tests show what can still go wrong in the last moments of a domain's move.

func TestNoPageChangesUnseenOnTheDestination(t *testing.T) {
	bug := knownbug.Expect(t, 943, "is called verified")
	defer bug.End()
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""), "--max-silence", "1m")
	stray := []byte("stray")
	l.at(trace.Committed, func() { there.writeUnlogged(stray) })
	l.moveDomain("move", "db", "--to", there.name)
	if bytes.HasPrefix(must.Get(there.guestMemory(tickerMemory))[unusedMemoryAt:], stray) {
		bug.Error("the guest has resumed with a page that its source never had, and is called verified")
	}
}

// The keeper is frozen, so that QEMU's pause comes before its abort.
func TestAGuestThatFallsAsleepJustBeforeItsPauseIsLeftAsleep(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	symptom := "^the move has woken the guest"
	if strings.Contains(here.sh("virsh version"), "QEMU 10.") {
		symptom = "^libvirt calls the sleeping guest running"
	}
	bug := knownbug.Expect(t, 128, symptom)
	defer bug.End()
	image := l.sleepyImage("db.raw")
	here.start("db", strings.Replace(domainXML("db", diskXML(image, "raw", "vda", "")), "<devices>", "<pm><suspend-to-mem enabled='yes'/></pm><devices>", 1))
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
	keeper, struck := here.pids("ferry-domain-keeper")[0], make(chan struct{})
	l.at(trace.Pausing, func() {
		defer close(struck)
		l.freeze(keeper)
		here.sh(`mark() { printf $1 | dd of=%s bs=1 seek=1024 conv=notrunc; }
			mark S; until virsh domstate db | grep pmsuspended; do sleep 0.05; done; mark W`, image)
	})
	l.moveUntil(struck)
	here.sh(`while virsh qemu-monitor-command db query-status | grep -q suspended; do sleep 0.05; done`)
	syscall.Kill(keeper, syscall.SIGCONT)
	if soon(func() bool { return strings.Contains(here.console("db")+there.console("db"), "W") }) {
		bug.Error("the move has woken the guest")
	} else if state := here.state("db"); !strings.HasPrefix(state, "pmsuspended") {
		if !strings.HasPrefix(state, "running") {
			t.Fatal("the sleeping guest is", state)
		}
		there.awaitRefusal("is asleep", "virsh dompmwakeup db")
		here.sh("virsh dompmwakeup db")
		here.awaitTicks("db")
		bug.Error("libvirt calls the sleeping guest", state)
	}
}
