package test

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"github.com/tallowmere/ferry/internal/controller/confirm"
	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
)

// r1h1 has a client of idle-0. Its agent dies and its link is cut, so the drain of r0h0 passes it over.
func TestAHostThatWasPassedOverCatchesUpWhenOnlyItsLinkReturns(t *testing.T) {
	l := newLab(t, fourHosts).up()
	bug := knownbug.Expect(t, 275, "no longer reaches idle-0")
	defer bug.End()
	client := l.command("lab", "exec", "--tenant", "default", "--host", "r1h1", "--",
		"sh", "-c", "while read s; do ping -c1 -w$s $0 >/dev/null 2>&1; echo $?; done", l.vm("idle-0").IP)
	orders, answers := must.Get(client.StdinPipe()), bufio.NewReader(must.Get(client.StdoutPipe()))
	must.Do(t, client.Start())
	reachesWithin := func(seconds int) bool {
		must.Get(io.WriteString(orders, fmt.Sprintln(seconds)))
		return must.Get(answers.ReadString('\n')) == "0\n"
	}
	l.eventually("the client reaches idle-0", func() bool { return reachesWithin(1) })

	agent := l.kill("r1h1")
	agent.sh("nft 'add table ip cut; add chain ip cut out { type filter hook postrouting priority 0; policy drop; }'")
	l.ferry("drain", "r0h0", "--exclude", "r1h1", "--detach")
	l.expect(0, "host check r0h0 --wait 2m", "is safe", "did not wait for r1h1")
	l.kill("r0h0").sh("ip link delete ferry0")

	agent.sh("nft delete table ip cut")
	if !reachesWithin(5) {
		bug.Errorf("r0h0 was called safe to power off, and the client on r1h1 no longer reaches idle-0")
	}
	agent.start()
	l.eventually("the client reaches idle-0 again", func() bool { return reachesWithin(1) })
}

// r0h1 has never had a VM, and loses power before the drain of its rack.
func TestADeadHostThatWasEmptyDoesNotKeepItsRackUnsafe(t *testing.T) {
	l := newLab(t, fourHosts).up()
	bug := knownbug.Expect(t, 277, "the agent of r0h1 does not answer")
	defer bug.End()
	l.kill("r0h1").sh("nft 'add table ip cut; add chain ip cut out { type filter hook postrouting priority 0; policy drop; }'")
	l.ferry("drain", "r0", "--id", "drain", "--detach")
	l.awaitJob("drain", func(j listedJob) bool { return j.Outcome == "drained" })
	if r := l.try("host", "check", "r0", "--wait", (2 * confirm.UnheardFor).String()); r.code != 0 {
		bug.Error(r)
	}
	l.ferry("host", "down", "r0h1")
	l.expect(0, "host check r0 --wait 1m", "is safe")
}
