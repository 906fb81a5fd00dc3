package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

const racksToPatch = `
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 128MiB, store_members: 1, reflectors: 1}
vms: [{group: web, count: 3, at: [r0h0, r1h0, r2h0], memory: 16MiB}]
`

func TestARolloutOfRealHostsOutlivesItsLeaderAndItsStore(t *testing.T) {
	report := newLab(t, racksToPatch+`
traffic: [{to: web, rate: 100}]
steps: [{rollout: all, at_once: 2, reboot: 1s, deadline: 10m}]
faults:
  - {when: {phase: copying}, do: crash, target: controller, for: 1s}
  - {when: {phase: committed, nth: 2}, do: rewind, target: store, for: 500ms}`).run()
	if moves := report.Steps[0].Moves; moves > 4 {
		t.Errorf("%d moves for three VMs", moves)
	}
}

func TestRolloutsOfFleetsOfManyShapes(t *testing.T) {
	t.Parallel()
	const shape = "fleet: {modelled: true, host_memory: 1GiB, racks: %d, hosts_per_rack: %d}\nvms: [%s]\nsteps: [{at: 3s, rollout: all, at_once: 3, reboot: 500ms, expect: %s}]\n"
	for name, story := range map[string]struct {
		file      string
		mostMoves int
	}{
		"half full":   {strings.Replace(shipped(t, "small-rollout.yaml"), "fleet: {", "fleet: {modelled: true, ", 1), 104},
		"one rack":    {fmt.Sprintf(shape, 1, 3, "{group: a, count: 6, at: all, memory: 256MiB}", "done"), 8},
		"two racks":   {fmt.Sprintf(shape, 2, 2, "{group: a, count: 8, at: all, memory: 256MiB}", "done"), 12},
		"nearly full": {fmt.Sprintf(shape, 4, 2, "{group: a, count: 24, at: all, memory: 256MiB}", "done"), 30},
		"too full":    {fmt.Sprintf(shape, 3, 1, "{group: a, count: 9, at: all, memory: 256MiB}", "refused"), 0},
		"spread and uneven": {fmt.Sprintf(shape, 5, 2, `{group: a, count: 4, at: [r0h0, r1h0, r2h0, r3h0], memory: 64MiB, policy: {spread: rack}},
			{group: b, count: 6, at: all, memory: 64MiB, policy: {spread: true}}, {group: c, count: 6, at: r2, memory: 256MiB}`, "done"), 19},
		"with a dead rack and a dead, empty host": {fmt.Sprintf(shape, 4, 2, "{group: a, count: 4, at: [r0h0, r1h0, r2h0, r3h0], memory: 256MiB}", "partial") +
			"faults: [{when: {at: 2s}, do: crash, target: r3}, {when: {at: 2s}, do: crash, target: r1h1}]", 4},
	} {
		t.Run(name, func(t *testing.T) {
			step := newLab(t, story.file).run().Steps[0]
			if step.Moves > story.mostMoves || step.Outcome == "partial" && !strings.Contains(step.Reason, "3 of 4 racks done") {
				t.Errorf("%d moves, and at most %d are needed; %s", step.Moves, story.mostMoves, step.Reason)
			}
		})
	}
}

// A patchScript is a rollout's command that logs its racks, waits while told to, and reboots its hosts.
type patchScript string

func (dir patchScript) command(t *testing.T) string {
	return fmt.Sprintf(`cd %s && %s host check $FERRY_RACK --wait 1m && echo $FERRY_RACK:$FERRY_HOSTS >> log && ! test -e fail.$FERRY_RACK || exit 7
		while test -e wait.$FERRY_RACK; do sleep 0.1; done; %[2]s lab power cycle $FERRY_HOSTS --for 200ms; touch ended.$FERRY_RACK`, dir, binary(t))
}

func (dir patchScript) file(name string) string { return filepath.Join(string(dir), name) }

func (dir patchScript) log() string {
	text, _ := os.ReadFile(dir.file("log"))
	return strings.ReplaceAll(strings.TrimSpace(string(text)), "\n", ", ")
}

func TestTheRunbookForPatchingTheFleet(t *testing.T) {
	l, script := newLab(t, racksToPatch).up(), patchScript(t.TempDir())
	bootTimes := func() (hosts []struct{ Name, Rack, Kernel, Booted string }) {
		must.Do(t, json.Unmarshal([]byte(l.ferry("host", "list", "--json")), &hosts))
		return hosts
	}
	l.expect(0, "rollout --all --at-once 2 --dry-run", "3 racks would take 2 waves", "r1 r2")
	l.expect(0, "status", "no host is held")
	before := bootTimes()
	for _, name := range []string{"fail.r0", "wait.r1", "wait.r2"} {
		must.Do(t, os.WriteFile(script.file(name), nil, 0o644))
	}
	order := []string{"rollout", "--all", "--id", "night", "--run", script.command(t)}

	// The canary's command fails, and runs again when the operator asks.
	if r := l.try(order...); r.code != 1 || !strings.Contains(r.stdout, "the canary, r0, has failed") {
		t.Fatal(r)
	}
	l.expect(3, "rollout r2", "rollout night")
	must.Do(t, os.Remove(script.file("fail.r0")))
	l.ferry("resume", "night", "--retry")

	// Two terminals attend, and both are closed. The rack is not reopened under their command.
	first, second := l.command(order...), l.command("attach", "--run", script.command(t))
	must.Do(t, first.Start())
	must.Do(t, second.Start())
	l.eventually("the command runs for r1", func() bool { return strings.Contains(script.log(), "r1:") })
	l.expect(3, "undrain r1", "stays closed while rollout night runs its command")
	if r := l.try("host", "check", "r1h0", "--wait", "1m"); r.code == 0 || !strings.Contains(r.String(), "will reopen it by itself") {
		t.Error(r)
	}
	l.expect(0, "status", "rollout night is running: 1 of 3 racks done", "r1 has its command running")
	must.Do(t, first.Process.Signal(syscall.SIGHUP))
	must.Do(t, second.Process.Signal(syscall.SIGHUP))
	must.Do(t, os.Remove(script.file("wait.r1")))

	// Both are killed during the last command, whose rack then stays closed.
	l.eventually("the command runs for r2", func() bool { return strings.Contains(script.log(), "r2:") })
	must.Do(t, first.Process.Kill())
	must.Do(t, second.Process.Kill())
	_, _ = first.Wait(), second.Wait()
	if r := l.try(order...); r.code != 1 || !strings.Contains(r.stdout, "it stays closed until ferry undrain r2") {
		t.Fatal(r)
	}
	if got := script.log(); got != "r0:r0h0 r0h1, r0:r0h0 r0h1, r1:r1h0 r1h1, r2:r2h0 r2h1" {
		t.Errorf("the command ran for %s", got)
	}

	l.expect(2, "rollout --all --id night --run true", "already exists with a different order")

	// A second rollout finishes that rack with no terminal, once the operator has seen the command end.
	l.expect(3, "rollout r2 --run true", "ferry undrain r2")
	l.expect(3, "undrain r2", "--command-ended")
	l.expect(3, "undrain r2 --return --dry-run", "--command-ended")
	must.Do(t, os.Remove(script.file("wait.r2")))
	l.eventually("the command has ended", func() bool { _, err := os.Stat(script.file("ended.r2")); return err == nil })
	l.eventually("r2 has rebooted, and may be reopened", func() bool { return l.try("undrain", "r2").code == 0 })
	l.eventually("r2 can be drained", func() bool { return l.try("rollout", "r2", "--dry-run").code == 0 })
	l.ferry("rollout", "r2", "--id", "rest", "--detach", "--run", script.command(t))
	l.eventuallySays("status --rollouts", "rollout rest is done")
	if r := l.try("rollout", "r2", "--run", script.command(t)); r.code != 3 || !strings.Contains(r.stderr, "the same order was rollout rest") {
		t.Errorf("a rollout that has ended unseen is repeated: %v", r)
	}
	l.expect(0, "attach rest", "nothing old is left")
	l.expect(0, "status", "no host is held")
	for _, host := range bootTimes() {
		if strings.HasPrefix(host.Rack, "r") && (host.Kernel == "" || slices.Contains(before, host)) {
			t.Errorf("%+v does not say that it has rebooted", host)
		}
	}
}

func TestTheRunbookForUpgradingQEMU(t *testing.T) {
	l := newOwnQEMULab(t)
	l.install()
	l.eventually("the guest's QEMU is known to be old", func() bool { return strings.Contains(l.ferry("vm", "show", "guest"), "has since been replaced") })
	l.expect(0, "host list --software", "(Debian ")
	l.expect(0, "rollout --all --no-reboot --run true", "is done: 2 of 2 racks", "): 1 VM", "no VM there runs a QEMU that has been replaced")
	if running(l.program) != 1 || strings.Contains(l.ferry("vm", "list", "--json"), "qemu_replaced") {
		t.Error("the guest does not run in the new QEMU")
	}
}

// Bug 386: the canary comes back with a firewall that drops its tenants' packets.
func TestARolloutSendsNoVMToAHostThatTenantsCannotReach(t *testing.T) {
	l := newLab(t, fourHosts).up()
	agent := l.kill("r1h0")
	agent.sh("nft 'add table ip patch; add chain ip patch in { type filter hook input priority 0; }; add rule ip patch in udp dport 4789 drop'")
	agent.start()
	l.awaitAudit() // until the new agent has answered, a dry run may go by the old one's last report
	l.eventually("r1h0 answers", func() bool { return l.try("rollout", "r1h0", "--dry-run").code == 0 })
	l.expect(1, "rollout r1h0 r0 --no-reboot --run true --return-within 10s", "the canary, r1h0, has failed", "gets no VXLAN packets")
	if host := l.vm("idle-0").Host; host != "r0h0" {
		t.Errorf("idle-0 is on %s", host)
	}
}
