package test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/controller/confirm"
	"github.com/tallowmere/ferry/internal/network/liveness"
	"github.com/tallowmere/ferry/internal/system/must"
)

// In each story r2h0 has a client of the VMs that leave r0, and cannot confirm their new routes.
func TestAHostThatCannotConfirmBlocksThePowerOffOnlyIfItCanSend(t *testing.T) {
	t.Parallel()
	const fleet = `
fleet: {racks: 3, hosts_per_rack: 1, host_memory: 1GiB, store_members: 1}
vms: [{group: web, count: 2, at: r0, memory: 16MiB, policy: {max_silence: 2s}}]
traffic: [{to: web, from: r2h0, rate: 50}]
steps: [{at: 1s, move: web, to: r1h0}, {drain: r0}, {power_off: r0, expect: any}, {wait: 1s}]
faults:
`
	cuts := func(cuts ...string) string { return cutsForGood("start", cuts...) }
	for _, story := range []struct{ name, faults, blocker string }{
		{"it has lost power", "  - {when: {at: 0s}, do: crash, target: r2h0}", ""},
		{"nothing that it sends arrives", "  - {when: {at: 0s}, do: cut, target: r2h0, one_way: true}", ""},
		{"only the controller reaches it", cuts("r2h0 x reflectors"), ""},
		{"its agent is frozen", "  - {when: {at: 0s}, do: freeze, target: r2h0}", "its kernel answers r0h0"},
		{"the rack's probes are lost", cuts("r2h0 x reflectors", "r2h0 x controllers", "r0 > r2h0"), "its kernel answers"},
	} {
		t.Run(story.name, func(t *testing.T) {
			report, r := newLab(t, fleet+story.faults).judged()
			if off := report.Steps[2].Outcome == "done"; r.code != 0 || off != (story.blocker == "") || !strings.Contains(r.String(), story.blocker) {
				t.Errorf("want the blocker %q: %v", story.blocker, r)
			}
		})
	}
}

// No probe can reach r1h1, so only the packets that r0h0 redirects show that it is alive.
func TestAHostThatHearsNobodyBlocksThePowerOffWhileItSends(t *testing.T) {
	l := newLab(t, fourHosts).up()
	ping := l.command("lab", "exec", "--tenant", "default", "--host", "r1h1", "--", "ping", "-i0.1", "-c3000", l.vm("idle-0").IP)
	replies := must.Get(ping.StdoutPipe())
	must.Do(t, ping.Start())
	must.Get(replies.Read(make([]byte, 1)))
	deaf := fmt.Sprintf("--net=/proc/%d/ns/net", l.pid("r1h1"))
	l.shIn(deaf, "nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; policy drop; }'")
	l.ferry("drain", "r0h0", "--exclude", "r1h1", "--detach")
	l.eventually("the redirected packets are found", func() bool {
		r := l.try("host", "check", "r0h0", "--wait", "0")
		if r.code == 0 {
			t.Fatal(r)
		}
		return strings.Contains(r.stdout, "r0h0 still gets packets")
	})
	l.shIn(deaf, "nft 'add chain ip cut out { type filter hook postrouting priority 0; policy drop; }'")
	l.expect(0, "host check r0h0 --wait 1m", "is safe", "did not wait for r1h1")
}

// No instant comes at which both hosts could confirm.
func TestARackIsSafeOnceEachHostHasConfirmedInItsOwnTime(t *testing.T) {
	l := newLab(t, threeRacksInUse).up()
	l.signal("r2h1", syscall.SIGSTOP)
	l.ferry("drain", "r0", "--exclude", "r2", "--id", "drain", "--detach")
	l.awaitJob("drain", func(j listedJob) bool { return j.Outcome == "drained" })
	l.eventually("only r2h1 has yet to confirm", func() bool {
		said := l.try("host", "check", "r0", "--wait", "0").stdout
		return strings.Contains(said, "r2h1 has not confirmed") && strings.Count(said, "has not confirmed") == 1
	})
	l.signal("r2h0", syscall.SIGSTOP)
	defer l.signal("r2h0", syscall.SIGCONT)
	l.signal("r2h1", syscall.SIGCONT)
	l.expect(0, "host check r0 --wait 1m", "is safe")
}

// r1h1 has no VM, and so is passed over while its route to idle-0 leads to r0h0.
func TestAHostThatWasPassedOverGetsItsRoutesBeforeAVM(t *testing.T) {
	l := newLab(t, fourHosts).up()
	l.awaitAudit()
	l.cutOffFromReflectors("r1h1")
	l.shIn(fmt.Sprintf("--net=/proc/%d/ns/net", l.pid("r1h1")), "nft 'add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in tcp sport 7406 drop; add rule ip cut in udp dport 7406 drop'")
	l.expect(0, "drain r0h0 --exclude r1h1", "is safe", "did not wait for r1h1")
	l.kill("r0h0").sh("ip link delete ferry0")
	l.ferry("lab", "exec", "--tenant", "default", "--host", "r1h1", "--", "ping", "-c1", "-W10", l.vm("idle-0").IP)
}

// Bug 208. The kernel of r2h1 forwards by its old routes before the cut, and would again after it.
func TestAShortCutDoesNotHideAHostWhoseAgentIsSilent(t *testing.T) {
	l := newLab(t, threeRacksInUse).up()
	network := fmt.Sprintf("--net=/proc/%d/ns/net", l.pid("r2h1"))
	l.signal("r2h1", syscall.SIGSTOP)
	defer l.signal("r2h1", syscall.SIGCONT)
	l.ferry("drain", "r0", "--exclude", "r2", "--id", "drain", "--detach")
	l.awaitJob("drain", func(j listedJob) bool { return j.Outcome == "drained" })
	l.eventually("its kernel is found", func() bool {
		return strings.Contains(l.try("host", "check", "r0", "--wait", "0").stdout, "its kernel answers")
	})
	cut := time.Now()
	l.shIn(network, "nft 'add table ip cut; add chain ip cut out { type filter hook postrouting priority 0; policy drop; }'")
	l.expect(0, "host check r0 --wait 1m", "is safe", "did not wait for r2h1")
	if waited := time.Since(cut); waited < confirm.UnheardFor-liveness.Window {
		t.Errorf("r0 is called safe %v after the cut began", waited)
	}
}
