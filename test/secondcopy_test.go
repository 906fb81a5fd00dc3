package test

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// Bug 516. The agent runs out of descriptors once it has started the keeper, and so cannot kill the guest at once.
func TestAFailedBootLeavesNoGuestRunning(t *testing.T) {
	l := newLab(t, fourHosts).up()
	db := "db" + strings.ToLower(rand.Text()) // a hypervisor has no environment that would show its lab
	runs := func(program string) bool {
		return slices.ContainsFunc(must.Get(filepath.Glob("/proc/[0-9]*/cmdline")), func(path string) bool {
			command, _ := os.ReadFile(path) // the process may have ended
			return strings.HasPrefix(string(command), program+"\x00"+db+"\x00")
		})
	}
	l.ferry("vm", "create", db, "--memory", "16MiB", "--at", "r0h1")
	agent := l.pid("r0h1")
	var usual unix.Rlimit
	must.Do(t, unix.Prlimit(agent, unix.RLIMIT_NOFILE, nil, &usual))
	l.eventually("a guest has outlived the keeper of a boot that then fails", func() bool { // the test may be too late to catch a keeper
		l.eventuallyRuns("vm", "stop", db, "--force")
		l.eventually("the guest has ended", func() bool { return !runs("ferry-standin") && !runs("ferry-keeper") })
		started := make(chan result, 1)
		go func() { started <- l.try("vm", "start", db, "--at", "r0h1") }()
		keeper := 0
		for keeper == 0 && len(started) == 0 {
			keeper = childNamed(agent, "ferry-keeper\x00")
		}
		if keeper == 0 {
			return false
		}
		must.Do(t, syscall.Kill(keeper, syscall.SIGSTOP))
		time.Sleep(time.Second) // for the agent to give its order
		must.Do(t, unix.Prlimit(agent, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 10, Max: usual.Max}, nil))
		must.Do(t, syscall.Kill(keeper, syscall.SIGCONT))
		soon(func() bool { return syscall.Kill(keeper, 0) != nil || len(started) > 0 }) // the agent kills it
		time.Sleep(time.Second)
		outlived := runs("ferry-standin")
		must.Do(t, unix.Prlimit(agent, unix.RLIMIT_NOFILE, &usual, nil))
		return (<-started).code == 3 && outlived
	})
	if runs("ferry-standin") {
		t.Error("the boot was refused, and its guest runs")
	}
	l.eventuallyRuns("vm", "start", db, "--at", "r0h1")
}

// childNamed returns a child whose command line begins so, or 0. It is far quicker than lab.process.
func childNamed(parent int, command string) int {
	for _, thread := range must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent))) {
		children, _ := os.ReadFile(thread) // the thread may have ended
		for child := range strings.FieldsSeq(string(children)) {
			if text, _ := os.ReadFile("/proc/" + child + "/cmdline"); strings.HasPrefix(string(text), command) {
				return must.Get(strconv.Atoi(child))
			}
		}
	}
	return 0
}

// Bug 516. An earlier release could lose sight of a copy, and boot another. Here the first is hidden from one agent.
func TestAnAgentAdoptsOnlyTheLaterOfTwoCopies(t *testing.T) {
	l := newLab(t, twoKeepers).up()
	older, _ := l.process("ferry-keeper", "stuck-0")
	anchor, _ := l.process("ferry-keeper", "well-0")
	olderGuest := l.hypervisorOf("stuck-0")
	sh := func(script string) {
		t.Helper()
		script = fmt.Sprintf("cd %s/keepers; %s", runDirOf("r0h0"), script)
		if out, err := exec.Command("nsenter", "--target", strconv.Itoa(anchor), "--mount", "--net", "sh", "-ec", script).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", script, err, out)
		}
	}
	tap := borrowTAP(t, older)
	_, name, _ := strings.Cut(string(must.Get(os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", ipc.Descriptor(tap))))), "iff:")
	tap.Close()
	must.Do(t, syscall.Kill(l.pid("r0h0"), syscall.SIGSTOP))
	sh(`mkdir ../hidden; copy=$(grep -l stuck-0 *.spec); mv ${copy%.spec}.* ../hidden; ip link delete ` + strings.TrimSpace(name))
	l.restartAgent("r0h0", anchor)
	l.eventuallySays("vm list stuck-0", "lost")
	l.eventuallyRuns("vm", "start", "stuck-0", "--at", "r0h0")

	sh("mv ../hidden/* .")
	l.restartAgent("r0h0", anchor)
	l.eventuallySays("audit", "r0h0 holds two copies of stuck-0")
	l.eventually("the agent has found the older copy", func() bool { return strings.Contains(l.restartedLog("r0h0"), "an older copy") })
	l.eventuallyRuns("move", "stuck-0", "well-0", "--to", "r1h0")
	l.expect(3, "host check r0h0 --wait 0", "NOT safe", "stuck-0")

	must.Do(t, syscall.Kill(olderGuest, syscall.SIGKILL))
	l.expect(0, "drain r0h0", "safe to power off")
	l.expect(0, "vm list stuck-0", "running")
}

// Bug 664. The disk is read-only, so no lock would stop a second copy.
func TestNoHostKeepsADomainThatHasBootedElsewhere(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "<readonly/>"))
	here.sh("virsh managedsave db")
	l.eventuallySays("vm list db", "stopped")
	l.expect(0, "vm start db --at r1h0 --lose-state")
	l.eventually("the first host has given the domain up", func() bool { return here.state("db") == "" })

	// This time the host is still holding the definition when a move back begins.
	l.expect(0, "vm stop db --force")
	there.sh("mount --bind /etc/libvirt/qemu/db.xml /etc/libvirt/qemu/db.xml; nsenter -t $(cat /run/libvirt/qemu/driver.pid) -m mountpoint /etc/libvirt/qemu/db.xml")
	l.expect(0, "vm start db --at r0h0")
	there.sh("virsh dominfo db; umount /etc/libvirt/qemu/db.xml")
	struck := make(chan struct{})
	l.at(trace.Copying, func() { l.try("cancel", "struck"); close(struck) })
	l.moveUntil(struck)
	l.try("attach", "struck")
	l.eventually("the move has left nothing", func() bool { return there.succeeds(`[ -z "$(ls %s/moving)" ]`, there.data) })
	if l.vm("db").Host != here.name || there.succeeds("virsh start db") {
		t.Errorf("the domain is %s's, and libvirt has it on %s as %q", l.vm("db").Host, there.name, there.state("db"))
	}
}
