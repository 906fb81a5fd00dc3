package hosts

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

// vhost-net writes received frames into a guest's memory from the host's kernel. The guest only reads
// those pages, so a move that missed such writes would fail its whole-memory check.
func TestAGuestOnVhostNetLosesNothingThroughMoves(t *testing.T) {
	const moves, queues = 6, 2
	c := newCluster(t, "r0h0", "r1h0")
	g := c.createGuest("net", "r0h0", fmt.Sprintf("%s --cpus %d", debianRaw, queues))
	g.wantVhost("r0h0", queues)
	g.startFlows()
	for n := 1; n <= moves; n++ {
		to := []string{"r0h0", "r1h0"}[n%2]
		c.logf("%s", c.run("ferry move net --to %s", to))
		if story := c.run("ferry explain net"); !strings.Contains(story, "was identical to what was sent") {
			t.Fatalf("the guest's memory is not known to be identical after move %d:\n%s", n, story)
		}
		g.awaitFlows()
		g.wantVhost(to, queues)
	}
	g.stopFlows()
	g.wantEveryByteOnce()
	c.run("ferry audit")
}

// wantVhost fails unless the guest uses its queues and offloads, and vhost-net serves each queue.
func (g *guest) wantVhost(host string, queues int) {
	c := g.cluster
	c.t.Helper()
	inside := g.run("/sbin/ethtool -k eth0; echo queues: $(ls /sys/class/net/eth0/queues | grep -c ^rx)")
	for _, want := range []string{"tx-checksumming: on", "tcp-segmentation-offload: on", "rx-gro-hw: on", fmt.Sprint("queues: ", queues)} {
		if !strings.Contains(inside, want) {
			c.t.Fatalf("the guest's NIC lacks %q:\n%s", want, inside)
		}
	}
	// QEMU makes the threads of vhost-net as it starts. They sleep for ever if it then cannot use them.
	c.until(func() error {
		_, err := c.tryOn(addressOf[host], `
			qemu=$(pgrep qemu-system)
			test $(cat /proc/$qemu/task/*/comm | grep -c ^vhost-) = %d
			wakes() { cat $(grep -l ^vhost- /proc/$qemu/task/*/comm | sed s/comm/status/) | awk '/^voluntary/ {n += $2} END {print n}'; }
			test $(wakes) -gt 20`, queues)
		return err
	})
}

// The client sends two TCP flows: iperf3's, and random bytes that both ends hash. It also pings.
const flowFilter = "tcp and dst host %s and (dst port 5201 or dst port 9)"

func (g *guest) startFlows() {
	c := g.cluster
	c.t.Helper()
	capture := fmt.Sprintf("/usr/bin/tcpdump -Z root -i eth0 -p -s 66 -B 4096 -w /run/flows.pcap '%s'", fmt.Sprintf(flowFilter, g.ip))
	g.run(`
		%s >/run/tcpdump.log 2>&1 &
		/usr/bin/iperf3 --server >/dev/null 2>&1 &
		busybox nc -l -p 9 -e sh -c 'md5sum >/run/received' >/dev/null 2>&1 &
		until grep -q listening /run/tcpdump.log && [ $(/bin/ss -Hltn '( sport 5201 or sport 9 )' | wc -l) = 2 ]; do sleep 0.2; done`, capture)
	c.on(gateway, `
		start() {
			unit=$1; shift
			systemd-run --service-type exec --quiet --unit $unit --remain-after-exit -p NetworkNamespacePath=/run/netns/client \
				-p StandardOutput=file:/root/$unit.log "$@"
		}
		start tcpdump %s
		until grep -q listening /root/tcpdump.log; do sleep 0.2; done
		start ping ping -n -i 0.05 %s
		start iperf iperf3 --client %[2]s --time 0 --forceflush
		start random bash -c 'until [ -e /root/stop ]; do head -c 64K /dev/urandom; done | tee >(md5sum >/root/sent) | busybox nc %[2]s 9'`, capture, g.ip)
	g.awaitFlows()
}

// awaitFlows waits until iperf3 next reports progress. Neither flow ever connects again.
func (g *guest) awaitFlows() {
	g.cluster.t.Helper()
	g.cluster.on(gateway, `
		trap '[ $? = 0 ] || tail /root/iperf.log /root/random.log' EXIT
		seen=$(wc -l </root/iperf.log)
		until tail -n +$((seen + 1)) /root/iperf.log | grep bits/sec | grep -qv ' 0.00 bits'; do
			sleep 0.2
			pgrep -x iperf3
		done
		pgrep -x tee`)
}

// stopFlows fails unless the random bytes came whole, and every ping was answered once.
func (g *guest) stopFlows() {
	c := g.cluster
	c.t.Helper()
	sent := c.on(gateway, `
		systemctl kill --signal INT iperf
		touch /root/stop
		until [ -s /root/sent ]; do sleep 0.2; done
		cat /root/sent`)
	if received := g.run("until [ -s /run/received ]; do sleep 0.2; done; cat /run/received"); received != sent {
		c.t.Errorf("the guest received bytes with the hash %q, and was sent %q", received, sent)
	}

	// All pings are one flow, so none that is older than an answered one is still on its way.
	answers := map[string]int{}
	pings := c.on(gateway, "systemctl kill --signal INT ping; while pgrep -x ping >/dev/null; do sleep 0.2; done; cat /root/ping.log")
	for _, reply := range regexp.MustCompile(`bytes from .* icmp_seq=(\d+)`).FindAllStringSubmatch(pings, -1) {
		answers[reply[1]]++
	}
	for n := 1; n <= max(len(answers), 1); n++ {
		if count := answers[fmt.Sprint(n)]; count != 1 {
			c.t.Errorf("ping %d of %d was answered %d times", n, len(answers), count)
		}
	}
	c.logf("%d pings were answered", len(answers))
}

// wantEveryByteOnce compares the bytes of TCP data that left the client with those that reached the
// guest. TCP sends some again during a pause, but they count at both ends.
func (g *guest) wantEveryByteOnce() {
	c := g.cluster
	c.t.Helper()
	const count = `
		while /bin/ss -Htn state connected exclude time-wait '( sport 9 or sport 5201 or dport 9 or dport 5201 )' | grep -q .; do sleep 0.2; done
		sleep 2 # twice as long as tcpdump lets packets wait
		kill -INT $(pidof tcpdump)
		while pidof tcpdump >/dev/null; do sleep 0.2; done
		/usr/bin/tcpdump -Z root -nqr /run/flows.pcap 2>/dev/null | awk '{sum += $NF; if ($NF > most) most = $NF} END {printf "%.0f %d", sum, most}'`
	var sent, received, largest int
	fmt.Sscan(c.on(gateway, "ip netns exec client sh -e <<'END'%s\nEND", count), &sent)
	fmt.Sscan(g.run("%s", count), &received, &largest)
	if sent != received || sent == 0 {
		c.t.Errorf("the client sent %d bytes, and the guest received %d; the captures say:\n%s%s", sent, received, c.on(gateway, "cat /root/tcpdump.log"), g.run("cat /run/tcpdump.log"))
	}
	c.logf("the guest received %d bytes, up to %d in one frame", received, largest)
}
