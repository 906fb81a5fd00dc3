package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	ferrylab "github.com/tallowmere/ferry/internal/lab"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

// An ownQEMULab has one guest on r0h0. Its hosts run a copy of QEMU that the test may change.
type ownQEMULab struct {
	*lab
	prefix, program string
}

func newOwnQEMULab(t *testing.T) ownQEMULab {
	l := ownQEMULab{lab: newLab(t, "fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}"), prefix: must.Get(os.MkdirTemp("/var/tmp", "qemu-"))}
	t.Cleanup(func() { os.RemoveAll(l.prefix) })
	l.program = filepath.Join(l.prefix, "bin", qemu.Program)
	l.change("chmod 755 . && mkdir bin && ln -s /usr/lib /usr/share .")
	l.install()
	up := l.command("lab", "up", l.file)
	up.Env = append(up.Env, "PATH="+filepath.Dir(l.program)+":"+os.Getenv("PATH"))
	if out, err := up.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	disk := filepath.Join(filepath.Dir(l.file), "disk.raw")
	must.Do(t, os.WriteFile(disk, make([]byte, fleet.MiB), 0o600))
	l.ferry("vm", "create", "guest", "--at", "r0h0", "--memory", "64MiB", "--max-silence", "3s", "--disk", disk)
	return l
}

func (l ownQEMULab) change(script string) {
	cmd := exec.Command("sh", "-c", script)
	cmd.Dir = l.prefix
	if out, err := cmd.CombinedOutput(); err != nil {
		l.t.Fatalf("%s: %v: %s", script, err, out)
	}
}

// install replaces the program as a package manager does.
func (l ownQEMULab) install() {
	l.change("cp " + must.Get(exec.LookPath(qemu.Program)) + " new && mv new " + l.program)
}

// logged counts a text in the logs of all the lab's daemons.
func (l ownQEMULab) logged(text string) (times int) {
	for _, log := range must.Get(filepath.Glob(filepath.Join(ferrylab.LogDir(l.dir), "r?h?.log"))) {
		times += strings.Count(string(must.Get(os.ReadFile(log))), text)
	}
	return times
}

// running counts the processes that run a program.
func running(program string) (processes int) {
	for _, link := range must.Get(filepath.Glob("/proc/*/exe")) {
		if target, _ := os.Readlink(link); target == program {
			processes++
		}
	}
	return processes
}

// Bug 162.
func TestAQEMUThatNeverGreetsIsGivenUpAndTheMoveIsTriedAgain(t *testing.T) {
	l := newOwnQEMULab(t)
	mute := filepath.Join(l.prefix, "sleep")
	l.change(`cp /usr/bin/sleep . && printf '#!/bin/sh\ncase "$*" in *-incoming*) exec ` + mute + ` 1000; esac\nexec /usr/bin/` + qemu.Program + ` "$@"' >new && chmod 755 new && mv new ` + l.program)
	l.ferry("move", "guest", "--to", "r1h0", "--id", "m", "--deadline", "3m", "--detach")
	l.until("a QEMU hangs", func() bool { return running(mute) > 0 })
	l.install()

	l.ferry("attach", "m")
	if host := l.vm("guest").Host; host != "r1h0" || running(mute) > 0 {
		t.Errorf("the guest is on %s, and %d QEMUs still hang", host, running(mute))
	}
	if l.logged("qemu.NewMonitor") == 0 {
		t.Error("no log shows where the keeper waited")
	}
}

// Bug 167.
func TestAPreparedGuestResumesInTheQEMUThatIsInstalledAtItsDrain(t *testing.T) {
	l := newOwnQEMULab(t)
	l.ferry("drain", "r0", "--prepare")
	l.install()
	if running(l.program) > 0 {
		t.Fatal("the prepared copy has the new QEMU already")
	}
	l.ferry("drain", "r0")
	if running(l.program) != 1 {
		t.Error("the guest does not run in the new QEMU")
	}
	if l.logged("the staged copy is discarded") > 0 {
		t.Error("the prepared copy was not kept")
	}
}

func TestAGuestThatItsDestinationCannotLoadIsToldWhyAndNotPausedAgain(t *testing.T) {
	l := newOwnQEMULab(t)
	l.change(`LC_ALL=C sed -i 's/bios-256k\.bin/bios.bin\x00\x00\x00\x00\x00/g' ` + l.program) // a firmware of half the size
	moved := l.try("move", "guest", "--to", "r1h0")
	if moved.code == 0 || !strings.Contains(moved.String(), "pc.bios") {
		t.Errorf("the move should fail and name the firmware: %s", moved)
	}
	if attempts := l.logged("move ended"); attempts != 1 {
		t.Errorf("the move was tried %d times", attempts)
	}
	if guest := l.vm("guest"); guest.Host != "r0h0" || guest.State != "running" {
		t.Errorf("the guest is %+v", guest)
	}

	for _, flag := range []string{"svm", "vmx", "invtsc"} { // bug 166
		created := l.try("vm", "create", flag, "--memory", "64MiB", "--kernel", "/usr/share/seabios/bios.bin", "--cpu", "Nehalem,+"+flag)
		if created.code == 0 || !strings.Contains(created.String(), "leave the flag out") {
			t.Errorf("a guest with %s: %s", flag, created)
		}
	}
}

func TestANewGuestPassesOverAHostWhoseQEMUCannotRunIt(t *testing.T) {
	l := newOwnQEMULab(t)
	breakAt := func(addr string) {
		l.change(`printf '#!/bin/sh\n/usr/bin/ip -o addr | grep -qw ` + addr + ` && echo no such CPU >&2 && exit 1\nexec /usr/bin/` + qemu.Program + ` "$@"' >new && chmod 755 new && mv new ` + l.program)
	}
	breakAt("10.2.0.1") // r1h0, which is the emptier
	kernel := must.Get(linux.Recipe{Ferry: "busybox"}.Build(filepath.Join(l.prefix, "initrd"))).Guest("second", fleet.Workload{}).Kernel
	create := []string{"vm", "create", "second", "--memory", "64MiB", "--kernel", kernel}
	if refused := l.try(append(create, "--at", "r1")...); refused.code != 3 {
		t.Fatalf("r1 should refuse the guest: %s", refused)
	}
	l.ferry(create...)
	if second := l.vm("second"); second.Host != "r0h0" || second.State != "running" {
		t.Errorf("the guest is %+v", second)
	}

	l.ferry("vm", "stop", "guest", "second", "--force")
	breakAt("10.1.0.1")
	l.ferry("vm", "start", "second")
	if refused := l.try("vm", "start", "guest"); refused.code == 0 || l.vm("guest").Host != "r0h0" || l.vm("second").Host != "r1h0" {
		t.Errorf("only the guest with no disk should have left r0h0: %s", refused)
	}
	l.ferry("audit")
}
