package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/ferry/test/audit/record"
)

// These stories check P131 to P136, which journal/rollout-review.md lists.

// A night is one rollout, whose command asks the audit to reboot the rack.
type night struct {
	*shift
	id, dir string

	counting sync.Mutex
	allowed  map[string]int // by rack: how many more times its command may run
	rebooted map[string]bool
	working  int // commands
}

const racksAtOnce = 2

var nightsRacks = []string{"r0", "r1", "r2"}

// A listedRollout is what the commands print of a rollout.
type listedRollout struct {
	Order struct{ ID string }
	Stage string
	Racks []struct{ Name, Stage string }
}

// rollOutInAStorm plays rounds in which two terminals follow a rollout, while VMs are moved and nodes fail.
func rollOutInAStorm(s *shift) {
	s.playRoundsWith(func() *sync.WaitGroup {
		var working sync.WaitGroup
		working.Go(s.newNight().play)
		working.Go(func() {
			for ; s.stormy.Load(); sleep(s.between(0, 2)) {
				pick(s, s.moveSomething, s.moveSomething, s.changeSomeVM, s.reviveSomething)()
			}
		})
		return &working
	})
}

func (s *shift) newNight() *night {
	n := &night{shift: s, id: s.newID("night"), dir: s.t.TempDir(), allowed: map[string]int{}, rebooted: map[string]bool{}}
	for _, rack := range nightsRacks {
		n.allowed[rack] = 1
	}
	return n
}

// play follows the runbook until the rollout has ended, and checks what it then says.
func (n *night) play() {
	const script = `echo "$FERRY_HOSTS" >%[1]s/new.$$ && mv %[1]s/new.$$ %[1]s/$FERRY_RACK.$$ && while [ -e %[1]s/$FERRY_RACK.$$ ]; do sleep 0.1; done`
	order := []string{"--id", n.id, "--at-once", fmt.Sprint(racksAtOnce), "--deadline", "100s", "--hard-reset", "--run", fmt.Sprintf(script, n.dir)}
	n.serveCommands()
	var answers [2]*record.Command
	ended := eventually(3*patience, func() bool {
		var terminals sync.WaitGroup
		for i := range answers {
			terminals.Go(func() { answers[i] = n.run(slices.Concat([]string{"rollout"}, nightsRacks, order)...) })
		}
		for over := whenDone(&terminals); !over(); sleep(2) {
			n.resume()
		}
		n.resume()
		return slices.ContainsFunc(answers[:], func(c *record.Command) bool {
			// To repeat the order of a rollout that is lost would be to ask for every rack again.
			lost := n.plan.faults == storeLosses && strings.Contains(c.Stderr, "has lost this rollout")
			return lost || slices.Contains([]string{"done", "partial"}, record.Decode[listedRollout](c).Stage)
		})
	})
	n.require("P134", ended, "%v has not ended: %.600s %s", answers[0], answers[0].Out, answers[0].Stderr)
	n.counting.Lock()
	defer n.counting.Unlock()
	for _, c := range answers {
		n.count("rollouts' answers of " + record.Decode[listedRollout](c).Stage)
		n.require("P135", c.Exit != 0 || len(n.rebooted) == len(n.hosts), "%v succeeded, and only %v have rebooted", c, n.rebooted)
	}
}

func whenDone(group *sync.WaitGroup) (isDone func() bool) {
	done := make(chan bool, 1)
	go func() { group.Wait(); done <- true }()
	return func() bool { return len(done) > 0 }
}

// resume lets a rollout go on that has stopped or paused, and asks for its failed racks again.
func (n *night) resume() {
	for _, r := range record.Decode[[]listedRollout](n.run("status", "--rollouts")) {
		if r.Order.ID != n.id || r.Stage != "stopped" && r.Stage != "paused" {
			continue
		}
		resume := []string{"resume", n.id}
		n.counting.Lock()
		for _, rack := range r.Racks {
			if rack.Stage == "failed" && n.working == 0 {
				n.allowed[rack.Name], resume = 1, append(resume, "--retry")
			}
		}
		n.counting.Unlock()
		n.run(resume...)
	}
}

func (n *night) serveCommands() {
	served := map[string]bool{}
	n.repeat(20*time.Millisecond, func() {
		for _, file := range get(filepath.Glob(n.dir + "/r*")) {
			if !served[file] {
				served[file] = true
				go n.reboot(file)
			}
		}
	})
}

// reboot cuts the power of the hosts that a command names, and then lets the command end.
func (n *night) reboot(request string) {
	defer os.Remove(request)
	rack, _, _ := strings.Cut(filepath.Base(request), ".")
	hosts := strings.Fields(string(get(os.ReadFile(request))))
	n.note("COMMAND of %s for %s: %v", n.id, rack, hosts)

	n.counting.Lock()
	n.allowed[rack]--
	n.working++
	n.require("P132", n.allowed[rack] >= 0, "%s ran the command of %s again, and nobody had asked", n.id, rack)
	n.require("P133", n.working == 1 || n.working <= racksAtOnce && len(n.rebooted) > 0, "%s runs %d commands, after %v", n.id, n.working, n.rebooted)
	n.counting.Unlock()

	began := now()
	var cycling sync.WaitGroup
	for _, name := range hosts {
		cycling.Go(func() {
			host := n.nodes[name]
			host.busy.Lock()
			defer host.busy.Unlock()
			defer n.inflict(blow{kind: "crash", on: host})()
			sleep(n.between(0.5, 4))
		})
	}
	cycling.Wait()
	for vm, runs := range readRuns() {
		there := slices.ContainsFunc(runs, func(r *record.Run) bool { return strings.HasPrefix(r.Host, rack) && r.To > began })
		n.require("P131", !there, "%s ran in %s after the command of %s had begun there, at %v", vm, rack, n.id, began)
	}

	n.counting.Lock()
	defer n.counting.Unlock()
	n.working--
	for _, name := range hosts {
		n.rebooted[name] = true
	}
}

// crowdALabel has VMs that require a label race for hosts that have it, and for hosts that lack it.
func crowdALabel(s *shift) {
	labelled, vms := []string{"r0h0", "r1h1", "r2h0"}, []string{"left", "right"}
	for _, host := range labelled {
		s.insist("host", "label", host, "cpu=new")
	}
	for _, name := range vms {
		s.insist("vm", "create", name, "--memory", "8MiB", "--require", "cpu=new", "--max-silence", "300ms")
	}
	s.crowd(vms, "r0", "r1", "r2", "r0h1", "r1h0")
	s.insist("drain", "r0", "r1")
	for _, name := range vms {
		for _, r := range readRuns()[name] {
			s.require("P136", slices.Contains(labelled, r.Host), "%s ran on %s, which lacks its label", name, r.Host)
		}
	}
}
