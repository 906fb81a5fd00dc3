package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/judge"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A plant is a bug, made by replacing one piece of one source file. The compiler
// is shown the changed file in place of the real one, so Ferry holds no switch.
type plant struct{ file, old, new string }

// The judge can fail: each of these bugs breaks a promise in a scenario that
// Ferry passes without it. Some show only in a moment, through which a stalled
// machine could sleep. Their stories have that moment twice, far apart.
var plantedBugs = []struct {
	name   string
	bug    plant
	story  string
	breaks judge.Check
	saying string
}{
	{
		"resume on timeout",
		plant{"move/handover/source.go", "case Overdue:", "case Overdue: return s.takeBack()"},
		`steps: [{move: db-0, to: r1h0, deadline: 20s, expect: any}, {wait: 5s}, {move: db-1, to: r1h0, deadline: 20s, expect: any}]
faults:
  - {when: {vm: db-0, phase: committed}, do: freeze, target: destination, for: 300ms}
  - {when: {vm: db-1, phase: committed}, do: freeze, target: destination, for: 300ms}`,
		judge.OneCopy, "ran on both",
	},
	{
		"delete on committed",
		plant{"move/handover/source.go", "return []Action{Tell{Released}}", "s.stage = SourceSettled; return []Action{Tell{Released}, Destroy{}}"},
		oneMove + `faults: [{when: {vm: db-0, phase: committed}, do: crash, target: destination, for: 300ms}]`,
		judge.NeverLost, "the source's copy is gone",
	},
	{
		"a lost dirty page",
		plant{"vm/memory/track.go", "func (t *Tracker) Harvest(", `
			func (t *Tracker) Harvest(s Span, runs []Span) ([]Span, error) {
				runs, err := t.harvestAll(s, runs)
				if n := len(runs); n > 0 && runs[n-1].End > 1 {
					runs[n-1].End--
				}
				return runs, err
			}
			func (t *Tracker) harvestAll(`},
		oneMove,
		judge.IdenticalMemory, "a write was missed",
	},
	{
		"a page sent wrong and hashed as sent",
		plant{"move/pages/send.go", "hash := copyPage(", "if index == 1000 { copy(data, original); data[9]++; original = data }; hash := copyPage("},
		oneMove,
		judge.IdenticalMemory, "the lab compared both memories",
	},
	{
		"a lower sequence accepted",
		plant{"network/location/route.go", "return r.Sequence > old.Sequence", "return true"},
		`steps:
  - {at: 100ms, bounce: db-0, via: [r1h0, r0h0], moves: 4}
  - wait: 5s
  - {bounce: db-1, via: [r1h0, r0h0], moves: 4}
  - wait: 3s
faults: [{when: {at: 0s}, do: lag, target: reflector, by: 3s}]`,
		judge.SequenceOrder, "replaced its route",
	},
	{
		"advertise before commit",
		plant{"move/handover/destination.go", "return []Action{Tell{Transferred}}", "return []Action{Advertise{d.label.Sequence}, Tell{Transferred}}"},
		`steps: [{move: db-0, to: r1h0, deadline: 20s, expect: any}]
faults: [{when: {vm: db-0, phase: transferred}, do: cut, target: destination, from: source, for: 1s}]`,
		judge.SequenceOrder, "took a route",
	},
	{
		"no redirect",
		plant{"agent/source/handover.go", "case handover.Redirect:", "case handover.Redirect: break"},
		`steps: [{at: 100ms, move: db-0, to: r1h0}, {wait: 5s}, {move: db-1, to: r1h0}]
faults:
  - {when: {vm: db-0, phase: copying}, do: lag, target: reflectors, by: 800ms, for: 3s}
  - {when: {vm: db-1, phase: copying}, do: lag, target: reflectors, by: 800ms, for: 3s}`,
		judge.Loss, "of its traffic",
	},
	{
		"no watchdog",
		plant{"vm/keeper/gate.go", "g.state, g.watchdog = fleet.Paused, until", "g.state, g.watchdog = fleet.Paused, until.Add(time.Hour)"},
		`steps: [{move: db-0, to: r1h0, deadline: 10s, expect: any}]
faults: [{when: {vm: db-0, phase: transferred}, do: freeze, target: source}]`,
		judge.Silence, "does not answer at the end of the run",
	},
}

// checksInTheWay takes out those of Ferry's own checks that would stop a bug before the judge could see its harm.
var checksInTheWay = map[string][]plant{
	"a lost dirty page":                    {noCheckOfTracking, noCheckInThePause},
	"a page sent wrong and hashed as sent": {noCheckOfTracking, noCheckInThePause},
}

var (
	noCheckOfTracking = plant{"agent/source/check.go", "c.sender.CheckTracking(ctx)", "context.Cause(ctx)"}
	noCheckInThePause = plant{"agent/source/precopy.go", "c.checkInPause(watchdogEnds)", "error(nil)"}
)

const (
	plantedFleet = `
name: planted
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 1Gbit, endpoints: 12}
vms: [{group: db, count: 2, at: [r0h0], memory: 16MiB, dirty: {rate: 10MB/s}, policy: {max_silence: 100ms}}]
traffic: [{to: db, from: [r1h1], rate: 2000}]
`
	oneMove = "steps: [{move: db-0, to: r1h0, deadline: 20s, expect: any}]\n"
)

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	for _, test := range plantedBugs {
		t.Run(test.name, func(t *testing.T) {
			l := newLab(t, plantedFleet+test.story)
			l.run()

			l.bin = binary(t, "-overlay", test.bug.overlay(t, checksInTheWay[test.name]...))
			report, ended := l.judged()
			caught := slices.ContainsFunc(report.Failures, func(f judge.Failure) bool {
				return f.Check == test.breaks && !f.Waived && strings.Contains(f.Text, test.saying)
			})
			if !caught || ended.code != 1 || report.Promises[test.breaks] != judge.Broken {
				t.Fatalf("want %s broken, saying %q; got %v", test.breaks, test.saying, ended)
			}
			t.Log(ended)
		})
	}
}

// Each of these bugs leaves the destination's memory different from the source's.
// Ferry itself must notice before the commit, and leave the VM on its source, and
// the judge must fail the run. A bug in a store strikes at its first chance, and then
// once in 97.
var plantedStoreBugs = map[string]plant{
	"a resent page is not stored":         {"vm/memory/view.go", replacePage, counted + replacePage + "if sometimes() { return };"},
	"a resent page goes to the next page": {"vm/memory/view.go", replacePage, counted + replacePage + "if sometimes() { page ^= 1 };"},
	"a new page is not stored":            {"vm/memory/access.go", fillPages, counted + fillPages + "if sometimes() { return nil };"},
	"a new page is stored with a wrong bit": {"vm/memory/access.go", fillPages,
		counted + fillPages + "if sometimes() { data = append([]byte{data[0] ^ 1}, data[1:]...) };"},
	"the copy does not start empty": {"vm/memory/access.go", "func (r Region) Clear() error {",
		"func (r Region) Clear() error { for page := range r.Pages() { r.write(page, []byte{1}) }; return nil }\nfunc (r Region) clear() error {"},
}

const (
	replacePage = "func (v View) Replace(page int, data []byte) {"
	fillPages   = "func (r Region) Fill(page int, data []byte) error {"
	counted     = "var calls int\nfunc sometimes() bool { calls++; return calls%97 == 1 }\n"

	// The VM rewrites hundreds of pages while it is copied. Half of its memory is
	// zeros, which are not sent.
	slowMove = `
name: planted-store
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 100Mbit, endpoints: 12}
vms: [{group: db, count: 1, at: [r0h0], memory: 16MiB, fill: {zero: 0.5}, dirty: {rate: 2MB/s, working_set: 0.25}, policy: {max_silence: 1s}}]
traffic: [{to: db, from: [r1h1], rate: 200}]
steps: [{move: db-0, to: r1h0, deadline: 60s, expect: any}]
`
)

func TestPlantedStoreBugsAbortTheMove(t *testing.T) {
	t.Parallel()
	for name, bug := range plantedStoreBugs {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, slowMove)
			l.bin = binary(t, "-overlay", bug.overlay(t))
			report, ended := l.judged()
			aborted := slices.ContainsFunc(report.Moves, func(m judge.MoveReport) bool {
				return m.Outcome == string(trace.Aborted) && strings.Contains(m.Reason, trace.NotIdentical)
			})
			if !aborted || report.Promises[judge.NeverLost] != judge.Held {
				t.Fatalf("want a move aborted because %s; got %v", trace.NotIdentical, ended)
			}
			if ended.code != 1 || report.Promises[judge.IdenticalMemory] != judge.Broken {
				t.Fatalf("want the judge to fail the run for that; got %v", ended)
			}
			t.Log(ended)
		})
	}
}

// overlay returns the argument for go build -overlay.
func (p plant) overlay(t *testing.T, others ...plant) string {
	dir, replaced := t.TempDir(), map[string]string{}
	for _, p := range append(others, p) {
		original, err := filepath.Abs(filepath.Join("../internal", p.file))
		must.Do(t, err)
		source, err := os.ReadFile(original)
		must.Do(t, err)
		if n := strings.Count(string(source), p.old); n != 1 {
			t.Fatalf("%s has %q %d times, not once; plant this bug where that code has gone", p.file, p.old, n)
		}
		replaced[original] = filepath.Join(dir, strings.ReplaceAll(p.file, "/", "-"))
		must.Do(t, os.WriteFile(replaced[original], []byte(strings.Replace(string(source), p.old, p.new, 1)), 0o644))
	}

	overlay := filepath.Join(dir, "overlay.json")
	text, err := json.Marshal(map[string]any{"Replace": replaced})
	must.Do(t, err)
	must.Do(t, os.WriteFile(overlay, text, 0o644))
	return overlay
}
