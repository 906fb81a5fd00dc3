package audit

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/ferry/test/audit/record"
)

// hostJoinsASafeRack moves a host into a rack that has been drained, and tries to put a VM there.
func hostJoinsASafeRack(s *shift) {
	s.insist("drain", "r0", "--exclude", "r2")
	s.insist("host", "check", "r0")
	joiner := s.nodes["r2h1"]
	s.insist("cordon", joiner.name)
	restart := s.inflict(blow{kind: "kill", on: joiner})
	*joiner.flag("rack") = "r0"
	restart()
	if !eventually(patience, func() bool { return strings.Contains(s.run("host", "list", "r0").Out, joiner.name) }) {
		s.t.Fatalf("%s never joined r0", joiner.name)
	}
	s.run("uncordon", joiner.name) // it fails if the maintenance holds the host
	s.expect("P42", fails, "vm", "create", "fresh", "--memory", "8MiB", "--at", "r0")
	s.expect("P42", fails, "move", "s0", "--to", joiner.name, "--deadline", "10s")
}

// drainWhileAnEndpointIsDeaf empties a rack while the client's host cannot learn the new routes.
func drainWhileAnEndpointIsDeaf(s *shift) {
	heal := s.inflict(blow{kind: "freeze", on: s.nodes[clientHost]})
	s.expect("P37", []int{4}, "drain", "r0", "--id", "unsafe")
	s.expect("P48", []int{4}, "attach", "unsafe")
	s.expect("P41", []int{3}, "host", "check", "r0", "--wait", "1s")
	heal()
	s.insist("host", "check", "r0")
}

// closeEveryHostDuringAReboot does so while the VM is shutting down.
func closeEveryHostDuringAReboot(s *shift) {
	v := s.vms[0]
	thaw := s.inflict(blow{kind: "freeze-hypervisor", on: s.hostOf(v), vm: v.name})
	var closing sync.WaitGroup
	closing.Go(func() { sleep(1); s.run("cordon", "r0", "r1", "r2") })
	rebooted := s.run("vm", "reboot", v.name, "--timeout=3s")
	closing.Wait()
	thaw()
	state := s.listed(v.name).State
	s.require("P37", state == "running" || rebooted.Exit == 1, "%v leaves the VM %s: %s", rebooted, state, rebooted.Stderr)
	s.comesToRest()
}

// startWhileTheHostHasNoLedger lists a VM whose boot waits for its host to reach the store.
func startWhileTheHostHasNoLedger(s *shift) {
	v := s.vms[0]
	for _, restart := range []bool{false, true} {
		host := s.hostOf(v)
		s.inflict(blow{kind: "crash", on: host})()
		if eventually(patience, func() bool { return s.listed(v.name).State == "lost" }); restart {
			s.loseStore("store-lose-one")
			sleep(3)
		}
		heal := s.inflict(blow{kind: "no-ledger", on: host})
		var starting sync.WaitGroup
		starting.Go(func() { s.run("vm", "start", v.name) })
		listed := eventually(4, func() bool { return s.listed(v.name).State == "running" })
		since := time.Now()
		untrue := listed && !eventually(2, func() bool { return v.answers(since) == nil })
		s.require("P43", !untrue, "%s is listed as running before it has booted", v.name)
		heal()
		starting.Wait()
		s.comesToRest()
	}
}

// deleteAVMThatStillRuns declares a host down whose agent alone is dead.
func deleteAVMThatStillRuns(s *shift) {
	host := s.nodes["r0h0"]
	s.insist("vm", "create", "stray", "--memory", "8MiB", "--at", host.name)
	s.expect("P5", refused, "vm", "discard", "stray", host.name)
	restart := s.inflict(blow{kind: "kill", on: host})
	s.insist("host", "down", host.name)
	s.expect("P2", fails, "vm", "reboot", "stray", "--force")
	s.insist("vm", "delete", "stray")
	restart()
	s.insist("host", "up", host.name)
	s.insist("cordon", host.name)
	if eventually(10, func() bool { return s.hostsWithCopies("stray") == nil }) {
		return
	}
	s.require("P5", strings.Contains(s.run("audit").Out, "stray"), "the audit does not name the stray copy")
	s.expect("P5", []int{3}, "host", "check", host.name, "--wait", "1s")
	s.expect("P5", succeeds, "vm", "discard", "stray", host.name)
	s.insist("host", "check", host.name)
}

// askWithNobodyToAnswer changes the leader while a VM's host has no power, and then stops the whole control plane.
func askWithNobodyToAnswer(s *shift) {
	v := s.vms[0]
	host := s.hostOf(v)
	metrics, _ := host.fetch("/metrics")
	s.require("P106", strings.Contains(metrics, "\nferry_agent_vms_running 1\n") && strings.Contains(metrics, "\nferry_agent_reflector_sessions 2\n"), "the metrics of %s are wrong", host.name)
	powerOn := s.inflict(blow{kind: "crash", on: host})
	sleep(9)
	for range 2 {
		restart := s.inflict(blow{kind: "kill", on: s.leader()})
		for until := now() + 7; now() < until; sleep(0.1) {
			s.run("vm", "list") // for the judge
		}
		restart()
		sleep(2)
	}
	powerOn()
	s.comesToRest()

	var restarts []func()
	for _, n := range slices.Concat(s.stores, s.reflectors) {
		restarts = append(restarts, s.inflict(blow{kind: "kill", on: n}))
	}
	gaveUp := s.expect("P49", []int{1}, "cordon", "r2")
	s.require("P49", gaveUp.To-gaveUp.From < 20, "%v took too long to give up", gaveUp)
	s.require("P106", eventually(patience, func() bool { return !host.healthy() }), "%s is healthy without a store or a reflector", host.name)
	s.require("P18", s.answers(v), "%s does not answer without a control plane", v.name)
	together(restarts...)()
	s.comesToRest()
}

// askForHealthWithoutAStore gives the daemons longer to notice than a command takes to give up.
func askForHealthWithoutAStore(s *shift) {
	var restarts []func()
	for _, member := range s.stores {
		restarts = append(restarts, s.inflict(blow{kind: "kill", on: member}))
	}
	sleep(20)
	for _, n := range []*node{s.controllers[0], s.reflectors[0]} {
		if eventually(10, n.healthy) {
			s.t.Errorf("%s says ok at /healthz, and has had no store for 20 s", n.name)
		}
	}
	together(restarts...)()
	s.insist("status")
}

// drainThroughLastingCuts drains a host through each cut that P54 lists, both ways or one way.
func drainThroughLastingCuts(s *shift) {
	source, destination := s.nodes["r0h0"], s.nodes["r1h0"]
	for _, ends := range []func() []*node{
		func() []*node { return append([]*node{source}, s.stores...) },
		func() []*node { return append([]*node{destination}, s.stores...) },
		func() []*node { return []*node{source, s.leader()} },
		func() []*node { return append([]*node{s.leader()}, s.stores...) },
		func() []*node { return append([]*node{s.leader()}, s.reflectors...) },
		func() []*node { return []*node{destination, s.reflectors[0]} },
		func() []*node { return []*node{source, destination} },
	} {
		s.insist("move", "s0", "s1", "--to", source.name)
		sleep(1)
		nodes, kind, back := ends(), pick(s, "part", "part-one-way"), s.chance(0.5)
		var heals []func()
		for _, other := range nodes[1:] {
			b := blow{kind: kind, on: nodes[0], peer: other}
			if back {
				b.on, b.peer = b.peer, b.on
			}
			heals = append(heals, s.inflict(b))
		}
		var c *record.Command
		drained := eventually(10, func() bool { // the first may be refused while the cut is being noticed
			c = s.run("drain", source.name, "--deadline", "60s", "--exclude", "r2", "--exclude", "r0")
			return c.Job().Outcome == "drained"
		})
		s.require("P54", drained, "%v, under a %s of %s from %s: %.600s %s", c, kind, nodes[0].name, nodes[1].name, c.Out, c.Stderr)
		together(heals...)()
		s.comesToRest()
	}
}

// A webhook refuses every third delivery, and keeps the first sight of each event.
type webhook struct {
	secret string

	mu                 sync.Mutex
	deliveries, forged int
	ids                []string
}

func (h *webhook) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	mac := hmac.New(sha256.New, []byte(h.secret))
	mac.Write(body)
	var delivery struct{ Events []record.Event }
	h.mu.Lock()
	defer h.mu.Unlock()
	if json.Unmarshal(body, &delivery) != nil || r.Header.Get("Ferry-Signature") != fmt.Sprintf("sha256=%x", mac.Sum(nil)) {
		h.forged++
	}
	if h.deliveries++; h.deliveries%3 == 0 {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	for _, e := range delivery.Events {
		if !slices.Contains(h.ids, e.ID) {
			h.ids = append(h.ids, e.ID)
		}
	}
}

// deliverToAFickleWebhook also has a second one that never answers, and changes the leader.
func deliverToAFickleWebhook(s *shift) {
	hook, secretFile := &webhook{secret: strings.Repeat("secret", 8)}, filepath.Join(home, "webhook-secret")
	must(os.WriteFile(secretFile, []byte(hook.secret), 0o600))
	for _, n := range s.controllers {
		inside(n.space, func() {
			go http.Serve(get(net.Listen("tcp", "127.0.0.1:8080")), hook)
			deaf := get(net.Listen("tcp", "127.0.0.1:8081"))
			s.t.Cleanup(func() { deaf.Close() })
		})
		n.args = append(n.args, "--webhook", "http://127.0.0.1:8081/", "--webhook", "http://127.0.0.1:8080/", "--webhook-secret", secretFile)
		s.inflict(blow{kind: "kill", on: n})()
	}
	s.insist("cordon", "r2")
	events := decodeEvents(s.insist("events").Out)
	before := len(events)
	for range 2 {
		s.insist("drain", "r0")
		s.inflict(blow{kind: "kill", on: s.leader()})()
		s.insist("undrain", "r0", "--return")
	}
	var want, got []string
	for _, e := range decodeEvents(s.insist("events").Out)[before:] {
		want = append(want, e.ID)
	}
	var forged int
	delivered := eventually(patience, func() bool {
		hook.mu.Lock()
		defer hook.mu.Unlock()
		got, forged = slices.DeleteFunc(slices.Clone(hook.ids), func(id string) bool { return !slices.Contains(want, id) }), hook.forged
		return slices.Equal(got, want)
	})
	s.require("P71", delivered && forged == 0, "the webhook should have %v, and has %v, with %d bad signatures", want, got, forged)
}

// rehearseWithASilentHost sets dry runs against the real orders, while one end of the move has no agent.
func rehearseWithASilentHost(s *shift) {
	for _, silent := range []string{"r0h0", "r1h0"} {
		restart := s.inflict(blow{kind: "kill", on: s.nodes[silent]})
		sleep(10) // for the silence to be noticed, so that nothing changes between the two
		order := []string{"move", "s0", "--to", "r1h0", "--deadline", "4s"}
		dry, real := s.run(append(order, "--dry-run")...), s.run(order...)
		s.require("P38", (dry.Exit == 3) == (real.Exit == 3), "%v said %q, and %v said %q", dry, dry.Job().Outcome, real, real.Job().Outcome)
		restart()
		s.comesToRest()
	}
}

// askWithTwoClusters has a lab and a configured cluster, and names neither.
func askWithTwoClusters(s *shift) {
	other, config := filepath.Join(home, "other"), filepath.Join(home, "config", "ferry", "operator.yaml")
	s.insist("init", other, "--store", "192.0.2.1", "--controllers", "192.0.2.1", "--reflectors", "192.0.2.1")
	must(os.Mkdir(filepath.Join(home, "config"), 0o755))
	replace(filepath.Dir(config), filepath.Join(other, "operator"))
	cordon := func(chosen string) (string, error) {
		cmd := exec.Command(filepath.Join(home, "ferry"), "cordon", "r0")
		cmd.Env = append(os.Environ(), "FERRY_CONFIG="+chosen, "XDG_CONFIG_HOME="+filepath.Join(home, "config"))
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	out, err := cordon("")
	s.require("P50", err != nil && strings.Contains(out, config) && !strings.Contains(s.insist("events").Out, "host.cordon"), "a command has guessed: %s", out)
	out, err = cordon(os.Getenv("FERRY_CONFIG"))
	s.require("P50", err == nil && strings.Contains(out, "cluster:"), "a command does not name its cluster: %s", out)
}

// interruptARebootAndKillTheLeader does both while the VM is shutting down (bug 10).
func interruptARebootAndKillTheLeader(s *shift) {
	s.insist("vm", "create", "tired", "--memory", "8MiB", "--at", "r0h0")
	thaw := s.inflict(blow{kind: "freeze-hypervisor", on: s.nodes["r0h0"], vm: "tired"})
	reboot := exec.Command(filepath.Join(home, "ferry"), "vm", "reboot", "tired", "--timeout=4s")
	must(reboot.Start())
	sleep(1.5)
	reboot.Process.Kill()
	reboot.Wait()
	together(s.inflict(blow{kind: "kill", on: s.leader()}), thaw)()
	sleep(8)
	s.require("P51", eventually(30, func() bool { return s.listed("tired").State == "running" }), "a reboot has left %+v", s.listed("tired"))
}

// returnAfterAWipe asks for VMs whose homes the store has forgotten.
func returnAfterAWipe(s *shift) {
	s.insist("drain", "r0")
	s.loseStore("store-wipe")
	s.awaitEveryHost()
	s.insist("audit")
	s.insist("drain", "r0")
	away := []*node{s.hostOf(s.vms[0]), s.hostOf(s.vms[1])}
	s.insist("undrain", "r0", "--return")
	for i, v := range s.vms {
		s.require("P61", slices.Contains([]*node{away[i], s.hosts[i]}, s.hostOf(v)), "the return has taken %s to a host that is not its home", v.name)
	}
	s.comesToRest()
}

// startAVMThatIsHeldInItsPause stops the source's keeper in the pause (bug 82). The judge looks at each answer.
func startAVMThatIsHeldInItsPause(s *shift) {
	v := s.vms[0]
	var thaw func()
	struck := s.atNext(v.name, "transferred", func(p record.Phase) {
		thaw = s.inflict(blow{kind: "freeze-keeper", on: s.nodes[p.From], vm: v.name})
	})
	s.insist("move", v.name, "--detach")
	<-struck
	sleep(1)
	s.run("vm", "start", v.name)
	s.create(v)
	thaw()
	s.comesToRest()

	copying := s.atNext(v.name, "copying", func(record.Phase) { s.expect("P44", succeeds, "vm", "start", v.name) })
	s.insist("move", v.name)
	<-copying
}
