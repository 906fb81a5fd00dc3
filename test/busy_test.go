package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/cores"
	"github.com/tallowmere/ferry/internal/system/must"
)

// hypervisorOf finds the hypervisor among the children of a VM's only keeper.
func (l *lab) hypervisorOf(vm string) (pid int) {
	keeper, _ := l.process("ferry-keeper", vm)
	for _, list := range must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", keeper))) {
		for child := range strings.FieldsSeq(string(must.Get(os.ReadFile(list)))) {
			if command, _ := os.ReadFile("/proc/" + child + "/cmdline"); strings.Contains(string(command), "qemu-system") || strings.Contains(string(command), "standin") {
				return must.Get(strconv.Atoi(child))
			}
		}
	}
	l.t.Fatal("no hypervisor runs", vm)
	return 0
}

// flood sends so many datagrams from a host to an address of the tenant acme.
func (l *lab) flood(from, ip string, datagrams int) {
	script := fmt.Sprintf("dd if=/dev/zero bs=8 count=%d >/dev/udp/%s/9", datagrams, ip)
	if sent := l.try("lab", "exec", "--tenant", "acme", "--host", from, "--", "bash", "-c", script); sent.code != 0 {
		l.t.Error(sent)
	}
}

// A VM stands still during a dry run. It does so again while its move is prepared, and is
// sent more frames than its port holds.
func TestAMoveReportsTheFramesThatItsVMLost(t *testing.T) {
	t.Parallel()
	const sent, portFrames, stall = 40_000, 32767, 200 * time.Millisecond
	for _, hypervisor := range []string{"standin", "qemu"} {
		t.Run(hypervisor, func(t *testing.T) {
			l := newLab(t, fmt.Sprintf(`
name: behind
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 2GiB}
vms:
  - {group: db, count: 2, at: [r0h0], memory: 256MiB, tenant: acme, hypervisor: %s, policy: {max_silence: 2s}}
`, hypervisor)).up()
			pid := l.hypervisorOf("db-0")
			must.Do(t, unix.Kill(pid, unix.SIGSTOP))
			l.flood("r0h0", l.vm("db-0").IP, 2000)
			plan := l.ferry("move", "db", "--dry-run")
			must.Do(t, unix.Kill(pid, unix.SIGCONT))
			if !strings.Contains(plan, "db-0 is already behind") || strings.Contains(plan, "db-1 is already behind") {
				t.Errorf("only db-0 has frames waiting, and the dry run says:\n%s", plan)
			}

			l.ferry("drain", "r0h0", "--prepare")
			must.Do(t, unix.Kill(pid, unix.SIGSTOP))
			l.flood("r0h0", l.vm("db-0").IP, sent)
			time.Sleep(stall)
			must.Do(t, unix.Kill(pid, unix.SIGCONT))
			l.expect(0, "drain r0h0", "WARNING: db-0 fell behind, and lost traffic")

			var details map[string]string
			l.until("the move has its event", func() bool {
				for _, e := range l.events() {
					if e.Kind == "move.outcome" && e.Subjects[0] == "db-0" && details == nil {
						details = e.Details
					}
				}
				return details != nil
			})
			const guestsTAP = 1100 // holds some more
			dropped, waited := must.Get(strconv.Atoi(details["dropped"])), must.Get(time.ParseDuration(details["longest_wait"]))
			if lost := sent - portFrames; dropped < lost-guestsTAP || dropped > lost+10 || waited < stall/2 {
				t.Errorf("about %d frames were dropped, and others waited for over %v, but the event says %v", lost, stall, details)
			}
		})
	}
}

func TestAnAgentLeavesAPinnedGuestItsCoreDuringAMove(t *testing.T) {
	l := newLab(t, `
name: pinned
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 2GiB, host_link: 10Gbit}
vms:
  - {group: db, count: 2, at: [r0h0], memory: 64MiB, policy: {max_silence: 2s}}
  - {group: pinned, count: 1, at: [r1h0], memory: 16MiB}
`).up()
	agent := l.pid("r1h0")
	all := cores.Of(agent)
	spare := all
	if len(all) > 2 { // or else the agent shares them all
		spare = all[1:]
	}
	cores.Pin(l.hypervisorOf("pinned-0"), all[:1])
	l.ferry("move", "db-0", "--to", "r1h0", "--bandwidth", "1Mbit", "--deadline", "2h", "--id", "slow", "--detach")
	l.until("the agent has left the guest's core", func() bool { return slices.Equal(cores.Of(agent), spare) })

	l.ferry("move", "db-1", "--to", "r1h0")
	l.until("the VM that has arrived may use every core", func() bool {
		return l.countProcesses("ferry-keeper\x00db-1") == 1 && slices.Equal(cores.Of(l.hypervisorOf("db-1")), all)
	})
	l.try("cancel", "slow")
	l.until("the agent has its cores back", func() bool { return slices.Equal(cores.Of(agent), all) })
}

func (l *lab) countProcesses(command string) int {
	return len(slices.DeleteFunc(l.processes(), func(dir string) bool {
		text, _ := os.ReadFile(filepath.Join(dir, "cmdline")) // the process may have ended
		return !strings.HasPrefix(string(text), command)
	}))
}

// The guest has no driver for its NIC, so it takes no frame.
func TestAMoveReportsTheFramesThatADomainLost(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""), onATenantsNetwork...)
	l.at(trace.Copying, func() { l.flood(here.name, domainIP, 20_000) })
	l.expect(0, "move db --to "+there.name, "WARNING: db fell behind, and lost traffic")
}
