package test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	ferrylab "github.com/tallowmere/ferry/internal/lab"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A wayToMissTheKeepers is a shell's command that takes an agent's run directory, and the flags of the next agent.
type wayToMissTheKeepers struct {
	command string
	flags   []string
}

var waysToMissTheKeepers = map[string]wayToMissTheKeepers{
	"cleared": {command: clearDir},
	"changed": {command: "test -d", flags: []string{"--run", sandbox.RunDir + "/run/other"}},
}

// clearDir takes a directory away in one step, since a domain's keeper may put its files back at any time.
const clearDir = `clearDir() { mv "$1" "$1.gone" && rm -r "$1.gone"; }; clearDir`

func runDirOf(host string) string { return sandbox.RunDir + "/run/" + host }

func TestAnAgentFindsItsKeepersWithoutItsRunDirectory(t *testing.T) {
	t.Parallel()
	ways := maps.Clone(waysToMissTheKeepers)
	// The forwarder's tables go with its tunnel.
	ways["cleared with the tunnel"] = wayToMissTheKeepers{command: "ip link delete ferry0 && rm -r"}
	for name, way := range ways {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, twoKeepers).up()
			keeper, _ := l.process("ferry-keeper", "well-0")
			must.Do(t, exec.Command("nsenter", "--target", strconv.Itoa(keeper), "--mount", "--net", "sh", "-c", way.command+" "+runDirOf("r0h0")).Run())
			l.restartAgent("r0h0", keeper, way.flags...)
			l.eventually("the agent has adopted both VMs", func() bool { return strings.Count(l.restartedLog("r0h0"), `"adopted"`) == 2 })

			l.eventuallySays("host check r0h0 --wait 0", "well-0")
			l.expect(3, "host check r0h0 --wait 0", "NOT safe")
			l.eventually("the VM is listed as running", func() bool { return l.vm("well-0").State == "running" })
			l.try("vm", "start", "well-0")
			l.expect(0, "drain r0", "2 VMs moved", "safe to power off")
			l.eventually("the first keeper has ended", func() bool { return syscall.Kill(keeper, 0) != nil })
		})
	}
}

func (l *lab) restartedLog(host string) string {
	return string(must.Get(os.ReadFile(filepath.Join(ferrylab.LogDir(l.dir), host+"-restarted.log"))))
}

// This test holds the TAP, as a hypervisor would that had outlived its keeper and its state file.
func TestAnAgentVouchesForNothingWhileATAPHasNoKeeper(t *testing.T) {
	l := newLab(t, twoKeepers).up()
	keeper, _ := l.process("ferry-keeper", "stuck-0")
	other, _ := l.process("ferry-keeper", "well-0")
	tap := borrowTAP(t, keeper)
	defer tap.Close()
	agent := l.pid("r0h0")
	must.Do(t, syscall.Kill(agent, syscall.SIGSTOP))
	l.killCopy(keeper)
	l.restartAgent("r0h0", other)

	l.eventually("the agent says what is wrong", func() bool { return strings.Contains(l.restartedLog("r0h0"), "An agent cannot find a keeper") })
	l.expect(3, "host check r0h0 --wait 0", "NOT safe")
	if r := l.try("vm", "start", "stuck-0"); strings.Contains(r.stdout, "started") || l.vm("stuck-0").State == "lost" {
		t.Errorf("the VM is listed as %+v, and starting it gave %v", l.vm("stuck-0"), r)
	}

	tap.Close()
	l.eventually("the VM is known to be lost", func() bool { return l.vm("stuck-0").State == "lost" })
	l.expect(0, "move well-0 --to r1h0")
}

// killCopy kills a stand-in and its keeper, which gets no time to clear up.
func (l *lab) killCopy(keeper int) {
	var standin int
	must.Get(fmt.Sscan(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", keeper)))), &standin))
	must.Do(l.t, errors.Join(syscall.Kill(keeper, syscall.SIGSTOP), syscall.Kill(standin, syscall.SIGKILL), syscall.Kill(keeper, syscall.SIGKILL)))
}

func borrowTAP(t *testing.T, pid int) *os.File {
	process := must.Get(unix.PidfdOpen(pid, 0))
	defer unix.Close(process)
	for _, path := range must.Get(filepath.Glob("/proc/" + strconv.Itoa(pid) + "/fdinfo/*")) {
		if info, _ := os.ReadFile(path); strings.Contains(string(info), "iff:") {
			return os.NewFile(uintptr(must.Get(unix.PidfdGetfd(process, must.Get(strconv.Atoi(filepath.Base(path))), 0))), "tap")
		}
	}
	t.Fatal("the keeper has no TAP")
	return nil
}

func (h *libvirtHost) restartAgentWith(flags ...string) {
	h.kill(h.pids(h.bin)...)
	for flag := range slices.Chunk(flags, 2) {
		h.agent[slices.Index(h.agent, flag[0])+1] = flag[1]
	}
	h.daemon("agent", h.agent...)
}

// The destination has resumed the domain, and has yet to tell the ledger. Only its keeper knows that.
func TestAnAgentFindsADomainsKeeperWithoutItsRunDirectory(t *testing.T) {
	t.Parallel()
	for name, way := range waysToMissTheKeepers {
		t.Run(name, func(t *testing.T) {
			l, source, destination := newLibvirtLab(t)
			source.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "<readonly/>"))
			l.at(trace.Resumed, func() {
				destination.sh("%s %s", way.command, runDirOf(destination.name))
				destination.restartAgentWith(way.flags...)
			})
			l.try("move", "db", "--to", destination.name)
			l.eventually("the move has settled", func() bool { return l.vm("db").Host == destination.name && l.vm("db").State == "running" })
			l.eventually("the source's copy has gone", func() bool { return source.state("db") == "" })
			l.expect(0, "move db --to "+source.name)
			source.awaitTicks("db")
		})
	}
}

func TestADestinationDoesNotDenyADomainWhoseKeeperAndNoteAreLost(t *testing.T) {
	l, source, destination := newLibvirtLab(t)
	source.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "<readonly/>"))
	l.at(trace.Resumed, func() {
		destination.kill(destination.pids(l.bin, "ferry-domain-keeper")...)
		destination.sh("rm -r %s", runDirOf(destination.name))
		destination.restartAgentWith()
	})
	l.try("move", "db", "--to", destination.name)
	l.eventuallySays("host check "+destination.name+" --wait 0", "the domain db")
	l.eventuallySays("recover db --resume", "libvirt has started db again on "+destination.name)
	if ticks := source.ticks("db"); ticks != "" {
		t.Errorf("the domain runs on its source too, and printed %q", ticks)
	}
}

// Neither agent restarts, so nothing looks for the keepers again.
func TestADomainMovesThoughItsRunDirectoriesAreClearedMeanwhile(t *testing.T) {
	l, source, destination := newLibvirtLab(t)
	source.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "<readonly/>"))
	l.at(trace.Committed, func() {
		for _, host := range []*libvirtHost{source, destination} {
			host.sh("%s %s", clearDir, runDirOf(host.name))
		}
	})
	l.try("move", "db", "--to", destination.name)
	l.eventually("the move has settled", func() bool { return l.vm("db").Host == destination.name && l.vm("db").State == "running" })
	l.eventually("the source's copy has gone", func() bool { return source.state("db") == "" })
	l.expect(0, "move db --to "+source.name)
	source.awaitTicks("db")
}
