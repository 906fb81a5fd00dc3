package audit

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/test/audit/record"
)

// The stories in this file play the original requirements' hard cases at a size that three cores can carry, and join FRR to the fabric.

// moveSixteenWriters is B12 at a fortieth of its rates: each VM writes 72% of what their one link carries, and may not be slowed.
func moveSixteenWriters(s *shift) {
	const count, memory, mostPasses, maxSilence = 16, 12 << 20, 6, 0.1
	source := s.nodes["r0h0"]
	s.insist("vm", "create", "writer", "--count", fmt.Sprint(count), "--memory", "12MiB", "--dirty-rate", "22MB/s", "--at", source.name, "--max-slowdown", "0", "--max-silence", "100ms")
	sleep(3) // for their writes to be measured
	before := source.sent()
	moved := s.expect("B12", succeeds, "move", "writer", "--to", "r1", "--deadline", "90s")
	passes := (source.sent() - before) / (count * memory)
	s.require("B12", passes < mostPasses, "%v sent its VMs' memory %.1f times", moved, passes)
	var longest record.Time
	for _, runs := range readRuns() {
		longest = max(longest, longestPause(runs, moved.From))
	}
	s.require("P99", longest <= maxSilence, "%v paused a VM for %.3f s", moved, longest)
	s.t.Logf("in %.0f s their memory was sent %.1f times, and the longest pause took %.0f ms", moved.To-moved.From, passes, 1000*longest)
}

// requireNoLoss requires an answer to every request that was sent between two times.
func (s *shift) requireNoLoss(promise string, from, to record.Time) {
	sleep(1) // for the last replies
	for vm, history := range s.client.histories() {
		lost := slices.DeleteFunc(history, func(r request) bool { return r.values != nil || record.At(r.sent) < from || record.At(r.sent) > to })
		if len(lost) > 0 {
			s.broken(promise, "%s has lost %d requests, from %s to %s", vm, len(lost), clock(lost[0].sent), clock(lost[len(lost)-1].sent))
		}
		s.count("checks of " + promise)
	}
}

// drainUnderLaggingReflectors drains a rack and brings it home among a tenth of the original requirements' endpoints and routes. Only
// the real hosts' routes are timed.
func drainUnderLaggingReflectors(s *shift) {
	for lagging := range len(s.reflectors) + 1 {
		began := now()
		var heals []func()
		for _, n := range s.reflectors[:lagging] {
			heals = append(heals, s.inflict(blow{kind: "lag", on: n}))
		}
		for _, rack := range []string{"r0", "r1"} {
			s.expect("P98", succeeds, "drain", rack, "--deadline", "60s")
			sleep(1) // or the judge times no route
			s.expect("P98", succeeds, "undrain", rack, "--return", "--deadline", "60s")
		}
		sleep(2)
		together(heals...)()
		s.requireNoLoss("B11", began, now())
	}
}

// drainBesideTenants fills a rack's uplink with a drain, and another's with its return. The client's VMs share both.
func drainBesideTenants(s *shift) {
	s.insist("vm", "create", "bulk", "--count", "6", "--memory", "64MiB", "--dirty-rate", "1MB/s", "--at", "r0h1", "--max-silence", "200ms")
	began := now()
	drain := s.expect("P100", succeeds, "drain", "r0h1", "--exclude", "r0", "--exclude", "r2")
	s.expect("P100", succeeds, "undrain", "r0h1", "--return")
	s.requireNoLoss("P100", began, now())
	s.t.Logf("the drain carried %.0f Mb/s over an uplink of 300", 6*64<<20*8/1e6/(drain.To-drain.From))
}

// shell runs a script in a node's network namespace.
func (n *node) shell(script string) (string, error) {
	cmd := exec.Command("sh", "-ec", script)
	var out []byte
	var err error
	inside(n.space, func() { out, err = cmd.CombinedOutput() })
	return string(out), err
}

// joinFRR follows evpn.md in the lab's own namespace. It returns that, and the server behind it.
func (s *shift) joinFRR() (speaker, server *node) {
	const mac = "02:00:00:00:0f:0f"
	documented := func(language string) string {
		block := regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(get(os.ReadFile("../../docs/evpn.md")))
		return strings.NewReplacer("4242", fmt.Sprint(s.vni), "SECRET", "lab").Replace(string(block[1]))
	}
	holder := exec.CommandContext(s.t.Context(), "sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET}
	must(holder.Start())
	speaker, server = &node{space: get(netns.Get())}, &node{space: get(netns.GetFromPid(holder.Process.Pid))}
	s.insist("host", "add", "frr", "--addr", "10.0.0.1")
	s.insist("vm", "create", "server", "--at", "frr", "--interface", "server", "--tenant", shop, "--mac", mac, "--ip", "10.1.200.1")
	get(speaker.shell(fmt.Sprintf("ip link add server type veth peer inside address %s netns %d\n%s", mac, holder.Process.Pid, documented("sh"))))
	get(server.shell("ip address add 10.1.200.1/16 dev inside; ip link set inside up"))

	dir := filepath.Join(home, "frr")
	must(os.Mkdir(dir, 0o777))
	must(os.Chmod(dir, 0o777)) // FRR has a user of its own
	for _, name := range []string{"zebra", "bgpd"} {
		own := filepath.Join(dir, name)
		must(exec.CommandContext(s.t.Context(), "/usr/lib/frr/"+name, "--config_file", os.DevNull, "--pid_file", own+".pid", "--log", "file:"+own+".log",
			"--socket", filepath.Join(dir, "zserv"), "--vty_socket", dir, "--vty_port", "0").Start())
		eventually(patience, func() bool { _, err := os.Stat(own + ".vty"); return err == nil })
	}
	must(os.WriteFile(filepath.Join(dir, "frr.conf"), []byte(documented("frr")), 0o644))
	get(speaker.shell(fmt.Sprintf("vtysh --vty_socket %s -f %[1]s/frr.conf", dir)))
	return speaker, server
}

// followMovesWithFRR has a server behind FRR ping a VM that moves while one reflector fails. FRR then claims the VM's MAC.
func followMovesWithFRR(s *shift) {
	const pings = 500
	v := s.vms[0]
	speaker, server := s.joinFRR()
	leadsTo := func() (host string) {
		table, _ := speaker.shell("bridge fdb show")
		if entry := regexp.MustCompile(v.mac + ` dev vxlan\d+ dst (\S+)`).FindStringSubmatch(table); entry != nil {
			return s.hostAt(netip.MustParseAddr(entry[1]))
		}
		return ""
	}
	hasBothSessions := func() bool {
		out, _ := speaker.shell("vtysh --vty_socket " + filepath.Join(home, "frr") + " -c 'show bgp neighbors'")
		return strings.Count(out, "BGP state = Established") == 2
	}
	for i, kind := range []string{"", "lag", "kill", "freeze", "wipe", "no-store"} {
		joined := eventually(patience, func() bool {
			_, err := server.shell("ping -c1 -w1 " + v.ip.String())
			return err == nil && hasBothSessions()
		})
		if !s.require("P96", joined, "FRR has not joined, and sends the VM's packets to %q", leadsTo()) {
			return
		}
		sleep(2) // for a new session's routes
		var pinging sync.WaitGroup
		pinging.Go(func() {
			out, _ := server.shell(fmt.Sprintf("ping -q -i 0.01 -W 3 -c %d %s", pings, v.ip))
			s.require("P96", strings.Contains(out, fmt.Sprint(pings, " received, 0%")), "under %q, moves have lost or doubled pings from behind FRR: %s", kind, out)
		})
		undo := func() {}
		if kind != "" {
			undo = s.inflict(blow{kind: kind, on: s.reflectors[i%2]})
		}
		for move := range 4 {
			to := s.elsewhere(s.hostOf(v))
			s.insist("move", v.name, "--to", to.name)
			s.require("P96", eventually(10, func() bool { return leadsTo() == to.name }), "under %q, FRR has not followed %s to %s", kind, v.name, to.name)
			if move == 2 {
				undo()
			}
			s.require("P96", !eventually(0.8, func() bool { return leadsTo() != to.name }), "under %q, FRR has left %s for an older route, or for none", kind, to.name)
		}
		pinging.Wait()
	}

	host := s.hostOf(v)
	get(server.shell(fmt.Sprintf("ip link set inside address %s; ip address add %s/16 dev inside; ping -c3 -i0.2 -W1 -I %[2]s 10.1.0.99 || true", v.mac, v.ip)))
	if !eventually(10, func() bool {
		out, _ := speaker.shell("vtysh --vty_socket " + filepath.Join(home, "frr") + " -c 'show bgp l2vpn evpn neighbors 10.0.2.1 advertised-routes'")
		return strings.Contains(out, v.mac)
	}) {
		s.t.Error("FRR has not advertised the VM's MAC, so the story shows nothing of that")
	}
	sleep(2)
	for _, n := range s.agents {
		s.require("P96", s.routesAt(n)[v.name].Host == host.name, "FRR has claimed a VM: %+v", s.routesAt(n)[v.name])
	}
	s.require("P96", s.answers(v), "%s is deaf since FRR has claimed it", v.name)
}
