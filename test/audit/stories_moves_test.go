package audit

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/ferry/test/audit/record"
	"github.com/tallowmere/ferry/test/cmdline"
)

// The stories in this file end moves badly. The judge sets each answer against where the VM ran.

// cancelWhileTheSourceIsCutOff gives a source its order, and lets it reach the ledger only after the job is cancelled.
func cancelWhileTheSourceIsCutOff(s *shift) {
	v := s.vms[0]
	for range 2 {
		from, id := s.hostOf(v), s.newID("late")
		reachLedger := s.inflict(blow{kind: "no-ledger", on: from})
		s.run("move", v.name, "--id", id, "--detach")
		sleep(0.6)
		heal := together(s.drop(s.controllers[0], from), s.drop(s.controllers[1], from))
		sleep(2)
		s.run("cancel", id)
		reachLedger()
		sleep(8)
		heal()
		s.run("attach", id)
		s.comesToRest()
	}
}

// destinationDiesBeforeItSettles cuts its power after it has resumed the VM, and before it has told the ledger.
func destinationDiesBeforeItSettles(s *shift) {
	v := s.vms[0]
	for _, deadline := range []string{"2s", "30s"} {
		to, powerOn := s.elsewhere(s.hostOf(v)), make(chan func(), 1)
		s.atNext(v.name, "committed", func(record.Phase) {
			heal := s.inflict(blow{kind: "no-ledger", on: to})
			go func() {
				sleep(0.2)
				powerOn <- together(s.inflict(blow{kind: "crash", on: to}), heal)
			}()
		})
		moved := s.expect("P39", []int{1}, "move", v.name, "--to", to.name, "--deadline", deadline, "--id", s.newID("doubt"))
		if !eventually(5, func() bool { return len(powerOn) > 0 }) {
			s.t.Fatalf("%v never came to its commit: %s", moved, moved.Out)
		}
		s.run("vm", "start", v.name)
		s.require("P13", eventually(patience, func() bool { return s.listed(v.name).State == "in-doubt" }), "%s is never shown as in doubt", v.name)
		s.expect("P15", fails, "recover", v.name)
		(<-powerOn)()
		s.comesToRest()
	}
}

// leaveInDoubt moves a VM, and cuts its destination's power at the commit.
func (s *shift) leaveInDoubt(v *tenantVM) (powerOn func()) {
	s.insist("vm", "policy", v.name, "--max-silence", "5s") // so that a busy machine costs no pause
	struck := s.atNext(v.name, "committed", func(p record.Phase) { powerOn = s.inflict(blow{kind: "crash", on: s.nodes[p.To]}) })
	s.insist("move", v.name, "--detach")
	<-struck
	if !eventually(patience, func() bool { return s.listed(v.name).State == "in-doubt" }) {
		s.t.Fatalf("%s should be in doubt, and is listed as %+v", v.name, s.listed(v.name))
	}
	return powerOn
}

// bothCopiesDie kills the hypervisor of a paused copy that is in doubt.
func bothCopiesDie(s *shift) {
	t, v := s.t, s.vms[0]
	from := s.hostOf(v)
	powerOn := s.leaveInDoubt(v)
	s.inflict(blow{kind: "kill-hypervisor", on: from, vm: v.name})()
	powerOn()
	eventually(patience, func() bool { return !slices.ContainsFunc(s.hosts, func(n *node) bool { return !n.healthy() }) })
	if !eventually(patience, func() bool { return s.listed(v.name).State == "lost" }) {
		t.Errorf("%s has no copy left, and is listed as %s", v.name, s.listed(v.name).State)
	}
	s.insist("recover", v.name, "--boot")
	s.require("P16", s.answers(v), "%s does not boot again", v.name)
}

// atEachPhase moves a VM once for each phase and blow, which lands on the keeper or the hypervisor at one end.
func (s *shift) atEachPhase(harm string, ends []string, play func(b blow, end, phase string)) {
	for _, phase := range phases[:len(phases)-1] {
		for _, end := range ends {
			kinds := []string{harm + "-keeper", harm + "-hypervisor"}
			if s.plan.guests > 0 { // they are slow to boot again
				kinds = []string{pick(s, kinds...)}
			}
			for _, kind := range kinds {
				play(blow{kind: kind, vm: s.vms[0].name}, end, phase)
			}
		}
	}
}

// moveUnder lands a blow on one end of a move, undoes it after some seconds, and returns when the move has ended.
func (s *shift) moveUnder(b blow, end, phase string, lasts float64, flags ...string) *record.Command {
	return s.orderUnder(b, end, phase, lasts, cmdline.With([]string{"move", b.vm, "--deadline", "20s", "--id", s.newID(phase)}, flags...)...)
}

// orderUnder is moveUnder for any order that moves the blow's VM.
func (s *shift) orderUnder(b blow, end, phase string, lasts float64, order ...string) *record.Command {
	undone := make(chan struct{})
	s.atNext(b.vm, phase, func(p record.Phase) {
		b.on = s.nodes[map[string]string{"source": p.From, "destination": p.To}[end]]
		undo := s.inflict(b)
		sleep(0.05) // for a killed process to be gone
		go func() { sleep(lasts); undo(); close(undone) }()
	})
	c := s.run(order...)
	if s.onPhase.Swap(nil) == nil {
		<-undone
	}
	return c
}

// killCopiesAtEachPhase requires that the death of a copy that has not run yet costs no VM.
func killCopiesAtEachPhase(s *shift) {
	v, ends := s.vms[0], []string{"destination", "source"}
	if v.isGuest() {
		ends = ends[:1]
	}
	s.atEachPhase("kill", ends, func(b blow, end, phase string) {
		c := s.moveUnder(b, end, phase, 0)
		if end == "destination" && phase != "resumed" {
			allowed := []string{"running"}
			if phase == "committed" {
				allowed = append(allowed, "in-doubt")
			}
			var state string
			kept := eventually(20, func() bool { state = s.listed(v.name).State; return slices.Contains(allowed, state) })
			s.require("P11", kept, "%s is %s after a %s at its destination, when %s: %v", v.name, state, b.kind, phase, c)
		}
		if !s.comesToRest() {
			s.t.FailNow()
		}
	})
}

// freezeCopiesAtEachPhase requires that the VM then runs with no operator's help.
func freezeCopiesAtEachPhase(s *shift) {
	v := s.vms[0]
	s.atEachPhase("freeze", []string{"destination", "source"}, func(b blow, end, phase string) {
		c := s.moveUnder(b, end, phase, pick(s, 0.7, 2, 4))
		s.hostOf(v)
		s.require("P20", s.answers(v), "%s does not answer after a %s at its %s, when %s: %v", v.name, b.kind, end, phase, c)
	})
	s.comesToRest()
}

// damageTheDestinationsMemory changes one byte of a prepared copy, of a VM that writes nothing.
func damageTheDestinationsMemory(s *shift) {
	const memory = 8 << 20
	s.insist("vm", "create", "idle", "--memory", "8MiB", "--at", "r0h0", "--max-silence", "1s")
	s.insist("drain", "r0h0", "--prepare", "--id", "ahead")
	copies := slices.DeleteFunc(s.hostsWithCopies("idle"), func(host string) bool { return host == "r0h0" })
	waiting := copyOn(s.nodes[copies[0]], "idle", memory)
	file := get(os.OpenFile(descriptorOf(waiting.keeper, "guest-memory"), os.O_RDWR, 0))
	defer file.Close()
	last := make([]byte, 1)
	get(file.ReadAt(last, memory-1))
	get(file.WriteAt([]byte{^last[0]}, memory-1))
	s.require("P9", eventually(2*patience, func() bool { return !waiting.alive() }), "a prepared copy that differs from its VM is still kept")

	s.atNext("idle", "committed", func(p record.Phase) {
		source, destination := copyOn(s.nodes[p.From], "idle", memory), copyOn(s.nodes[p.To], "idle", memory)
		s.require("P7", slices.Equal(source.memory(), destination.memory()), "the damaged copy was committed")
	})
	s.run("drain", "r0h0", "--deadline", "20s")
	s.require("P7", s.listed("idle").State == "running", "the VM did not outlive its damaged copy")
}

// askForTheImpossible checks that limits refuse a job as a whole, and that its dry run says the same.
func askForTheImpossible(s *shift) {
	s.insist("vm", "create", "hot", "--memory", "64MiB", "--dirty-rate", "200MB/s", "--max-slowdown", "0", "--max-silence", "20ms", "--at", "r0h0")
	sleep(3) // for its writes to be measured
	for promise, order := range map[string][]string{
		"P12": {"move", "s0", "--bandwidth", "1Mbit", "--deadline", "1s"},
		"P52": {"drain", "r0", "--exclude", "r1", "--exclude", "r2"},
		"P60": {"drain", "r0", "--exclude", "r1", "--exclude", "r2", "--at", "1h", "--detach"},
		"P99": {"move", "hot", "--bandwidth", "100Mbit", "--deadline", "30s"},
	} {
		s.expect("P38", []int{3}, append(order, "--dry-run")...)
		s.expect(promise, []int{3}, append(order, "--id", s.newID("impossible"))...)
	}
	s.expect("P36", refused, "move", "s0", "--max-silence", "2s")
	s.require("P37", s.run("status").Out == "[]" && s.hostOf(s.vms[0]).name == "r0h0", "a refusal has changed something")
	s.insist("vm", "delete", "hot")

	s.insist("vm", "create", "capped", "--memory", "16MiB", "--dirty-rate", "1MB/s", "--at", "r0h0", "--max-silence", "1s")
	capped := s.insist("move", "capped", "--bandwidth", "40Mbit", "--to", "r1h0", "--id", "capped-move")
	sent := record.Decode[struct {
		Moves []struct {
			Attempts []struct {
				Wire float64 `json:",string"`
			}
		}
	}](capped).Moves[0].Attempts[0].Wire
	s.require("P101", sent > 0 && sent-1<<20 < 40e6/8*float64(capped.To-capped.From), "%v sent %.0f bytes", capped, sent)
	history := s.insist("history", "capped").Out
	s.require("P72", strings.Contains(history, "r1h0") && strings.Contains(history, "operator0"), "the history does not say who moved the VM, or where: %s", history)
}

// writeBehindTheTracking changes a byte of a source's memory by a path that the kernel does not track (bug 15).
func writeBehindTheTracking(s *shift) {
	const memory = 8 << 20
	for _, phase := range []string{"copying", "paused"} {
		name := s.newID("missed")
		s.insist("vm", "create", name, "--memory", "8MiB", "--at", "r0h0", "--max-silence", "5s")
		source, differs := copyOn(s.nodes["r0h0"], name, memory), make(chan bool, 1)
		file := get(os.OpenFile(descriptorOf(source.keeper, "guest-memory"), os.O_RDWR, 0))
		defer file.Close()
		write := func() {
			file.WriteAt([]byte(s.newID("write")), 4096+2048) // the copy may have gone by then
		}
		hook := func(p record.Phase) {
			switch {
			case p.VM == name && p.Name == phase && phase == "copying":
				time.AfterFunc(700*time.Millisecond, write) // once the first pass has gone by that page
			case p.VM == name && p.Name == phase:
				write()
			case p.VM == name && p.Name == "committed":
				differs <- !slices.Equal(source.memory(), copyOn(s.nodes[p.To], name, memory).memory())
			}
		}
		s.onPhase.Store(&hook)
		moved := s.run("move", name, "--deadline", "20s", "--bandwidth", "20Mbit")
		s.onPhase.Store(nil)
		if missed := len(differs) > 0 && <-differs; missed {
			s.broken("B2", "%v committed without a write that was made when %s", moved, phase)
			s.require("P8", moved.Exit == 1, "%v does not report a missed write: %.600s", moved, moved.Out)
		}
		s.require("P11", s.listed(name).State == "running", "%+v has not outlived a missed write", s.listed(name))
	}
}

// loseTheSourceAndKillTheNewCopy hides a handover from the controllers and the ledger, and kills the copy that has run (bug 73).
func loseTheSourceAndKillTheNewCopy(s *shift) {
	v := s.vms[0]
	from, to := s.hostOf(v), s.nodes["r1h0"]
	var heal func()
	struck := s.atNext(v.name, "transferred", func(record.Phase) {
		heal = together(s.inflict(blow{kind: "no-control", on: from}), s.inflict(blow{kind: "no-ledger", on: to}))
		s.atNext(v.name, "resumed", func(record.Phase) { sleep(0.1); s.inflict(blow{kind: "kill-hypervisor", on: to, vm: v.name})() })
	})
	s.insist("vm", "policy", v.name, "--max-silence", "250ms")
	moved := s.run("move", v.name, "--to", to.name, "--deadline", "12s", "--id", "hidden")
	<-struck
	ran := s.onPhase.Swap(nil) == nil
	s.require("P39", !ran || moved.Exit == 1 && moved.Job().Outcome != "aborted", "%v says %q of a VM that runs nowhere", moved, moved.Job().Outcome)
	heal()
	s.comesToRest()
}

// needASparesRoom lets a move run out of time, and then fills its destination.
func needASparesRoom(s *shift) {
	const memory = 64 << 20
	to := s.nodes["r1h0"]
	*to.flag("memory") = "96MiB"
	s.inflict(blow{kind: "kill", on: to})()
	s.insist("vm", "create", "slow", "--memory", "64MiB", "--at", "r0h0", "--max-silence", "1s")
	s.insist("audit")
	s.atNext("slow", "copying", func(record.Phase) { s.run("cap", "tired", "--bandwidth", "10Mbit") })
	s.expect("P12", []int{1}, "move", "slow", "--to", to.name, "--deadline", "8s", "--id", "tired")
	hasSpare := func() bool { return descriptorOf(to.pid, "guest-memory") != "" && copyOn(to, "slow", memory) == nil }
	if !eventually(10, hasSpare) {
		s.t.Fatal("the move has left no spare")
	}
	s.expect("P102", succeeds, "vm", "create", "needy", "--memory", "64MiB", "--at", to.name)
	s.insist("vm", "delete", "needy")
	s.require("P102", eventually(10, func() bool { return !hasSpare() }), "the spare has not given way")
	s.require("P102", len(readRuns()["slow"]) == 1, "a spare has run: %v", readRuns()["slow"])
}

// drainPastDeadDestinations cuts the power of the first two hosts that a drain chooses, and leaves it off.
func drainPastDeadDestinations(s *shift) {
	s.insist("move", "s1", "--to", "r0h0")
	var mu sync.Mutex
	dead := map[string]func(){}
	hook := func(p record.Phase) {
		mu.Lock()
		defer mu.Unlock()
		if p.Name == "copying" && len(dead) < 2 && dead[p.To] == nil {
			dead[p.To] = s.inflict(blow{kind: "crash", on: s.nodes[p.To]})
		}
	}
	s.onPhase.Store(&hook)
	drain := s.run("drain", "r0h0", "--deadline", "60s")
	s.onPhase.Store(nil)
	s.require("P53", drain.Job().Outcome == "drained", "%v gave up with hosts to spare: %.900s", drain, drain.Out)
	for _, powerOn := range dead {
		powerOn()
	}
	s.comesToRest()
}

// drainPastItsDeadline times the answer of a drain that cannot finish, because something has stopped answering.
func drainPastItsDeadline(s *shift) {
	for _, kind := range []string{"freeze", "freeze-keeper", "no-control", "no-moves"} {
		s.insist("move", "s0", "--to", "r0h0")
		var heal func()
		struck := s.atNext("s0", "copying", func(record.Phase) { heal = s.inflict(blow{kind: kind, on: s.nodes["r0h0"], vm: "s0"}) })
		drain := s.run("drain", "r0h0", "--deadline", "6s")
		if s.onPhase.Swap(nil) != nil {
			s.t.Fatalf("%v began no move: %s", drain, drain.Out)
		}
		<-struck
		late := drain.To - record.At(drain.Job().Due)
		s.note("the answer came %.1f s after the deadline", late)
		s.require("P49", late < 2, "%v answered %.1f s after its deadline, under a %s", drain, late, kind)
		heal()
		s.comesToRest()
	}
}

// moveToAHostWithoutRoutes has a new client call a VM that was to go to a host which hears no reflector (bug 54).
func moveToAHostWithoutRoutes(s *shift) {
	v, to := s.vms[0], s.nodes["r1h0"]
	heal := s.inflict(blow{kind: "no-routes", on: to})
	sleep(5)
	moved := s.run("move", v.name, "--to", to.name, "--deadline", "15s")
	pinged := exec.Command(filepath.Join(home, "ferry"), "lab", "exec", "--tenant", shop, "--host", "r3h1", "--", "ping", "-c1", "-w5", v.ip.String()).Run()
	s.require("P43", pinged == nil, "after %v, a new VM cannot reach %+v", moved, s.listed(v.name))
	heal()
	s.comesToRest()
}
