package audit

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/test/audit/record"
)

// loseStore has the whole store come back at once after a blow, and waits until it serves.
func (s *shift) loseStore(kind string) {
	s.inflict(blow{kind: kind, on: s.stores[0]})()
	s.require("P64", eventually(patience, s.storeIsHealthy), "the store does not serve after a %s", kind)
	s.insist("host", "list")
}

func (s *shift) awaitEveryHost() {
	back := eventually(patience, func() bool { return len(record.Decode[[]record.ListedHost](s.run("host", "list"))) == len(s.agents) })
	s.require("P64", back, "some hosts have not put their records back")
}

// restoreABackup follows install.md, with a backup from before some moves and a deletion.
func restoreABackup(s *shift) {
	s.insist("drain", "r2", "--at", "1h", "--id", "tonight", "--detach")
	s.require("P67", s.backUpStore().Exit == 0, "no backup can be taken")
	s.restoreOn(s.stores[0], fails) // the members run
	s.insist("cancel", "tonight")
	s.insist("move", "s0", "s1", "--to", "r2")
	s.insist("move", "s0", "--to", "r1h0")
	s.insist("vm", "delete", "s3")
	s.insist("vm", "create", "newer", "--memory", "8MiB", "--at", "r0")
	s.insist("drain", "r1", "--prepare")

	s.loseStore("store-restore")
	s.require("P64", eventually(patience, func() bool { return s.listed("newer").State == "running" }), "a VM that is newer than the backup has no record")
	s.require("P64", s.hostOf(s.vms[0]).name == "r1h0" && strings.HasPrefix(s.hostOf(s.vms[1]).name, "r2"), "the hosts have not corrected the records")
	schedules := record.Decode[[]record.Maintenance](s.insist("status"))
	s.require("P65", slices.Contains(schedules, record.Maintenance{Place: "r2", Stage: "scheduled", Job: "tonight", Paused: true}), "the restored schedule should wait: %+v", schedules)
	s.require("P65", eventually(patience, func() bool { return len(s.hostsWithCopies("s0")) == 1 }), "a prepared copy has outlived the restore")
	s.require("P4", s.hostsWithCopies("s3") == nil, "the restore has booted a deleted VM")
	if s.comesToRest() {
		s.moveEveryVM()
	}
}

// restoreOlderSettings has the backup hold a laxer policy than its VM has now.
func restoreOlderSettings(s *shift) {
	s.backUpStore()
	s.insist("vm", "policy", "s0", "--max-silence", "150ms")
	s.loseStore("store-restore")
	kept := eventually(20, func() bool { return s.listed("s0").Policy.MaxSilence == "0.150s" })
	s.require("P64", kept, "the host has not corrected the policy of a VM that it runs: %+v", s.listed("s0"))
}

// startAfterTwoRestores starts a VM whose record is far behind its route, while the reflectors do not answer.
func startAfterTwoRestores(s *shift) {
	v := s.vms[0]
	first := s.hostOf(v).name
	s.backUpStore()
	for _, moves := range []int{1, 3} {
		for range moves {
			s.insist("move", v.name, "--exclude", first)
		}
		if moves > 1 {
			s.insist("vm", "stop", v.name)
		}
		s.loseStore("store-restore")
		sleep(5)
	}
	thaw := together(s.inflict(blow{kind: "freeze", on: s.reflectors[0]}), s.inflict(blow{kind: "freeze", on: s.reflectors[1]}))
	eventually(20, func() bool { return s.run("vm", "start", v.name).Exit == 0 })
	thaw()
	s.insist("vm", "start", v.name)
	s.require("P25", s.answers(v), "%+v is deaf: the client's host has %+v", s.listed(v.name), s.routesAt(s.nodes[clientHost])[v.name])
}

// loseOneDiskWhileAnotherIsBehind has a write confirmed by two members. One of those loses its
// disk, and comes back with the third while the other is still down.
func loseOneDiskWhileAnotherIsBehind(s *shift) {
	for i, loss := range []string{"wipe", "rewind"} {
		behind, unlucky, sound := s.stores[i], s.stores[(i+1)%3], s.stores[(i+2)%3]
		unlucky.backUp()
		startBehind := s.inflict(blow{kind: "crash", on: behind})
		host := s.hosts[len(s.hosts)-1-i].name
		s.claim(record.Cordoned, host, "", s.insist("cordon", host))
		s.claim(record.Stopped, "s0", "", s.insist("vm", "stop", "s0"))
		startUnlucky, startSound := s.inflict(blow{kind: loss, on: unlucky}), s.inflict(blow{kind: "crash", on: sound})
		startBehind()
		startUnlucky()
		eventually(20, func() bool { return behind.healthy() && unlucky.healthy() })
		startSound()
		s.require("P63", eventually(patience, s.storeIsHealthy), "the store does not serve with all its members back")
		s.insist("host", "list")
		s.require("P63", eventually(20, func() bool { return s.listed("s0").State == "stopped" }), "the stop is forgotten: %+v", s.listed("s0"))
		s.insist("vm", "list")
		s.retract("s0", record.Stopped)
		s.comesToRest()
	}
}

// recoverAfterARestart has the store begin again while a VM is in doubt. Its destination has rebooted.
func recoverAfterARestart(s *shift) {
	v := s.vms[0]
	powerOn := s.leaveInDoubt(v)
	s.loseStore("store-lose-one")
	powerOn()
	s.insist("audit") // every host has answered
	var c *record.Command
	recovered := eventually(patience, func() bool { c = s.run("recover", v.name); return c.Exit == 0 })
	s.require("P15", recovered, "%v: %s", c, c.Stderr)
	s.require("P15", s.answers(v), "%s does not answer after its recovery", v.name)
}

// reuseAMACAfterAWipe creates a stopped VM again, after the store has forgotten its sequence.
func reuseAMACAfterAWipe(s *shift) {
	v := s.vms[0]
	s.insist("move", v.name)
	s.insist("move", v.name)
	last := s.hostOf(v)
	s.insist("vm", "stop", v.name)
	s.loseStore("store-wipe")
	s.awaitEveryHost()
	s.insist(createNetwork...)
	s.insist(slices.Concat([]string{"vm", "create", v.name, "--at", s.elsewhere(last).name}, v.flags)...)
	s.require("P25", s.answers(v), "%+v is deaf: the client's host has %+v", s.listed(v.name), s.routesAt(s.nodes[clientHost])[v.name])
}

// createAgainAfterAWipe repeats a VM's creation while the agent that could tell the store of it is dead.
func createAgainAfterAWipe(s *shift) {
	v := s.vms[0]
	restart := s.inflict(blow{kind: "kill", on: s.hostOf(v)})
	var powerOn []func()
	for _, n := range slices.Concat(s.controllers, s.reflectors) { // so that no memory but a disk's has the host
		powerOn = append(powerOn, s.inflict(blow{kind: "crash", on: n}))
	}
	together(s.inflict(blow{kind: "store-wipe", on: s.stores[0]}), together(powerOn...))()
	s.insist("host", "list")
	sleep(10)
	s.run(createNetwork...)
	created := s.create(v)
	s.require("P2", len(s.hostsWithCopies(v.name)) == 1, "after %v, %s has copies on %v", created, v.name, s.hostsWithCopies(v.name))
	s.run("cordon", "r0")
	s.expect("P66", fails, "host", "check", "r0", "--wait", "3s")
	restart()
	s.comesToRest()
}

// reuseAMACThatNeverMoved creates a stopped VM again as soon as a wiped store allows (bug 80). The judge looks at its sequence.
func reuseAMACThatNeverMoved(s *shift) {
	v := s.vms[0]
	s.insist("vm", "stop", v.name)
	s.loseStore("store-wipe")
	s.insist(createNetwork...)
	s.insist(slices.Concat([]string{"vm", "create", v.name, "--at", "r2h1"}, v.flags)...)
	s.require("P25", s.answers(v), "%+v is deaf: the client's host has %+v", s.listed(v.name), s.routesAt(s.nodes[clientHost])[v.name])
}

// createAgainWithNoWitness also has the controllers lose their disks, and the other hosts reboot (bug 4).
func createAgainWithNoWitness(s *shift) {
	v := s.vms[0]
	host := s.hostOf(v)
	restart := s.inflict(blow{kind: "kill", on: host})
	var powerOn []func()
	for _, n := range slices.Concat(s.controllers, s.reflectors) {
		powerOn = append(powerOn, s.inflict(blow{kind: "wipe", on: n}))
	}
	for _, n := range s.agents {
		if n != host && n.name != clientHost {
			powerOn = append(powerOn, s.inflict(blow{kind: "crash", on: n}))
		}
	}
	client := s.inflict(blow{kind: "kill", on: s.nodes[clientHost]}) // its routes would tell of the VM
	together(s.inflict(blow{kind: "store-wipe", on: s.stores[0]}), together(powerOn...))()
	s.insist("host", "list")
	sleep(10)
	s.run(createNetwork...)
	created := s.create(v)
	alone := s.require("P2", len(s.hostsWithCopies(v.name)) == 1, "after %v, %s has copies on %v", created, v.name, s.hostsWithCopies(v.name))
	if together(restart, client)(); alone {
		s.comesToRest()
	}
}

// restartTheStoreOften counts how often it is founded after each restart of all its members. Every other
// time they stand still for seconds, again and again, as on a starved machine. They must then only lose nothing.
func restartTheStoreOften(s *shift) {
	foundings := func() (n int) {
		for _, member := range s.stores {
			n += strings.Count(string(get(os.ReadFile(filepath.Join(home, "lab", "logs", member.name+".log")))), "founded a new incarnation")
		}
		return n
	}
	for round := range 2 * *rounds {
		before, starved, host := foundings(), round%2 == 1, s.hosts[1+round%5].name
		s.claim(record.Cordoned, host, "", s.insist("cordon", host))
		s.inflict(blow{kind: "store-lose-one", on: s.stores[0]})()
		if starved {
			s.starve(s.stores, 25)
		}
		s.require("P64", eventually(patience, s.storeIsHealthy), "the store does not serve after a restart")
		s.insist("host", "list")
		sleep(4)
		s.t.Logf("the store was founded %d times (starved: %v)", foundings()-before, starved)
		s.require("P64", starved || foundings() <= before+1, "the store was founded %d times after one restart", foundings()-before)
	}
	s.comesToRest()
}

// shrinkTheStore follows install.md, from three members to one. That one has lost its disk (bug 76).
func shrinkTheStore(s *shift) {
	s.claim(record.Stopped, "s0", "", s.insist("vm", "stop", "s0"))
	stays := s.stores[0]
	restarts := []func(){s.inflict(blow{kind: "wipe", on: stays}), s.inflict(blow{kind: "kill", on: s.stores[1]}), s.inflict(blow{kind: "kill", on: s.stores[2]})}
	for _, n := range slices.Concat(s.controllers, s.reflectors, s.agents) {
		restarts = append(restarts, s.inflict(blow{kind: "kill", on: n}))
		*n.flag("store") = stays.addr().String()
	}
	*stays.flag("store") = stays.addr().String()
	together(restarts...)()
	if sleep(5); s.run("host", "list").Exit == 0 { // it may also wait for an operator
		s.require("P63", s.listed("s0").State == "stopped", "the store serves without the records of the members that are leaving")
	}
	s.write(func(r *record.Record) { r.Faults[0].Forgets = true }) // which has been said once
}

// starve lets each of some daemons run only for moments, for so many seconds.
func (s *shift) starve(nodes []*node, seconds record.Time) {
	var each sync.WaitGroup
	for _, n := range nodes {
		each.Go(func() {
			for until := now() + seconds; now() < until; sleep(s.between(0.02, 0.3)) {
				thaw := freeze(n.pid)
				sleep(pick(s, 0.1, 0.3, 0.6, 2, 4) * s.between(0.5, 1))
				thaw()
			}
		})
	}
	each.Wait()
}

// fillAMembersDisk does so to each member in turn, and has it prove its return by making a majority with only one other.
func fillAMembersDisk(s *shift) {
	for i, member := range s.stores {
		restart := s.inflict(blow{kind: "kill", on: member})
		replace(member.backup(), member.disk())
		must(unix.Mount("tmpfs", member.disk(), "tmpfs", 0, "size=512m,mode=700"))
		must(exec.Command("cp", "-a", "--sparse=always", member.backup()+"/.", member.disk()).Run())
		restart()
		s.require("P63", eventually(patience, s.storeIsHealthy), "%s does not serve after a restart", member.name)

		filler := filepath.Join(member.disk(), "filler")
		exec.Command("cp", "/dev/zero", filler).Run() // until it fails
		noticed := eventually(patience, func() bool { s.expect("P63", succeeds, "move", "s0"); return !member.healthy() })
		s.require("P106", noticed, "%s is healthy with a full disk", member.name)
		s.claim(record.Cordoned, s.hosts[i].name, "", s.insist("cordon", s.hosts[i].name))
		must(os.Remove(filler))
		s.require("P67", eventually(patience, s.storeIsHealthy), "%s has not rejoined with room on its disk", member.name)
		s.requireToVote(member, s.stores[(i+1)%3])
	}
	s.comesToRest()
}

// requireToVote requires that the store works, and has forgotten nothing, while another member is cut off.
func (s *shift) requireToVote(member, other *node) {
	sleep(1)
	heal := s.inflict(blow{kind: "cut", on: other})
	s.require("P67", eventually(20, func() bool { return s.run("move", "s0").Exit == 0 }), "%s makes no majority without %s", member.name, other.name)
	s.insist("host", "list")
	heal()
	s.require("P63", eventually(patience, s.storeIsHealthy), "%s does not serve after a cut", other.name)
}

// revokeAndReplaceAMember revokes a member that goes on running, and then replaces it as install.md says.
func revokeAndReplaceAMember(s *shift) {
	actAsOnARealCluster()
	revoked, other := s.stores[2], s.stores[0]
	s.claim(record.Cordoned, "r2h0", "", s.insist("cordon", "r2h0"))
	s.insist("revoke", "store", revoked.name, "--force")
	sleep(5)
	s.claim(record.Cordoned, "r2h1", "", s.insist("cordon", "r2h1"))
	heal := s.inflict(blow{kind: "cut", on: other})
	s.expect("P125", fails, "cordon", "r1h1") // only the revoked member's vote could carry it
	heal()

	restart := s.inflict(blow{kind: "kill", on: revoked})
	must(os.RemoveAll(revoked.disk()))
	token, dir := s.token("--role", "store", "--name", revoked.name), filepath.Join(home, "replacement")
	inside(revoked.space, func() { s.expect("P67", succeeds, "join", token, "--dir", dir) })
	replace(*revoked.flag("certs"), filepath.Join(dir, "store"))
	restart()
	s.require("P67", eventually(patience, s.storeIsHealthy), "the member's replacement does not serve")
	s.requireToVote(revoked, other)
	s.comesToRest()
}

// recoverBelowADeadHostsRoute plays the history that the handover's exploration leaves to the controller.
// A destination claims a VM after one restore, and loses power. After another, the VM is recovered on its source.
func recoverBelowADeadHostsRoute(s *shift) {
	v := s.vms[0]
	s.insist("vm", "policy", v.name, "--max-silence", "5s") // so that a busy machine costs no pause
	from := s.hostOf(v)
	to := s.elsewhere(from)
	var heal func()
	struck := s.atNext(v.name, "committed", func(record.Phase) {
		heal = s.inflict(blow{kind: "cut", on: from})
		s.backUpStore()
	})
	s.insist("move", v.name, "--to", to.name, "--id", "away", "--detach")
	<-struck
	for range 2 {
		s.loseStore("store-restore")
		sleep(8)
	}
	powerOn := s.inflict(blow{kind: "crash", on: to})
	s.loseStore("store-restore")
	heal()
	s.insist("host", "down", to.name)
	recovered := s.insist("recover", v.name, "--fenced")
	routed := eventually(0.6, func() bool { return s.routesAt(s.nodes[clientHost])[v.name].Host == from.name })
	s.require("P25", routed, "after %v, the client's host has %+v", recovered, s.routesAt(s.nodes[clientHost])[v.name])
	s.run("cancel", "away") // a restore pauses the job, unless it has ended
	powerOn()
	s.comesToRest()
}
