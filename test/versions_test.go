package test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/judge"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file moves guests and domains between this machine's QEMU and libvirt and Debian 13's.

var debian13 = sync.OnceValues(func() (tree string, err error) {
	build := exec.Command("debian13/build")
	build.Stderr = os.Stderr
	out, err := build.Output()
	return strings.TrimSpace(string(out)), err
})

// rebootIntoDebian13 gives a host that has no VMs the newer QEMU and libvirt.
func (h *libvirtHost) rebootIntoDebian13() {
	h.t.Helper()
	tree, err := debian13()
	must.Do(h.t, err)
	h.cutPower()
	h.sh(`rm -rf /var/cache/libvirt
		umount /var/cache # the host's own hides the tree
		%s %s
		mount --bind %s/cache /var/cache
		mount --rbind /usr /run/usr
		mount --bind /run/qemu /usr/bin/qemu-system-x86_64`, must.Get(filepath.Abs("debian13/overlay")), tree, h.disk)
	h.boot()
	if said := h.sh("virsh version"); !strings.Contains(said, "QEMU 10.") || !strings.Contains(said, "libvirt 11.") {
		h.t.Fatalf("%s runs other versions:\n%s", h.name, said)
	}
}

// countDiskChecks is a guest's script. It runs checkDisk, and prints the totals every few seconds.
const countDiskChecks = "(" + checkDisk + `
) >/tmp/log 2>&1 &
while sleep 3; do echo "$(grep -c checked /tmp/log) checks, $(grep -c FAILED /tmp/log) failed"; done`

func (l *lab) diskChecksOf(vm string) (checks, failed string) {
	totals := regexp.MustCompile(`(\d+) checks, (\d+) failed`).FindAllStringSubmatch("0 checks, 0 failed\n"+l.try("vm", "console", vm).stdout, -1)
	last := totals[len(totals)-1]
	return last[1], last[2]
}

// awaitDiskChecks returns once a guest has made more checks of its disk, of which none may have failed.
func (l *lab) awaitDiskChecks(vm string) {
	l.t.Helper()
	seen := map[string]bool{"0": true}
	l.eventually(vm+" checks its disk", func() bool {
		checks, failed := l.diskChecksOf(vm)
		if failed != "0" {
			l.t.Fatalf("%s of %s's checks of its disk have failed", failed, vm)
		}
		seen[checks] = true
		return len(seen) > 2
	})
}

func TestBetweenVersionsAGuestKeepsItsDisk(t *testing.T) {
	t.Parallel()
	for format, bornOnNewer := range map[string]bool{"qcow2": false, "raw": true} {
		t.Run(format, func(t *testing.T) {
			l := newLibvirtFleet(t, 3, asRoot)
			here, there := l.hosts["r0h0"], l.hosts["r1h0"]
			there.rebootIntoDebian13()
			for _, h := range l.hosts {
				h.sh("umount /usr/bin/qemu-system-x86_64") // the wrapper is for domains
			}
			if bornOnNewer {
				here, there = there, here
			}
			home := filepath.Dir(l.file)
			disk := filepath.Join(home, "disk."+format)
			must.Do(t, exec.Command("qemu-img", "create", "-f", format, disk, "32M").Run())
			recipe := linux.Recipe{Ferry: "busybox", Script: countDiskChecks}
			guest := must.Get(recipe.Build(filepath.Join(home, "initrd"))).Guest("linux", fleet.Workload{})
			l.ferry("vm", "create", "linux", "--at", here.name, "--memory", "192MiB", "--max-silence", "5s", "--disk", disk,
				"--kernel", guest.Kernel, "--initrd", guest.Initrd, "--cmdline", guest.Cmdline, "--device", "virtio-rng-pci", "--device", "pvpanic")
			l.awaitDiskChecks("linux")
			for range 3 {
				l.ferry("move", "linux", "--to", there.name)
				l.awaitDiskChecks("linux")
				here, there = there, here
			}
		})
	}
}

func TestBetweenVersionsADomainMovesThereAndBack(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	there.rebootIntoDebian13()
	here.adopt(diskXML(here.qcow2("db", 'A'), "qcow2", "vda", ""), onATenantsNetwork...)
	for range 2 {
		l.ferry("move", "db", "--to", there.name)
		if ticks := there.awaitTicks("db"); strings.Trim(ticks, "A") != "" {
			t.Errorf("on %s the guest reads %q from its disk", there.name, ticks)
		}
		l.eventually(here.name+" has forgotten the domain", func() bool { return here.state("db") == "" })
		here, there = there, here
	}
}

func TestBetweenVersionsARackDrains(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB}
vms:
  - {group: guest, count: 2, at: r0, memory: 192MiB, hypervisor: qemu, disk: true, fill: {zero: 0.5}, dirty: {rate: 2MB/s, working_set: 0.1}, policy: {max_silence: 2s}}
  - {group: domain, count: 2, at: r0, memory: 192MiB, hypervisor: libvirt, fill: {zero: 0.5}, dirty: {rate: 2MB/s, working_set: 0.1}, policy: {max_silence: 2s}}
traffic:
  - {to: guest, from: [r1], rate: 50}
  - {to: domain, from: [r1], rate: 50}
steps: [{drain: r0, deadline: 4m}, {power_off: r0}, {wait: 2s}]`)
	_, err := debian13()
	must.Do(t, err)
	versions := l.watchQEMUVersions()
	report := l.run("--launcher", "r1=debian13/run")

	if report.Packets.Sent == 0 || report.Packets.Lost != 0 || committed(report) != 4 {
		t.Errorf("%d moves committed, and %d of %d requests were lost", committed(report), report.Packets.Lost, report.Packets.Sent)
	}
	for _, promise := range []judge.Check{judge.OneCopy, judge.NeverLost, judge.Loss} {
		if report.Promises[promise] != judge.Held {
			t.Errorf("%s is %s", promise, report.Promises[promise])
		}
	}
	for _, vm := range []string{"guest-0", "guest-1", "domain-0", "domain-1"} {
		if ran := versions()[vm]; !slices.Equal(ran, []string{"7", "10"}) {
			t.Errorf("%s ran on the QEMUs %v, and not on 7 and then 10", vm, ran)
		}
	}
}

// watchQEMUVersions notes the major version of each VM's QEMU, whenever the VM has only one.
// The function that it returns ends the watch, and gives each VM's versions in order.
func (l *lab) watchQEMUVersions() func() map[string][]string {
	ctx, stop := context.WithCancel(l.t.Context())
	history := map[string][]string{}
	var watcher sync.WaitGroup
	watcher.Go(func() {
		versions := map[string]string{} // by program
		for wait.For(ctx, 200*time.Millisecond) {
			for vm, programs := range l.runningQEMUs() {
				if versions[programs[0]] == "" {
					versions[programs[0]] = majorVersionOf(programs[0])
				}
				if version := versions[programs[0]]; len(programs) == 1 && version != "" {
					history[vm] = slices.Compact(append(history[vm], version))
				}
			}
		}
	})
	return func() map[string][]string {
		stop()
		watcher.Wait()
		return history
	}
}

var (
	vmInQEMUsArgs = regexp.MustCompile(`^[^\x00]*qemu-system.*\x00-name\x00(?:guest=)?([\w-]+)`)
	qemuBanner    = regexp.MustCompile(`QEMU emulator version (\d+)\.`)
)

// runningQEMUs gives /proc/PID/exe for each of the lab's QEMU processes, by VM.
func (l *lab) runningQEMUs() map[string][]string {
	box, _ := sandbox.Find(l.dir)
	if box == nil {
		return nil
	}
	if _, err := os.Lstat(box.Path(sandbox.RunDir + "/ferry")); err != nil {
		return nil // its /proc may still be this machine's
	}
	programs := map[string][]string{}
	for _, process := range must.Get(filepath.Glob(box.Path("/proc/[0-9]*"))) {
		args, _ := os.ReadFile(process + "/cmdline") // it may have ended
		if vm := vmInQEMUsArgs.FindStringSubmatch(string(args)); vm != nil {
			programs[vm[1]] = append(programs[vm[1]], process+"/exe")
		}
	}
	return programs
}

// majorVersionOf reads a QEMU's version from its code, since it cannot run without its own libraries.
func majorVersionOf(program string) string {
	code, _ := os.ReadFile(program) // its process may have ended
	if banner := qemuBanner.FindSubmatch(code); banner != nil {
		return string(banner[1])
	}
	return ""
}
