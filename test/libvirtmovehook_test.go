package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

// wrappedHook logs each call of the shipped example but for checks, and then runs any script that the test has left for that call.
const wrappedHook = `#!/bin/sh -e
[ $1 = check ] || echo $1 >>/var/lib/calls
SITE=%[1]s %[1]s/example $1
[ ! -f /var/lib/$1 ] || . /var/lib/$1
`

// newLabWithExampleHook has the volume db.raw attached to its first host.
func newLabWithExampleHook(t *testing.T) (l *libvirtLab, here, there *libvirtHost) {
	l, here, there = newLibvirtLab(t)
	must.Do(t, os.WriteFile(filepath.Join(l.behind, "example"), must.Get(os.ReadFile("../deploy/examples/move-hook")), 0o755))
	must.Do(t, os.WriteFile(filepath.Join(l.behind, "hook"), fmt.Appendf(nil, wrappedHook, l.shared), 0o755))
	for _, h := range l.hosts {
		h.agent = append(h.agent, "--move-hook", l.shared+"/hook")
		h.confine("/var/log/instance", "/var/lib/volumes", "/var/log/cold.console")
	}
	here.sh("mkdir -p %s/volumes %[1]s/records /var/lib/volumes/r0h0 /var/log/instance", l.shared)
	here.sh("ln -s %s /var/lib/volumes/r0h0/", l.image("volumes/db.raw", 'A'))
	return l, here, there
}

// Bug 554.
func TestTheExampleMoveHookDetachesAVolumeOnlyAfterItsLastDomain(t *testing.T) {
	l, here, there := newLabWithExampleHook(t)
	const volume = "/var/lib/volumes/r0h0/db.raw"
	for _, name := range []string{"one", "two"} {
		here.adoptOther(name, diskXML(volume, "raw", "vda", "<readonly/>"), "/var/log/"+name+".console", "/var/log/instance/"+name)
	}
	l.expect(0, "move one --to r1h0")
	l.eventually("leave has ended", func() bool { return here.succeeds("grep leave /var/lib/calls; ! ls -d %s/move-hook/*-*", here.data) })
	here.sh("[ -e %s ]", volume)
	l.expect(0, "drain r0h0", "safe to power off")
	here.sh("[ ! -L %s ]", volume)
	there.sh("[ -e /var/lib/volumes/r1h0/db.raw ]")
}

func TestTheExampleMoveHookFollowsADomainThroughRefusalsAndCrashes(t *testing.T) {
	l, here, there := newLabWithExampleHook(t)
	here.adopt(diskXML("/var/lib/volumes/r0h0/db.raw", "raw", "vda", "") + "<parallel type='pty'><log file='/var/log/instance/console.log'/></parallel>")

	awaitCalls := func(h *libvirtHost, want string) {
		t.Helper()
		l.eventually(h.name+" owes no call", func() bool { return !h.succeeds("ls %s/move-hook/*/live.xml | grep -v checks", h.data) })
		if calls := h.sh("touch /var/lib/calls; uniq /var/lib/calls | tail -n %d | xargs; rm /var/lib/calls", max(len(strings.Fields(want)), 1)); calls != want {
			t.Fatalf("the hook of %s was last called for %q, want %q", h.name, calls, want)
		}
	}
	checkOnlyOn := func(owner, other *libvirtHost) {
		t.Helper()
		if owner.awaitTicks("db")[0] != 'A' || other.succeeds("ls /var/lib/volumes/*/db.raw") || owner.sh("cat %s/records/*", l.shared) != owner.name {
			t.Fatal("the volume or the record is not only", owner.name+"'s")
		}
	}

	// A refusal reaches the dry run, and edits are vetted there and in the move.
	there.sh("echo 'echo the quota is used up >&2; exit 1' >/var/lib/check")
	there.awaitRefusal("the quota is used up")
	there.sh("echo 'sed -i s,/var/log/instance/console.log,/etc/motd, live.xml' >/var/lib/check")
	there.awaitRefusal("/etc/motd", "ferry allow logs:/etc/motd")
	there.sh("mv /var/lib/check /var/lib/prepare")
	l.moveUntilRefused("/etc/motd")
	awaitCalls(there, "prepare undo")
	there.sh("echo 'ln -sf %s /var/lib/volumes/r1h0/db.raw' >/var/lib/prepare", l.image("other.raw", 'B'))
	l.try("move", "db", "--to", there.name, "--id", "another-disk", "--detach")
	l.eventuallySays("explain another-disk db", "is another file here")
	l.try("cancel", "another-disk")
	l.try("attach", "another-disk")
	awaitCalls(there, "prepare undo")
	awaitCalls(here, "")
	there.sh("rm /var/lib/prepare; [ ! -e /var/log/instance ] && [ ! -L /var/lib/volumes/r1h0/db.raw ]")

	// A commit that fails is named, and outlasts its agent.
	there.sh("echo 'echo the database is down >&2; exit 1' >/var/lib/commit")
	l.ferry("move", "db", "--to", there.name)
	l.eventuallySays("audit", "the database is down")
	there.kill(there.pids(l.bin)...)
	there.sh("rm /var/lib/commit; flock %s/move-hook/*-*-* rm %s/records/*", there.data, l.shared)
	there.startAgent()
	awaitCalls(there, "prepare commit")
	awaitCalls(here, "leave")
	checkOnlyOn(there, here)

	// A destination that loses power in the pause undoes its prepare once it is back.
	cut := make(chan struct{})
	l.at(trace.Paused, func() {
		here.cutPower()
		close(cut)
	})
	l.ferry("move", "db", "--to", here.name, "--id", "back", "--detach")
	l.eventually("the move has come to its pause", func() bool { return l.hasStruck(result{}) })
	<-cut
	l.try("cancel", "back")
	here.boot()
	awaitCalls(here, "prepare undo")
	awaitCalls(there, "")
	checkOnlyOn(there, here)

	// A domain that is shut off keeps its disks and its definition unless its destination is prepared.
	const image = "/var/lib/libvirt/images/cold.raw"
	for _, h := range l.hosts {
		h.sh("mkdir -p %s", filepath.Dir(image))
	}
	here.sh("cp %s %s", l.image("cold.raw", 'C'), image)
	here.start("cold", domainXML("cold", diskXML(image, "raw", "vda", "")))
	l.ferry("vm", "adopt", "cold", "--at", here.name)
	here.sh("virsh destroy cold")
	l.eventually("the domain is stopped", func() bool { return l.vm("cold").State == "stopped" })
	there.sh("echo 'exit 1' >/var/lib/prepare")
	l.ferry("drain", here.name, "--id", "refusal", "--detach")
	l.eventually("the prepare is undone", func() bool { return there.succeeds("grep undo /var/lib/calls") })
	l.try("cancel", "refusal")
	if r := l.try("attach", "refusal"); here.state("cold") == "" || l.vm("cold").Host != here.name {
		t.Fatal("the domain has left its source, although its prepare failed:", r)
	}
	there.sh("echo 'sed -i s,cold.console,instance/edited.console, persistent.xml' >/var/lib/prepare; echo 'echo $FERRY_FROM >>/var/lib/calls' >/var/lib/commit")
	here.sh("echo 'sleep 7' >/var/lib/leave") // which is longer than a drain waits for anything else
	if said := l.ferry("drain", here.name); !strings.Contains(said, here.name+" is safe to power off") {
		t.Error("a drain whose leave is slow said:", said)
	}
	awaitCalls(there, "prepare commit "+here.name)
	awaitCalls(here, "leave")
	there.sh("virsh start cold; [ -e /var/log/instance/edited.console ]")
}

// Bug 553.
func TestNoLateCommitFollowsABootOnAnotherHost(t *testing.T) {
	l, here, there := newLabWithExampleHook(t)
	here.adopt(diskXML("/var/lib/volumes/r0h0/db.raw", "raw", "vda", ""))
	there.sh("echo 'echo the database is down >&2; exit 1' >/var/lib/commit")
	l.expect(0, "vm stop db --force")
	l.expect(0, "vm start db --at r1h0")
	l.eventuallySays("audit", "the database is down")
	l.expect(0, "vm stop db --force")
	l.expect(3, "vm start db --at r0h0", "the database is down")

	l.expect(0, "vm start db --at r1h0")
	there.powerOff()
	l.expect(0, "host evacuate r1h0 --fenced")
	record := func() string { return here.sh("cat %s/records/*", l.shared) }
	l.eventually("the first host has committed", func() bool { return record() == here.name })
	there.sh("rm /var/lib/commit")
	there.startLibvirt()
	there.daemon("agent", there.agent...)
	l.eventually("no call is owed", func() bool { return !there.succeeds("ls -d %s/move-hook/*-*", there.data) })
	if record() != here.name {
		t.Error("the outside record names", record())
	}
}

// Bug 553.
func TestALeaveFollowsTheBootOfATransientDomainOnAnotherHost(t *testing.T) {
	l, here, there := newLabWithExampleHook(t)
	here.adopt(diskXML("/var/lib/volumes/r0h0/db.raw", "raw", "vda", ""))
	here.endUnseen(func() { here.sh("virsh destroy db") })
	here.sh("echo 'echo $FERRY_MOVE >/var/lib/told' >/var/lib/leave")
	there.sh("echo 'echo $FERRY_MOVE >/var/lib/told' >/var/lib/prepare")
	l.expect(0, "vm start db --at r1h0")
	there.awaitTicks("db")
	l.eventually("the volume is detached", func() bool { return here.succeeds("[ ! -L /var/lib/volumes/r0h0/db.raw ]") })
	l.eventually("both hosts are told of the same move", func() bool { return here.succeeds("grep -x '%s' /var/lib/told", there.sh("grep . /var/lib/told")) })
}
