package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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

// A VM stands still during a dry run. It does so again early in its move, while it is sent more frames than its port holds.
func TestAMoveReportsTheFramesThatItsVMLost(t *testing.T) {
	const sent, portFrames, stall = 40_000, 32767, 200 * time.Millisecond
	for _, hypervisor := range []string{"standin", "qemu"} {
		t.Run(hypervisor, func(t *testing.T) {
			l := newLab(t, fmt.Sprintf(`
name: behind
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 2GiB}
vms:
  - {group: db, count: 2, at: [r0h0], memory: 256MiB, tenant: acme, hypervisor: %s, policy: {max_silence: 2s}}
`, hypervisor)).up()
			flood := func(frames int) {
				l.ferry("lab", "exec", "--tenant", "acme", "--host", "r0h0", "--", "bash", "-c",
					fmt.Sprintf("dd if=/dev/zero bs=8 count=%d >/dev/udp/%s/9", frames, l.vm("db-0").IP))
			}
			pid := l.hypervisorOf("db-0")
			must.Do(t, unix.Kill(pid, unix.SIGSTOP))
			flood(2000)
			plan := l.ferry("move", "db", "--dry-run")
			must.Do(t, unix.Kill(pid, unix.SIGCONT))
			if !strings.Contains(plan, "db-0 is already behind") || strings.Contains(plan, "db-1 is already behind") {
				t.Errorf("only db-0 has frames waiting, and the dry run says:\n%s", plan)
			}

			l.ferry("move", "db-0", "--to", "r1h0", "--bandwidth", "60Mbit", "--deadline", "2h", "--id", "slow", "--detach")
			l.awaitLog("r0h0", `"staging"`)
			must.Do(t, unix.Kill(pid, unix.SIGSTOP))
			flood(sent)
			time.Sleep(stall)
			must.Do(t, unix.Kill(pid, unix.SIGCONT))
			l.ferry("cap", "slow", "--bandwidth", "10Gbit")
			l.expect(0, "attach slow", "WARNING: db-0 fell behind, and lost traffic")

			var details map[string]string
			l.until("the move has its event", func() bool {
				for _, e := range l.events() {
					if e.Kind == "move.outcome" {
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
