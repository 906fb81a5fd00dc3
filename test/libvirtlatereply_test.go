package test

import (
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// These tests restart libvirtd under a running domain, which the new daemon kills after nearly any error.

// stallInMidCommand leaves db's QEMU in a command that waits for the share, and kills libvirtd.
// The command stands in for any that waits for a disk.
func stallInMidCommand(l *libvirtLab, here *libvirtHost) (thaw func()) {
	here.adopt(diskXML(l.localImage(here), "raw", "vda", ""))
	command := `{"execute": "blockdev-add", "arguments": {"driver": "file", "node-name": "slow", "filename": "` + l.image("slow.raw", 'B') + `"}}`
	l.freeze(l.server)
	here.daemon("command", "virsh", "qemu-monitor-command", "db", command)
	l.eventually("the command has begun", func() bool { return here.succeeds("virsh domcontrol db | grep 'occupied ([1-9]'") })
	here.kill(here.pids("libvirtd", "/usr/sbin/libvirtd")...)
	return func() { syscall.Kill(l.server, syscall.SIGCONT) }
}

func (h *libvirtHost) requireRunningAfterReconnection() {
	h.t.Helper()
	h.sh("ls %s; virsh domstats db", h.shared) // which waits for the share, and then for the daemon's reconnection
	if state := h.sh("virsh domstate db --reason"); !strings.HasPrefix(state, "running") {
		h.t.Fatal("db is", state)
	}
}

// Bug 1006.
func TestADomainOutlastsALibvirtdThatDiesInMidCommand(t *testing.T) {
	for name, late := range map[string]bool{"QEMU answers before the next daemon": false, "QEMU answers the next daemon": true} {
		t.Run(name, func(t *testing.T) {
			l, here, _ := newLibvirtLab(t)
			thaw := stallInMidCommand(l, here)
			defer thaw()
			if late {
				defer time.AfterFunc(10*time.Second, thaw).Stop()
			} else {
				thaw()
			}
			here.startLibvirt()
			here.requireRunningAfterReconnection()
		})
	}
}

// Whether libvirt survives a late reply is a matter of chance, so this test takes the daemon's place.
// Four restarts in one stall are more than the monitor's queue has room for.
func TestNoDaemonHearsTheReplyToTheLastOnesCommand(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	thaw := stallInMidCommand(l, here)
	defer thaw()
	for range 4 {
		here.sh("%s - start - start", libvirt.DaemonHookPath)
	}
	path := strings.TrimSpace(here.sh("ls /var/lib/libvirt/qemu/domain-*-db/monitor.sock"))
	monitor := must.Get(net.Dial("unix", fmt.Sprintf("/proc/%d/root%s", here.anchor, path)))
	defer monitor.Close()
	fmt.Fprint(monitor, `{"execute": "qmp_capabilities", "id": "next"}`)
	defer time.AfterFunc(3*time.Second, thaw).Stop()
	must.Do(t, monitor.SetDeadline(time.Now().Add(2*time.Minute)))
	var reply struct{ ID string }
	for replies := json.NewDecoder(monitor); reply.ID == ""; {
		must.Do(t, replies.Decode(&reply))
	}
	if reply.ID != "next" {
		t.Errorf("the next daemon's first reply is that to %s", reply.ID)
	}
}

// Bug 1201.
func TestADomainOutlastsARestartOfLibvirtdWithAFullRunOrABrokenHook(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	restart := func() {
		t.Helper()
		here.kill(here.pids("libvirtd", "/usr/sbin/libvirtd")...)
		here.startLibvirt()
		here.requireRunningAfterReconnection()
	}
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.sh("cd /run/libvirt/qemu; mount -t tmpfs -o size=1M,nr_inodes=300 tmpfs /run/libvirt/qemu; cp -a ./* /run/libvirt/qemu")
	for _, fill := range []string{"cat /dev/zero >fill", "cat /dev/zero >>fill", "rm fill; while mktemp -p . >/dev/null; do :; done"} {
		here.attempt("cd /run/libvirt/qemu; %s", fill) // which fails once there is no room
		restart()
	}

	here.sh(`printf '#!/bin/sh\nkill -SEGV $$\n' | install /dev/stdin /run/crash; ln -sf /run/crash %s/hook`, here.data)
	restart()
	here.sh("virsh create /dev/stdin <<'END'\n%s\nEND", domainXML("other", ""))
	here.sh("virsh destroy db")
	if here.succeeds("virsh start db") {
		t.Error("an adopted domain has started although the hook crashed")
	}
}
