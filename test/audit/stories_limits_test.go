package audit

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/ferry/test/audit/record"
)

// The stories in this file hold moves to their VMs' policies, and to the limits of their jobs and hosts.

// A reading is what a stand-in has said of its writer.
type reading struct {
	at        record.Time
	done, due float64 // page writes
	stalled   record.Time
}

// readWriter asks a stand-in about its writer while f runs.
func (s *shift) readWriter(ip netip.Addr, f func()) (readings []reading) {
	conn := listenUDP(s.client.space, "udp4")
	var both sync.WaitGroup
	both.Go(func() {
		question := [44]byte{'F', 'Q', 1}
		for err := error(nil); err == nil; time.Sleep(askEvery) {
			_, err = conn.WriteToUDPAddrPort(question[:], netip.AddrPortFrom(ip, 7777))
		}
	})
	both.Go(func() {
		for reply := make([]byte, 44); ; {
			if _, err := conn.Read(reply); err != nil {
				return
			}
			number := func(at int) float64 { return float64(binary.BigEndian.Uint64(reply[at:])) }
			readings = append(readings, reading{now(), number(20), number(28), record.Time(number(36) / 1e9)})
		}
	})
	f()
	conn.Close()
	both.Wait()
	return readings
}

// worstSecond returns the largest share of its writes that a VM has lost in any second in which it was also stalled.
func worstSecond(readings []reading) (lost float64) {
	for i, first := range readings {
		next := slices.IndexFunc(readings[i:], func(r reading) bool { return r.at >= first.at+1 })
		if next < 0 {
			break
		}
		if last := readings[i+next]; last.due > first.due && last.stalled > first.stalled {
			lost = max(lost, 1-(last.done-first.done)/(last.due-first.due))
		}
	}
	return lost
}

// throttleWithinPolicies moves VMs that write faster than their link carries, and strikes their source's agent meanwhile.
func throttleWithinPolicies(s *shift) {
	const noise = 0.05 // as in scenarios.md
	throttled := false
	for i, c := range []struct {
		limit      float64
		rate, blow string
	}{
		{0.7, "160MB/s", ""}, {0.5, "130MB/s", ""}, {0.2, "110MB/s", ""}, {0, "50MB/s", ""}, {0, "160MB/s", ""},
		{0.7, "160MB/s", "freeze"}, {0.7, "160MB/s", "kill"}, {0.7, "160MB/s", "freeze-keeper"},
	} {
		name, ip := s.newID("writer"), netip.AddrFrom4([4]byte{10, 1, 90, byte(i + 1)})
		s.insist("vm", "create", name, "--tenant", shop, "--ip", ip.String(), "--at", "r0h0", "--memory", "96MiB", "--pattern", "sequential",
			"--dirty-rate", c.rate, "--max-slowdown", fmt.Sprint(c.limit))
		sleep(3) // for its writes to be measured
		var moved *record.Command
		readings := s.readWriter(ip, func() {
			var moving sync.WaitGroup
			moving.Go(func() { moved = s.run("move", name, "--to", "r1h0", "--deadline", "20s") })
			stalls := func() bool {
				lately := s.readWriter(ip, func() { sleep(0.05) })
				return len(lately) > 0 && lately[len(lately)-1].stalled > 0
			}
			if c.blow != "" && eventually(10, stalls) {
				undo := s.inflict(blow{kind: c.blow, on: s.nodes["r0h0"], vm: name})
				sleep(3)
				undo()
			}
			moving.Wait()
			sleep(1.2)
		})
		if len(readings) == 0 {
			s.t.Fatalf("%s has not answered", name)
		}
		lost, stalled := worstSecond(readings), readings[len(readings)-1].stalled
		throttled = throttled || stalled > 0
		s.t.Logf("%+v: %s, stalled for %.2f s, and lost at most %.2f of a second's writes", c, moved.Job().Outcome, stalled, lost)
		s.require("P34", lost <= c.limit+noise && (c.limit > 0 || stalled == 0), "%+v: %v stalled its VM for %.2f s, and took %.2f of a second's writes", c, moved, stalled, lost)
		after := s.readWriter(ip, func() { sleep(1) })
		s.require("P34", len(after) > 0 && after[0].stalled == after[len(after)-1].stalled, "%+v: the VM is silent or throttled after %v", c, moved)
		s.insist("vm", "delete", name)
	}
	if !throttled {
		s.t.Error("no VM was throttled, so the story shows nothing")
	}
}

// silences lists the gaps between a VM's replies that are longer than a limit.
func (s *shift) silences(vm string, since, limit record.Time) (gaps []record.Span) {
	last := since
	for _, r := range s.client.histories()[vm] {
		if at := record.At(r.answered); at > last {
			if at-last > limit {
				gaps = append(gaps, record.Span{From: last, To: at})
			}
			last = at
		}
	}
	return gaps
}

// moveWithTheDefaultSilence holds a VM to 50 ms. A longer silence is the machine's only as far as a VM that does not move was silent too.
func moveWithTheDefaultSilence(s *shift) {
	const limit, usualGap = 0.05, 0.01
	v, still := s.vms[0], s.vms[1]
	s.insist("vm", "policy", v.name, "--max-silence", "50ms")
	began := now()
	for range 20 * *rounds {
		s.expect("B9", succeeds, "move", v.name, "--deadline", "20s")
	}
	var longest record.Time
	noise := s.silences(still.name, began, usualGap)
	for _, gap := range s.silences(v.name, began, usualGap) {
		own := gap.To - gap.From
		longest = max(longest, own)
		for _, stall := range noise {
			own -= max(0, min(gap.To, stall.To)-max(gap.From, stall.From))
		}
		s.require("B9", own <= limit, "%s was silent from %v to %v, and for %.0f ms of that the other VM was not", v.name, gap.From, gap.To, 1000*own)
	}
	s.t.Logf("the longest silence was %.0f ms", 1000*longest)
}

// longestPause is the longest time between two of a VM's runs, of those that began since some time.
func longestPause(runs []*record.Run, since record.Time) (longest record.Time) {
	for i := 1; i < len(runs); i++ {
		if runs[i-1].To > since {
			longest = max(longest, runs[i].From-runs[i-1].To)
		}
	}
	return longest
}

// crowd has an operator for each VM order it to one of some places, again and again, while the leader and the store fail.
func (s *shift) crowd(vms []string, places ...string) {
	var working sync.WaitGroup
	until := now() + record.Time(12**rounds)
	for _, name := range vms {
		working.Go(func() {
			for ; now() < until; sleep(s.between(0, 0.2)) {
				if s.run("move", name, "--to", pick(s, places...), "--deadline", "8s").Exit == 0 {
					s.count("moves in a crowd")
				}
			}
		})
	}
	for sleep(3); now() < until; sleep(s.between(2, 5)) {
		b := blow{kind: pick(s, "kill", "freeze", "no-store-replies"), on: s.leader()}
		if s.chance(0.3) {
			b = blow{kind: pick(s, "kill", "no-answers", "no-ledger"), on: pick(s, s.hosts...)}
		}
		undo := s.inflict(b)
		sleep(s.between(0.5, 5))
		undo()
	}
	working.Wait()
	s.comesToRest()
}

// mostTogether returns the most of some VMs that ran in one place at once, and where and when that was.
func mostTogether(vms []string, placeOf func(host string) string) (most int, when *record.Run) {
	runs := readRuns()
	for _, name := range vms {
		for _, r := range runs[name] {
			there := slices.DeleteFunc(slices.Clone(vms), func(other string) bool {
				return !slices.ContainsFunc(runs[other], func(o *record.Run) bool {
					return placeOf(o.Host) == placeOf(r.Host) && o.From <= r.From && o.To >= r.From
				})
			})
			if len(there) > most {
				most, when = len(there), r
			}
		}
	}
	return most, when
}

// crowdASpreadGroup has two VMs that may not share a rack race for the third.
func crowdASpreadGroup(s *shift) {
	pair := []string{"left", "right"}
	for i, name := range pair {
		s.insist("vm", "create", name, "--memory", "8MiB", "--at", fmt.Sprint("r", i), "--group", "apart", "--spread-racks", "--max-silence", "300ms")
	}
	s.crowd(pair, "r0", "r1", "r2", "r2h0", "r2h1")
	most, when := mostTogether(pair, func(host string) string { return host[:2] })
	s.require("P35", most == 1, "both VMs of a group were in one rack: %+v", when)
}

// crowdASmallHost has five VMs race for hosts that hold two each.
func crowdASmallHost(s *shift) {
	for _, n := range s.hosts {
		*n.flag("memory") = "20MiB"
		s.inflict(blow{kind: "kill", on: n})()
	}
	s.insist("audit")
	var vms []string
	for _, n := range s.hosts[:5] {
		vms = append(vms, s.newID("lodger"))
		s.insist("vm", "create", vms[len(vms)-1], "--memory", "8MiB", "--at", n.name, "--max-silence", "300ms")
	}
	s.crowd(vms, "r2h1", "r2h1", "r2", "r0h0")
	most, when := mostTogether(vms, func(host string) string { return host })
	s.require("P56", most <= 2, "%d VMs ran on a host that has room for two: %+v", most, when)
}

// sent is how many bytes a node has sent over its link.
func (n *node) sent() (bytes float64) {
	table, _ := n.shell("cat /proc/thread-self/net/dev")
	for _, line := range regexp.MustCompile(`(?m)^ *eth\d+:(.*)`).FindAllStringSubmatch(table, -1) {
		bytes += get(strconv.ParseFloat(strings.Fields(line[1])[8], 64))
	}
	return bytes
}

// pauseAndCapADrain steers a drain, and changes its leader after each order.
func pauseAndCapADrain(s *shift) {
	const capped = 20e6 / 8
	source := s.nodes["r0h0"]
	s.insist("vm", "create", "load", "--count", "24", "--memory", "16MiB", "--at", source.name, "--max-silence", "1s")
	begun := func() int { // a move reports "copying" only some way into its first pass
		return strings.Count(string(get(os.ReadFile(filepath.Join(home, "lab", "logs", source.name+".log")))), `"phase":"staging"`)
	}
	newLeader := func() {
		s.inflict(blow{kind: "kill", on: s.leader()})()
		s.insist("status")
	}
	s.insist("drain", source.name, "--bandwidth", "100Mbit", "--id", "steered", "--detach")
	eventually(patience, func() bool { return begun() > 0 })

	s.insist("cap", "steered", "--bandwidth", "20Mbit")
	for _, then := range []func(){func() {}, newLeader} {
		then()
		sleep(2)
		before, since := source.sent(), now()
		sleep(5)
		rate := (source.sent() - before) / float64(now()-since)
		s.t.Logf("under a cap of 20 Mb/s, the source sent %.1f", rate*8/1e6)
		s.require("P58", rate > capped/10 && rate < capped*1.2, "under a cap of 20 Mb/s, the source sent %.1f", rate*8/1e6)
	}

	s.insist("pause", "steered")
	sleep(1) // for an order that was on its way
	before := begun()
	s.insist("cap", "steered", "--bandwidth", "0")
	sleep(4)
	newLeader()
	sleep(4)
	s.require("P58", begun() == before && s.hostsWithCopies("load-9")[0] == source.name, "%d moves had begun at the pause, and now %d have", before, begun())
	s.insist("resume", "steered")
	s.expect("P58", succeeds, "attach", "steered")
}

// drainUnderALowCap has nothing in its way but its own cap, which is given with the order or just after it.
func drainUnderALowCap(s *shift) {
	s.insist("vm", "create", "load", "--count", "8", "--memory", "8MiB", "--at", "r0h0", "--max-silence", "1s")
	for _, first := range []string{"20Mbit", "100Mbit"} {
		id := s.newID("capped")
		s.insist("drain", "r0h0", "--bandwidth", first, "--deadline", "36s", "--id", id, "--detach") // 27 s at 20 Mb/s
		s.insist("cap", id, "--bandwidth", "20Mbit")
		drain := s.run("attach", id)
		attempts := 0
		for _, task := range drain.Job().Moves {
			attempts += len(task.Attempts)
		}
		s.t.Logf("from %s, the drain took %.0f s and %d attempts", first, drain.To-drain.From, attempts)
		s.require("P53", drain.Job().Outcome == "drained", "with no fault, %v has made %d attempts, and left VMs behind", drain, attempts)
		s.insist("undrain", "r0h0", "--return")
	}
}
