package test

import (
	"errors"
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

	ferrylab "github.com/tallowmere/ferry/internal/lab"
	"github.com/tallowmere/ferry/internal/system/must"
)

// r0h0 is full, and r1h0 has room for its VMs.
const twoKeepers = `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 64MiB}
vms:
  - {group: stuck, at: r0h0, memory: 32MiB, policy: {max_silence: 2s}}
  - {group: well, at: r0h0, memory: 32MiB, policy: {max_silence: 2s}}
`

// process finds the process of this lab that has all these arguments.
func (l *lab) process(arguments ...string) (pid int, argv []string) {
	l.t.Helper()
	for _, dir := range l.processes() {
		command, _ := os.ReadFile(filepath.Join(dir, "cmdline"))
		argv = strings.Split(strings.TrimSuffix(string(command), "\x00"), "\x00")
		if argv[0] != "nsenter" && !slices.ContainsFunc(arguments, func(a string) bool { return !strings.Contains(string(command), a) }) {
			return must.Get(strconv.Atoi(filepath.Base(dir))), argv
		}
	}
	l.t.Fatal("no process has the arguments", arguments)
	return 0, nil
}

// restartAgent kills a host's agent, and starts another in the namespaces of one
// of that host's keepers.
func (l *lab) restartAgent(host string, keeper int, flags ...string) {
	l.t.Helper()
	agent, argv := l.process(filepath.Join(l.dir, "nodes", host, "certs"))
	must.Do(l.t, syscall.Kill(agent, syscall.SIGKILL))
	l.eventually("the agent has ended", func() bool { return syscall.Kill(agent, 0) != nil })
	for setting := range slices.Chunk(flags, 2) { // no flag may have two values
		if i := slices.Index(argv, setting[0]); i >= 0 {
			argv = slices.Delete(argv, i, i+2)
		}
	}
	next := exec.Command("nsenter", slices.Concat([]string{"--target", strconv.Itoa(keeper), "--net", "--mount", "--pid", l.bin}, argv[1:], flags)...)
	next.Env = append(os.Environ(), "FERRY_LAB="+l.dir) // so that process finds it, and its keepers
	next.Stderr = must.Get(os.Create(filepath.Join(ferrylab.LogDir(l.dir), host+"-restarted.log")))
	must.Do(l.t, next.Start())
	go next.Wait() // it ends with the lab
}

func (l *lab) eventually(what string, holds func() bool) {
	l.t.Helper()
	for until := time.Now().Add(time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(until) {
			l.t.Fatal("waited in vain until", what)
		}
	}
}

// eventuallySays repeats a command until it says something.
func (l *lab) eventuallySays(command, text string) {
	l.t.Helper()
	l.eventually("ferry "+command+" says: "+text, func() bool { return strings.Contains(l.try(strings.Fields(command)...).String(), text) })
}

func TestAStuckKeeperHoldsUpOnlyItsOwnVMAfterARestart(t *testing.T) {
	l := newLab(t, twoKeepers).up()
	keeper, _ := l.process("ferry-keeper", "stuck-0")
	must.Do(t, syscall.Kill(keeper, syscall.SIGSTOP))
	l.restartAgent("r0h0", keeper)

	l.eventuallySays("host check r0h0 --wait 0", "the keeper of stuck-0 on r0h0 does not answer")
	l.expect(0, "move well-0 --to r1h0")
	l.expect(3, "host check r0h0 --wait 0", "NOT safe")
	if vm := l.vm("stuck-0"); vm.State != "unknown" {
		t.Errorf("the VM is listed as %+v", vm)
	}
	if r := l.try("vm", "delete", "stuck-0"); r.code == 0 || !strings.Contains(r.stderr, "does not answer") {
		t.Errorf("deleting the VM gave %v", r)
	}
	l.ferry("lab", "exec", "--tenant", "default", "--host", "r1h0", "--", "ping", "-c", "1", "-w", "60", l.vm("stuck-0").IP)

	must.Do(t, syscall.Kill(keeper, syscall.SIGCONT))
	l.eventually("the VM is adopted", func() bool { return l.vm("stuck-0").State == "running" })
	l.expect(0, "drain r0", "safe to power off")
}

func TestAStuckKeeperHoldsUpOnlyItsOwnVMInADrain(t *testing.T) {
	l := newLab(t, twoKeepers).up()
	keeper, _ := l.process("ferry-keeper", "stuck-0")
	must.Do(t, syscall.Kill(keeper, syscall.SIGSTOP))
	drain := l.command("drain", "r0", "--deadline", "10m")
	must.Do(t, drain.Start())

	l.eventually("the other VM has moved", func() bool { return l.vm("well-0").Host == "r1h0" })
	l.eventuallySays("explain stuck-0", "the keeper does not answer")
	must.Do(t, syscall.Kill(keeper, syscall.SIGCONT))
	must.Do(t, drain.Wait())
}

func TestALinuxGuestOutlivesItsKeepers(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}
vms: [{group: web, at: r0h0, memory: 192MiB, hypervisor: qemu, fill: {zero: 0.9}, policy: {max_silence: 5s}}]
`).up()
	killKeeper := func(times int) {
		t.Helper()
		keeper, _ := l.process("ferry-keeper", "web-0")
		must.Do(t, syscall.Kill(keeper, syscall.SIGKILL))
		l.eventually("the keeper is replaced", func() bool { return l.countInLogs("r?h0", "a new one has taken the VM over") == times })
		l.wantPing(l.vm("web-0"), "r1h0")
	}
	first, _ := l.process("qemu-system", "web-0")
	killKeeper(1)
	killKeeper(2)
	l.ferry("move", "web-0", "--to", "r1h0")
	l.eventually("the first copy has ended", func() bool { return syscall.Kill(first, 0) != nil })
	l.eventually("the move has left one keeper", func() bool {
		return len(slices.DeleteFunc(l.processes(), func(dir string) bool {
			command, _ := os.ReadFile(filepath.Join(dir, "cmdline"))
			return !strings.HasPrefix(string(command), "ferry-keeper")
		})) == 1
	})
	killKeeper(3)
	l.ferry("audit")

	l.ferry("vm", "create", "other", "--at", "r1h0", "--memory", "16MiB")
	other, _ := l.process("ferry-keeper", "other")
	keeper, _ := l.process("ferry-keeper", "web-0")
	web := l.vm("web-0")
	again, answers := converse(t, l.command("lab", "exec", "--tenant", web.Tenant, "--host", "r0h0", "--",
		"sh", "-c", "for n in 1 2; do ping -c 1 -i 0.1 -w 60 $0 >/dev/null; echo status $?; read line; done", web.IP))
	wantAnswer := func() {
		t.Helper()
		for line := ""; line != "status 0\n"; {
			if line = must.Get(answers.ReadString('\n')); line == "status 1\n" {
				t.Fatal("the guest does not answer")
			}
		}
	}
	wantAnswer() // so its host has the client's route
	must.Do(t, errors.Join(syscall.Kill(l.pid("r1h0"), syscall.SIGSTOP), syscall.Kill(keeper, syscall.SIGKILL)))
	fmt.Fprint(again, "\n\n")
	wantAnswer() // with neither an agent nor a keeper
	l.restartAgent("r1h0", other)
	l.eventually("the agent has adopted both VMs", func() bool { return strings.Count(l.restartedLog("r1h0"), `"adopted"`) == 2 })
	l.eventually("the guest is listed as running", func() bool { return l.vm("web-0").State == "running" })
	l.ferry("move", "web-0", "--to", "r0h0")
	l.wantPing(web, "r0h0")
}
