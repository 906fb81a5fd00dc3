package audit

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/test/audit/record"
	"github.com/tallowmere/ferry/test/cmdline"
)

// newGuest is the command that creates another guest, which nobody calls.
func (s *shift) newGuest(flags ...string) []string {
	return cmdline.With([]string{"vm", "create", s.newID("extra"), "--memory", "128MiB", "--accelerator", "tcg", "--kernel", s.image.Kernel, "--initrd", s.image.Initrd}, flags...)
}

func guestFile(name string) string { return filepath.Join(home, "guests", name) }

// createUnfitGuests asks for guests that could not migrate, or would open files that are not theirs.
func createUnfitGuests(s *shift) {
	s.expect("P82", refused, s.newGuest("--cpu", "host")...)
	s.expect("P82", refused, s.newGuest("--machine", "q35")...)
	s.expect("P82", refused, s.newGuest("--device", "virtio-balloon-pci")...)
	must(qemuImg("create", "-f", "qcow2", guestFile("disguised.img"), "16M"))
	s.expect("P83", fails, s.newGuest("--disk", guestFile("disguised.img"))...)

	confined, outside := s.nodes["r2h1"], filepath.Join(home, "outside.raw")
	*confined.flag("guest-dirs") = filepath.Join(home, "guests") + "," + filepath.Dir(s.image.Kernel)
	confined.args = append(confined.args, "--vcpus", "1")
	s.inflict(blow{kind: "kill", on: confined})()
	must(qemuImg("create", "-f", "raw", outside, "16M"))
	must(qemuImg("create", "-f", "raw", guestFile("inside.raw"), "16M"))
	must(os.Symlink(outside, guestFile("link.raw")))
	must(qemuImg("create", "-f", "qcow2", "-b", outside, "-F", "raw", guestFile("overlay.qcow2")))
	s.insist("audit")
	for _, disk := range []string{outside, guestFile("link.raw"), guestFile("../outside.raw"), guestFile("overlay.qcow2")} {
		s.expect("P121", fails, s.newGuest("--at", confined.name, "--disk", disk)...)
	}
	s.insist(s.newGuest("--at", confined.name, "--disk", guestFile("inside.raw"))...)
	s.expect("P86", refused, "move", s.vms[0].name, "--to", confined.name)

	users := map[string]bool{}
	for _, p := range processes() {
		if p.isQEMU() && p.runs() != "" {
			status := string(get(os.ReadFile(procPath(p.pid, "status"))))
			user := regexp.MustCompile(`Uid:\s+(\d+)`).FindStringSubmatch(status)[1]
			unprivileged := user != "0" && strings.Contains(status, "CapEff:\t0000000000000000") && strings.Contains(status, "Seccomp:\t2")
			s.require("P122", unprivileged && !users[user], "the QEMU of %s is privileged, or shares its user:\n%s", p.runs(), status)
			users[user] = true
		}
	}
}

// swapAndShareDisks offers a VM's image to another, and puts another image in its place.
func swapAndShareDisks(s *shift) {
	v := s.vms[1]
	s.expect("P74", fails, s.newGuest("--disk", v.disk())...)

	swap := func() (back func()) {
		must(os.Rename(v.disk(), v.disk()+".own"))
		must(qemuImg("create", "-f", v.format, v.disk(), "256M"))
		return func() { must(os.Rename(v.disk()+".own", v.disk())) }
	}
	back, host := swap(), s.hostOf(v)
	s.expect("P76", fails, "move", v.name, "--deadline", "10s")
	back()
	swapped := s.atNext(v.name, "copying", func(record.Phase) { back = swap() })
	s.run("move", v.name, "--deadline", "15s")
	if s.onPhase.Swap(nil) == nil {
		<-swapped
		back()
	}
	s.require("P76", s.answers(v), "%s does not answer after it was to leave %s", v.name, host.name)

	s.insist("vm", "stop", v.name, "--force")
	s.expect("P74", fails, s.newGuest("--disk", v.disk(), "--tenant", "rival")...)
	must(qemuImg("create", "-f", "qcow2", "-u", "-b", v.disk(), "-F", v.format, guestFile("thief.qcow2"), "256M"))
	s.expect("P127", fails, s.newGuest("--disk", guestFile("thief.qcow2"), "--tenant", "rival")...)
	back = swap()
	s.expect("P75", fails, "vm", "start", v.name)
	must(os.Remove(v.disk()))
	s.expect("P75", fails, "vm", "start", v.name, "--new-disk")
	must(qemuImg("create", "-f", v.format, v.disk(), "256M"))
	s.expect("P75", fails, "vm", "start", v.name)
	back()
	s.expect("P75", succeeds, "vm", "start", v.name)
	s.require("P75", s.answers(v), "%s does not boot from its own disk", v.name)
}

// liveAGuestsLife takes a guest through a move, a stopped keeper, full storage and a shutdown.
func liveAGuestsLife(s *shift) {
	v := s.vms[0]
	s.insist("move", v.name)
	typed := time.Now().Format("typed-150405")
	console := exec.Command(filepath.Join(home, "ferry"), "vm", "console", v.name, "--attach")
	console.Stdin = strings.NewReader(typed + "\n")
	console.Run()
	s.require("P85", eventually(patience, func() bool { return strings.Contains(s.run("vm", "console", v.name, "--log").Out, typed) }), "the console has not followed the move")

	sleep(3) // for the disk to leave the keeper's path
	thaw, since := s.inflict(blow{kind: "freeze-keeper", on: s.hostOf(v), vm: v.name}), time.Now()
	s.require("P81", eventually(10, func() bool { return s.client.caller.heardSince(v.name, since) }), "%s has no network while its keeper is stopped", v.name)
	thaw()
	s.hostOf(v)

	s.holdUp(func() {
		evidence := keepEvidence(s.t, v.name)
		if !strings.Contains(evidence, "status:running") || !strings.Contains(evidence, "virtio-net queue 0") || !strings.Contains(evidence, "guest-memory") {
			s.t.Errorf("the evidence of a silent guest would lack its status, rings or descriptors:\n%s", evidence)
		}

		var storage unix.Statfs_t
		must(unix.Statfs(guestFile(""), &storage))
		resize := func(bytes uint64) {
			must(unix.Mount("", guestFile(""), "", unix.MS_REMOUNT, fmt.Sprint("size=", bytes)))
		}
		resize((storage.Blocks-storage.Bfree)*uint64(storage.Bsize) + 256<<10)
		s.require("P77", eventually(patience, func() bool { return s.listed(v.name).State == "disk-error" }), "%s never shows that its storage is full", v.name)
		resize(storage.Blocks * uint64(storage.Bsize))
		s.require("P77", s.answers(v), "%s does not go on when its storage has room", v.name)
		sleep(3) // for the requests that have waited
	})

	s.insist("move", v.name)
	stopped := s.expect("P84", succeeds, "vm", "stop", v.name, "--timeout", "50s")
	s.require("P84", stopped.To-stopped.From < 45 && s.listed(v.name).State == "stopped", "%v: a moved guest did not power itself off", stopped)
	s.insist("vm", "start", v.name)
	s.require("P84", s.answers(v), "%s does not boot again", v.name)
}

// resumeOverNewerWrites asks for the paused memory of a guest that has since confirmed writes on its destination.
func resumeOverNewerWrites(s *shift) {
	v := s.vms[0]
	to, muted := s.elsewhere(s.hostOf(v)), make(chan func(), 1)
	s.atNext(v.name, "committed", func(record.Phase) { muted <- s.inflict(blow{kind: "no-ledger", on: to}) })
	s.insist("move", v.name, "--to", to.name, "--detach")
	if !eventually(patience, func() bool { return len(muted) > 0 }) || !s.answers(v) {
		s.t.Fatalf("%s never ran on %s", v.name, to.name)
	}
	powerOn := together(s.inflict(blow{kind: "crash", on: to}), <-muted)
	if eventually(patience, func() bool { return s.listed(v.name).State == "in-doubt" }) {
		s.expect("P10", refused, "recover", v.name, "--resume", "--fenced")
	}
	powerOn()
	s.comesToRest()
}

// stallQEMUAsItsMoveBegins stops a QEMU that has only just arrived, for longer than its own timers run.
func stallQEMUAsItsMoveBegins(s *shift) {
	v := s.vms[0]
	for _, seconds := range []float64{11, 12} {
		s.insist("move", v.name)
		s.moveUnder(blow{kind: "freeze-hypervisor", vm: v.name}, "source", "copying", seconds)
		if !s.require("P11", s.answers(v), "%s has not outlived a stall: %+v", v.name, s.listed(v.name)) {
			return
		}
	}
}

// freezeHostsAroundMoves freezes a guest's whole host as its disk changes its path. One guest fell silent for good after that (bug 51).
func freezeHostsAroundMoves(s *shift) {
	var each sync.WaitGroup
	for i, v := range s.vms {
		each.Go(func() {
			rack := s.all(fmt.Sprint("r", i))
			for try := range 4 * *rounds {
				from, to := rack[try%2], rack[1-try%2]
				eventually(patience, func() bool { return s.run("move", v.name, "--to", from.name).Exit == 0 })
				var moving sync.WaitGroup
				if sleep(s.between(0.85, 1.02)); s.chance(0.75) {
					sleep(0.4)
					moving.Go(func() { s.run("move", v.name, "--to", to.name, "--deadline", "30s") })
					sleep(s.between(0.05, 0.6))
				}
				thaw := s.inflict(blow{kind: "freeze-all", on: from})
				sleep(s.between(2, 4))
				thaw()
				if moving.Wait(); !s.require("P21", s.answers(v), "%s is silent after %s was frozen", v.name, from.name) {
					return
				}
			}
		})
	}
	each.Wait()
}

// killAGuestsKeeper requires what the original requirements do of a guest at rest, and P11 does not (bug 14).
func killAGuestsKeeper(s *shift) {
	v := s.vms[0]
	sleep(3) // for the disk to leave the keeper's path
	s.inflict(blow{kind: "kill-keeper", on: s.hostOf(v), vm: v.name})()
	sleep(3)
	s.require("B4", len(s.hostsWithCopies(v.name)) == 1 && s.answers(v), "%s has died with its keeper", v.name)
	if s.comesToRest() {
		s.moveEveryVM()
	}
}

// killAKeeperAndItsAgent kills a keeper whose agent is dead, or frozen and then thawed, or frozen and then killed (bug 14).
func killAKeeperAndItsAgent(s *shift) {
	v := s.vms[0]
	for _, kind := range []string{"kill", "freeze", "freeze-kill", "freeze-kill"} {
		sleep(3) // for the disk to leave the keeper's path
		host := s.hostOf(v)
		undo := s.inflict(blow{kind: kind, on: host})
		sleep(1)
		s.inflict(blow{kind: "kill-keeper", on: host, vm: v.name})()
		sleep(1)
		undo()
		sleep(3)
		s.require("B4", len(s.hostsWithCopies(v.name)) == 1, "%s has died with its keeper, under a %s of its agent", v.name, kind)
		s.comesToRest()
	}
}

// stallAGuestsStorage stops the server of a guest's files, and then asks for a move.
func stallAGuestsStorage(s *shift) {
	v, files := s.vms[0], filepath.Join(home, "server")
	s.insist("vm", "stop", v.name, "--force")
	must(os.Mkdir(files, 0o755))
	must(unix.Mount(guestFile(""), files, "", unix.MS_BIND, ""))
	must(unix.Unmount(guestFile(""), unix.MNT_DETACH))
	server := serve(files, filepath.Clean(guestFile("")))
	s.insist("vm", "start", v.name, "--new-disk") // on another file system, it passes for a copy
	s.require("P75", s.answers(v), "%s does not boot again", v.name)
	s.insist("move", v.name)
	sleep(3) // for the disk to leave the keeper's path
	s.holdUp(func() {
		thaw := freeze(server)
		moved := s.expect("P79", fails, "move", v.name, "--deadline", "25s")
		s.require("P79", strings.Contains(moved.Out+moved.Stderr, v.disk()), "%v does not name the disk: %.900s", moved, moved.Out)
		since := time.Now()
		s.require("P79", eventually(5, func() bool { return s.client.caller.heardSince(v.name, since) }), "stalled storage has stopped %s", v.name)
		thaw()
		s.require("P79", s.answers(v), "%s does not go on with its storage", v.name)
		sleep(3) // for the requests that have waited
	})
	s.moveEveryVM()
}

// killAGuestsKeepersInItsMoves kills the keeper at each end in each phase, and then one whose agent is dead (bug 14).
// Only a destination's copy that has been committed and has not run may leave the guest in doubt.
func killAGuestsKeepersInItsMoves(s *shift) {
	v := s.vms[0]
	outlives := func(what string, allowed ...string) {
		var state string
		since := time.Now()
		kept := eventually(30, func() bool {
			state = s.listed(v.name).State
			return state == "running" && v.answers(since) == nil || slices.Contains(allowed, state)
		})
		if s.require("B4", kept, "%s is %s, or silent, after its keeper was killed %s", v.name, state, what); !s.comesToRest() {
			s.t.FailNow()
		}
	}
	for _, phase := range phases[:len(phases)-1] {
		for _, end := range []string{"source", "destination"} {
			s.moveUnder(blow{kind: "kill-keeper", vm: v.name}, end, phase, 0)
			if end == "destination" && phase == "committed" {
				outlives("at the destination, when committed", "in-doubt")
			} else {
				outlives("at the " + end + ", when " + phase)
			}
		}
	}
	host := s.hostOf(v)
	restart := s.inflict(blow{kind: "kill", on: host})
	for range 2 {
		sleep(4)
		s.inflict(blow{kind: "kill-keeper", on: host, vm: v.name})()
	}
	sleep(3)
	restart()
	outlives("while its agent was dead")
	s.moveEveryVM()
}
