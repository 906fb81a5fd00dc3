package test

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/controller/confirm"
	"github.com/tallowmere/ferry/internal/system/must"
)

// r1h1 has a client of idle-0. Its agent dies and its link is cut, so the drain of r0h0 passes it over.
func TestAHostThatWasPassedOverIsNamedAndCatchesUpWithItsAgent(t *testing.T) {
	l := newLab(t, fourHosts).up()
	reachesWithin := l.quietClient("r1h1", "idle-0")
	l.eventually("the client reaches idle-0", func() bool { return reachesWithin(1) })

	agent := l.kill("r1h1")
	agent.sh("nft 'add table ip cut; add chain ip cut out { type filter hook postrouting priority 0; policy drop; }'")
	l.ferry("drain", "r0h0", "--exclude", "r1h1", "--detach")
	l.expect(0, "host check r0h0 --wait 2m", "is safe", "did not wait for r1h1")

	agent.sh("nft delete table ip cut")
	l.eventually("r0h0 redirects the client's packets", func() bool { return reachesWithin(1) })
	if r := l.try("host", "check", "r0h0"); r.code == 0 {
		t.Errorf("r0h0 is still called safe, although r1h1 sends to it again: %v", r)
	}
	l.kill("r0h0").sh("ip link delete ferry0")
	agent.start()
	l.eventually("the client reaches idle-0 again", func() bool { return reachesWithin(1) })
}

// Bug 275. This time r0h0 loses power before the link returns, and the agent stays dead.
func TestAHostThatWasPassedOverCatchesUpWhenOnlyItsLinkReturns(t *testing.T) {
	l := newLab(t, fourHosts).up()
	reachesWithin := l.quietClient("r1h1", "idle-0")
	l.eventually("the client reaches idle-0", func() bool { return reachesWithin(1) })

	agent := l.kill("r1h1")
	agent.sh("nft 'add table ip cut; add chain ip cut out { type filter hook postrouting priority 0; policy drop; }'")
	l.ferry("drain", "r0h0", "--exclude", "r1h1", "--detach")
	l.expect(0, "host check r0h0 --wait 2m", "is safe", "did not wait for r1h1")
	l.kill("r0h0").sh("ip link delete ferry0")

	agent.sh("nft delete table ip cut")
	if !reachesWithin(5) {
		t.Errorf("r0h0 was called safe to power off, and the client on r1h1 no longer reaches idle-0")
	}
	agent.start()
	l.eventually("the client reaches idle-0 again", func() bool { return reachesWithin(1) })
}

// r0h1 has never had a VM, and loses power before the drain of its rack.
func TestADeadHostThatWasEmptyDoesNotKeepItsRackUnsafe(t *testing.T) {
	l := newLab(t, fourHosts).up()
	l.kill("r0h1").sh("nft 'add table ip cut; add chain ip cut out { type filter hook postrouting priority 0; policy drop; }'")
	l.ferry("drain", "r0", "--id", "drain", "--detach")
	l.awaitJob("drain", func(j listedJob) bool { return j.Outcome == "drained" })
	if r := l.try("host", "check", "r0", "--wait", (2 * confirm.UnheardFor).String()); r.code != 0 {
		t.Error(r)
	}
	l.ferry("host", "down", "r0h1")
	l.expect(0, "host check r0 --wait 1m", "is safe")
}

// Both hosts of r0 lose power, and then the leader does. Only r0h0 has a VM.
func TestASilentHostThatMayRunAVMKeepsItsRackUnsafe(t *testing.T) {
	l := newLab(t, fourHosts).up()
	l.ferry("cordon", "r0")
	l.expect(0, "host check r0h1 --wait 1m", "is safe")
	l.ferry("lab", "power", "off", "r0")
	l.expect(0, "host check r0h1 --wait 2m", "is safe", "has had no VM")
	l.ferry("lab", "power", "cycle", "controller0", "controller1")
	l.expect(0, "host check r0h1 --wait 2m", "is safe", "has had no VM")
	if r := l.try("host", "check", "r0", "--wait", "3s"); r.code == 0 || !strings.Contains(r.String(), "the agent of r0h0 does not answer") {
		t.Error(r)
	}
}

// Bug 651. The kernel of r1h1 is alive, but its firewall drops the probes, and its client is quiet. The
// leader changes too, so the one that passes it over has never heard its agent.
func TestAHostThatNoProbeReachesGetsItsRoutesFromANewLeader(t *testing.T) {
	l := newLab(t, fourHosts).up()
	reachesWithin := l.quietClient("r1h1", "idle-0")
	l.eventually("the client reaches idle-0", func() bool { return reachesWithin(1) })
	l.kill("r1h1").sh("nft 'add table ip wall; add chain ip wall in { type filter hook input priority 0; }; add rule ip wall in tcp dport 7408 drop'")
	l.ferry("drain", "r0h1", "--exclude", "r1h1", "--detach")
	l.expect(0, "host check r0h1 --wait 2m", "is safe")
	l.eventuallySays("status", "r1h1")

	first := l.kill("controller0") // one of the two leads
	l.kill("controller1")
	first.start()
	l.eventually("a controller leads", func() bool { return l.try("status").code == 0 })
	l.ferry("drain", "r0h0", "--exclude", "r1h1", "--detach")
	l.expect(0, "host check r0h0 --wait 2m", "is safe", "did not wait for r1h1")
	l.kill("r0h0").sh("ip link delete ferry0")
	if !reachesWithin(5) {
		t.Error("r0h0 was called safe to power off, and the client on r1h1 no longer reaches idle-0")
	}
}

// The ledger does not say that the kernel of r1h1 has its key, as when its agent died under the last release.
func TestASilentHostThatIsNotKnownToTakeRoutesKeepsAPlaceUnsafe(t *testing.T) {
	l := newLab(t, fourHosts).up()
	reachesWithin := l.quietClient("r1h1", "idle-0")
	l.eventually("the client reaches idle-0", func() bool { return reachesWithin(1) })
	l.kill("r1h1").sh("nft 'add table ip cut; add chain ip cut out { type filter hook postrouting priority 0; policy drop; }'")
	first := l.kill("controller0")
	l.kill("controller1")
	store, _ := l.openLedger()
	must.Do(t, store.PutDocument(t.Context(), "push-keys", nil))
	first.start()
	l.eventually("a controller leads", func() bool { return l.try("status").code == 0 })

	l.ferry("drain", "r0h0", "--exclude", "r1h1", "--id", "drain", "--detach")
	l.awaitJob("drain", func(j listedJob) bool { return j.Outcome == "drained" })
	l.eventuallySays("host check r0h0 --wait 5s", "r1h1 would forward by its old routes")
	l.expect(4, "drain r0h0 --deadline 5s", "r1h1", "ferry host down r1h1")
	l.ferry("host", "down", "r1h1")
	l.expect(0, "host check r0h0 --wait 1m", "is safe")
}

// quietClient starts a client on a host. The function pings the VM once, and reports whether it answered in time.
func (l *lab) quietClient(host, vm string) (reachesWithin func(seconds int) bool) {
	client := l.command("lab", "exec", "--tenant", "default", "--host", host, "--",
		"sh", "-c", "while read s; do ping -c1 -w$s $0 >/dev/null 2>&1; echo $?; done", l.vm(vm).IP)
	orders, answers := must.Get(client.StdinPipe()), bufio.NewReader(must.Get(client.StdoutPipe()))
	must.Do(l.t, client.Start())
	return func(seconds int) bool {
		must.Get(io.WriteString(orders, fmt.Sprintln(seconds)))
		return must.Get(answers.ReadString('\n')) == "0\n"
	}
}
