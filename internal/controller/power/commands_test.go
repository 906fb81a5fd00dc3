package power_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

var update = flag.Bool("update", false, "rewrite the transcripts in testdata")

// A transcript lists the calls that change a host in their order, and counts those that only ask.
// It leaves out the rest, which the leader's loops make at any time.
var (
	acts      = []string{"ShutDown", "ConfirmAbsent", "Start", "IdentifyDisk", "OfferDisks", "AcceptDisks", "SendDisks", "SettleDisks"}
	questions = []string{"Admit", "InspectDisk", "Needs", "NoteDefinitionSaved", "ShowDefinition", "ShowDisks"}
)

// A story is some commands for a VM that runs on r0h0.
var stories = map[string]func(*transcript){
	"stop-and-start": func(t *transcript) {
		t.run("stop", t.stop)
		t.run("stop again", t.stop)
		t.run("start", func() error { return t.start("") })
		t.run("start again", func() error { return t.start("") })
		t.run("stop", t.stop)
		t.run("start at r1h0", func() error { return t.start("r1h0") })
	},
	"reboot": func(t *transcript) {
		t.run("reboot", t.reboot)
		t.edit("r0h0", func(h *host) { h.obstacle = "a bridge is missing" })
		t.run("reboot on a host that could not boot it", t.reboot)
	},
	"restart": func(t *transcript) { t.runDrain("drain") },
	"restart-refused": func(t *transcript) {
		t.edit("r1h0", func(h *host) { h.obstacle = "a bridge is missing" })
		t.runDrain("drain to a host that could not boot it")
	},
	"reassign": func(t *transcript) {
		t.run("stop", t.stop)
		t.runDrain("drain")
		t.run("start", func() error { return t.start("") })
	},
	"evacuate": func(t *transcript) {
		t.edit("r0h0", func(h *host) { h.away, h.copy = true, nil })
		t.run("evacuate r0h0", func() error {
			answer, err := t.api.EvacuateHost(t.Context(), &ferryv1.EvacuateHostRequest{Host: "r0h0", Fenced: true})
			for _, left := range answer.GetLeft() {
				fmt.Fprintf(&t.text, "  left: %s\n", left.Reason)
			}
			return err
		})
	},
	"take-back": func(t *transcript) {
		t.run("stop", t.stop)
		t.run("libvirt starts it", func() error {
			t.edit("r0h0", func(h *host) { h.runsUnmanaged = true })
			t.await("running on r0h0")
			return nil
		})
	},
}

// The transcripts are the cold path's behaviour. After a change that is meant, run this test with
// -update, and read the difference.
func TestEachColdCommandMakesItsCallsAndGivesItsAnswer(t *testing.T) {
	for name, story := range stories {
		for _, kind := range []vmKind{guest, localGuest, domain, localDomain} {
			if name == "take-back" && !kind.isDomain {
				continue
			}
			t.Run(name+"/"+kind.name, func(t *testing.T) {
				var got transcript
				withRig(t, kind, func(r *rig) {
					got.rig = r
					story(&got)
				})
				file := filepath.Join("testdata", name+"."+kind.name+".txt")
				if *update {
					must.Do(t, os.WriteFile(file, []byte(got.text.String()), 0o644))
				}
				if want := string(must.Get(os.ReadFile(file))); got.text.String() != want {
					t.Errorf("the transcript is\n%s\nand %s has\n%s", &got.text, file, want)
				}
			})
		}
	}
}

type transcript struct {
	*rig
	text strings.Builder
}

func (t *transcript) run(title string, command func() error) {
	t.takeCalls()
	fmt.Fprintf(&t.text, "%s\n", title)
	if err := command(); err != nil {
		fmt.Fprintf(&t.text, "  error: %s\n", strings.ReplaceAll(outcome.MessageOf(err), "\n", "\n  "))
	}
	synctest.Wait()
	asked := map[string]int{}
	for _, c := range t.takeCalls() {
		if slices.Contains(acts, c.method) {
			fmt.Fprintf(&t.text, "  %s %s\n", c.host, c.method)
		} else if slices.Contains(questions, c.method) {
			asked[c.method]++
		}
	}
	for method, times := range fleet.InOrder(asked) {
		fmt.Fprintf(&t.text, "  asked: %s %d\n", method, times)
	}
	vm := t.record()
	fmt.Fprintf(&t.text, "  record: %s, sequence %d, stopped: %t\n", vm.Host, vm.Sequence, vm.Stopped)
}

func (t *transcript) runDrain(title string) {
	t.run(title, func() error {
		job := t.drain()
		fmt.Fprintf(&t.text, "  job: %s\n", job.Outcome)
		for _, task := range job.Moves {
			fmt.Fprintf(&t.text, "  task: %s: %s\n", task.State, task.Reason)
		}
		return nil
	})
}

func (r *rig) takeCalls() (calls []call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	calls, r.calls = r.calls, nil
	return calls
}
