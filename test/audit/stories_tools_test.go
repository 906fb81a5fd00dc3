package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/test/audit/record"
)

// The stories in this file try the tools by which an operator judges Ferry. Each must fail when it should.

// outcome runs a command, and returns its exit code and all that it printed.
func outcome(cmd *exec.Cmd) (exit int, out string) {
	printed, _ := cmd.CombinedOutput()
	return cmd.ProcessState.ExitCode(), string(printed)
}

// onAnOldKernel calls f on a thread whose children lack the ioctl that finds written pages.
func onAnOldKernel(f func()) {
	const pagemapScan, numberAt, requestAt = 0xc0606610, 0, 24
	const load, jumpIf, answer = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: load, K: numberAt}, {Code: jumpIf, K: unix.SYS_IOCTL, Jf: 3},
		{Code: load, K: requestAt}, {Code: jumpIf, K: pagemapScan, Jf: 1},
		{Code: answer, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOTTY)}, {Code: answer, K: unix.SECCOMP_RET_ALLOW},
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // so that the thread ends with the goroutine
		program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
			panic(errno)
		}
		f()
	}()
	<-done
}

// askTheDoctorOfUnfitHosts takes from a sound host first its direct I/O, then the room on its storage, and then its tracking of writes.
func askTheDoctorOfUnfitHosts(s *shift) {
	doctor := func(mount string, exit int, line string) {
		const script = `mount -t tmpfs tmpfs /var/lib; dir=/var/lib/ferry/guests; mkdir -p $dir; %s; exec "$0" doctor`
		code, out := outcome(exec.Command("unshare", "--mount", "sh", "-ec", fmt.Sprintf(script, mount), filepath.Join(home, "ferry")))
		s.require("P107", code == exit && regexp.MustCompile("(?m)^"+line).MatchString(out), "after `%s` doctor exits %d, and should say %q:\n%s", mount, code, line, out)
	}
	sound := "mount --bind " + get(os.MkdirTemp(home, "storage")) + " $dir"
	doctor(sound, 0, "ok .*disks")
	doctor("mount -t ramfs ramfs $dir", 2, "FAIL .*disks")
	doctor("mount -t tmpfs -o size=4k tmpfs $dir; head -c 4096 /dev/zero >$dir/filler", 2, "FAIL .*disks")
	onAnOldKernel(func() { doctor(sound, 2, "FAIL +write tracking") })
}

// trialSSH takes the kernel that the hosts are to seem to run, the directory of the programs, and a case for each host's address.
const trialSSH = `#!/bin/sh
case $1 in %[3]s esac
shift
exec nsenter --target $agent --net unshare --mount sh -ec 'mount -t tmpfs tmpfs /boot; cp %[1]s /boot/vmlinuz-$(uname -r); PATH=%[2]s:$PATH exec "$@"' sh "$@"
`

// trialModprobe takes the kernel's path.
const trialModprobe = `#!/bin/sh
kernel=%s
for name in virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci failover net_failover virtio_net virtio_blk; do
	find ${kernel%%/boot/*}/lib/modules ${kernel%%/boot/*}/usr/lib/modules -path "*/${kernel##*vmlinuz-}/*/$name.ko*" -printf 'insmod %%p\n' -quit 2>/dev/null
done
true
`

// tryTwoHosts plays a trial in which nothing is wrong, one that loses requests, and one whose guest's disk is changed.
func tryTwoHosts(s *shift) {
	kernel, cases := buildGuest().Kernel, ""
	for _, n := range s.agents {
		cases += fmt.Sprintf("%s) agent=%d;; ", n.addr(), n.pid)
	}
	must(os.WriteFile(filepath.Join(home, "ssh"), fmt.Appendf(nil, trialSSH, kernel, home, cases), 0o755))
	must(os.WriteFile(filepath.Join(home, "modprobe"), fmt.Appendf(nil, trialModprobe, kernel), 0o755))
	s.repeat(20*time.Second, func() { // a trial deletes its guest, and with that its console
		for _, p := range processes() {
			if p.runs() != "" {
				console, _ := ferryText("vm", "console", p.runs(), "--log")
				s.note("the console of %s: %q", p.runs(), console)
			}
		}
	})
	try := func(exit int, harm func()) {
		hook := func(p record.Phase) {
			if p.Name == "copying" && s.onPhase.Swap(nil) != nil {
				harm()
			}
		}
		s.onPhase.Store(&hook)
		c := s.expect("P107", []int{exit}, "trial", "r0h0", "r1h0", "--client", "r3h1", "--ssh", filepath.Join(home, "ssh"), "--dir", guestFile(""), "--accelerator", "tcg", "--max-silence", "10s")
		if s.t.Logf("%v: %s", c, c.Stderr); s.onPhase.Swap(nil) != nil {
			s.t.Fatalf("%v began no move", c)
		}
	}
	try(0, func() {})
	try(1, func() {
		heal := s.drop(s.nodes["r3h1"], s.nodes["r0h0"])
		sleep(0.1)
		heal()
	})
	try(1, func() {
		disk := get(os.OpenFile(get(filepath.Glob(guestFile("trial-*/disk.img")))[0], os.O_WRONLY, 0))
		defer disk.Close()
		get(disk.Write(bytes.Repeat([]byte{0xa5}, int(get(disk.Stat()).Size()))))
	})
}

// innerScenario takes what its move expects.
const innerScenario = `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB, host_link: 1Gbit}
vms: [{group: inner, at: r0h0, memory: 8MiB, dirty: {rate: 1MB/s}, policy: {max_silence: 500ms}}]
steps: [{move: inner, to: r1h0, expect: %s}, {wait: 4s}]
`

// innerLab starts `ferry lab run`, to which the audit's lab is the machine.
func innerLab(expect string) (run *exec.Cmd, report *bytes.Buffer) {
	file := filepath.Join(home, "inner.yaml")
	must(os.WriteFile(file, fmt.Appendf(nil, innerScenario, expect), 0o644))
	run, report = exec.Command(filepath.Join(home, "ferry"), "lab", "run", file, "--json"), new(bytes.Buffer)
	run.Env, run.Stdout = append(os.Environ(), "FERRY_LAB="+filepath.Join(home, "inner")), report
	must(run.Start())
	return run, report
}

// movedInnerVM waits until the inner lab's VM has left its first process, and returns the second.
func (s *shift) movedInnerVM() (pid int) {
	first := 0
	for until := now() + patience; now() < until; sleep(0.01) {
		copies := slices.DeleteFunc(processes(), func(p process) bool { return p.runs() != "inner-0" })
		if len(copies) == 1 && first == 0 {
			first = copies[0].pid
		} else if len(copies) == 1 && copies[0].pid != first {
			sleep(0.5)
			return copies[0].pid
		}
	}
	s.t.Fatal("the inner lab's VM never moved")
	return 0
}

// tamperWithALabsRun breaks promises by faults that are not in the scenario, and so have no excuse.
func tamperWithALabsRun(s *shift) {
	for _, c := range []struct {
		what, expect, broken string
		harm                 func()
	}{
		{"nothing", "committed", "", func() {}},
		{"a wrong expectation", "refused", "", func() {}},
		{"a VM that is killed", "committed", "never_lost", func() { signal(unix.SIGKILL, s.movedInnerVM()) }},
		{"a VM that is frozen", "committed", "silence", func() {
			defer freeze(s.movedInnerVM())()
			sleep(1.5)
		}},
		{"a host that drops packets", "committed", "loss", func() {
			const script = "nsenter --target %d --net sh -ec 'ip link set ferry0 down; sleep 0.3; ip link set ferry0 up'"
			must(exec.Command("sh", "-c", fmt.Sprintf(script, keeperOf(s.movedInnerVM()))).Run())
		}},
	} {
		run, printed := innerLab(c.expect)
		c.harm()
		run.Wait()
		var report struct{ Promises map[string]string }
		json.Unmarshal(printed.Bytes(), &report)
		exit, said := run.ProcessState.ExitCode(), report.Promises
		s.t.Logf("after %s the lab exits %d: %v", c.what, exit, said)
		held := exit == 1 && (c.broken == "" || said[c.broken] == "broken")
		if c.what == "nothing" {
			held = exit == 0 && !slices.ContainsFunc([]string{"one_copy", "identical_memory", "never_lost", "convergence", "sequence_order", "loss"}, func(name string) bool { return said[name] != "held" })
		}
		s.require("P128", held, "after %s the lab exits %d: %.1500s", c.what, exit, printed)
	}
}

// killALab compares the machine before a run, during it, and after it has ended in three ways.
func killALab(s *shift) {
	network := func() string {
		_, out := outcome(exec.Command("sh", "-c", "ip -brief link; ip -brief address; ip route show table all; ip rule; tc qdisc; cat /proc/sys/net/ipv4/ip_forward /proc/self/mounts"))
		return out
	}
	own, before := get(os.Readlink("/proc/self/ns/pid")), network()
	left := func() []process {
		return slices.DeleteFunc(processes(), func(p process) bool {
			space, _ := os.Readlink(procPath(p.pid, "ns/pid"))
			return space == own && !strings.Contains(strings.Join(p.args, " "), filepath.Join(home, "inner"))
		})
	}
	for _, sig := range []unix.Signal{unix.SIGKILL, unix.SIGINT, 0} {
		run, _ := innerLab("committed")
		s.movedInnerVM()
		s.require("P129", network() == before && len(left()) > 5, "a lab that runs has changed the machine from\n%s\nto\n%s", before, network())
		signal(sig, run.Process.Pid)
		run.Wait()
		s.require("P129", eventually(10, func() bool { return len(left()) == 0 }), "after signal %d, a lab has left %v", sig, left())
		s.require("P129", network() == before, "after signal %d, a lab has changed the machine from\n%s\nto\n%s", sig, before, network())
	}
}

// replayASeed compares all that the simulation prints of a seed, with one core and with several.
func replayASeed(s *shift) {
	replay := func(seed uint64, cores int) string {
		cmd := exec.Command("go", "test", "../simulation", "-count=1", "-v", "-run", "^TestSimulation$", "-shorten=false", "-replay", fmt.Sprint(seed))
		cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", cores))
		_, out := outcome(cmd)
		return regexp.MustCompile(`(?m)^\s*(--- |ok\s|FAIL).*`).ReplaceAllString(out, "") // which have the real time
	}
	for i := range uint64(*rounds) {
		first, again := replay(*seed+i, 4), replay(*seed+i, 1)
		s.require("P130", first == again && strings.Count(first, "\n") > 100, "seed %d has printed %d bytes, and then %d: %.500s", *seed+i, len(first), len(again), first)
	}
}
