package simulation

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Package synctest gives a run its virtual clock, but Go still chooses at random among
// goroutines, cases of a select and entries of a map. So the simulation builds itself once more,
// with a few lines of Go's runtime replaced. `go build -overlay` does that without changing a file.

// These are nil, except in that second build.
var (
	// seedRuntime fixes the runtime's choices.
	seedRuntime func(seed uint64)

	// enterMachine puts the goroutine, and all that it starts, on a machine with its own wall clock.
	enterMachine func(machine int)

	// setClock puts a machine's wall clock ahead of the virtual one. Its monotonic clock goes on.
	setClock func(machine int, aheadNs int64)
)

// An edit replaces a text that a file has exactly once.
type edit struct{ file, old, new string }

// runtimeEdits name files under GOROOT/src.
var runtimeEdits = []edit{
	// Runnable goroutines take turns in order, and none is interrupted.
	{"runtime/proc.go", "if !haveSysmon && next {", "if next {"},
	{"runtime/proc.go", "const forcePreemptNS = 10 * 1000 * 1000", "const forcePreemptNS = 1 << 60"},
	{"internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = 1 << 60"},

	// The seed chooses among the cases of a select, and among timers that are due together.
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "nextChoice() % uint32(norder+1)"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = nextChoice()"},

	// The order of a map, and math/rand, follow from the seed and the time. They must not follow
	// from how many numbers were drawn before, since caches make maps only in a process's first run.
	{"runtime/rand.go", "func rand() uint64 {", "func rand() uint64 {\nif b := getg().bubble; b != nil { return mixed(runSeed + uint64(b.now)) }"},
	{"runtime/alg.go", "func alginit() {", "func alginit() {\nhashkey = [4]uintptr{0x2d358dcd, 0x8bb84b93, 0x4b33a62f, 0x4d5a2da5}\n}\nfunc unusedAlginit() {"},

	// A map whose keys are pointers has the order of their addresses, which no seed fixes. A context
	// keeps its children in one, so it is made to cancel them in the order in which they came.
	{"context/context.go", "children map[canceler]struct{}", "children map[canceler]int"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.births++; p.children[child] = p.births"},
	{"context/context.go", "type cancelCtx struct {", `
func oldestFirst(children map[canceler]int) (sorted []canceler) {
	for child, birth := range children {
		sorted = append(sorted, child)
		for i := len(sorted) - 1; i > 0 && children[sorted[i-1]] > birth; i-- {
			sorted[i], sorted[i-1] = sorted[i-1], sorted[i]
		}
	}
	return sorted
}

type cancelCtx struct {
	births int`},
	{"context/context.go", "for child := range c.children {", "for _, child := range oldestFirst(c.children) {"},

	// Time passes while a goroutine waits for a lock whose holder waits for the store.
	{"runtime/runtime2.go", "waitReasonSyncCondWait:          true,", "waitReasonSyncCondWait: true, waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"},

	// time.Now reads the machine's wall clock and a monotonic one, as it does outside a test.
	{"runtime/runtime2.go", "	valgrindStackID uintptr", "	valgrindStackID uintptr\n	machine int"},
	{"runtime/proc.go", "newg.bubble = callergp.bubble", "newg.bubble = callergp.bubble\nnewg.machine = callergp.machine"},
	{"runtime/time.go", "		return sec, nsec, 0\n", "wall := bubble.now + clocksAhead[getg().machine]\nreturn wall / 1e9, int32(wall % 1e9), bubble.now\n"},

	{"runtime/rand.go", "// mrandinit initializes", `
var runSeed, choices uint64
var clocksAhead [8]int64

func SeedSimulation(seed uint64)        { runSeed = mixed(seed); choices = 0; clear(clocksAhead[:]) }
func EnterMachine(machine int)          { getg().machine = machine }
func SetClock(machine int, ahead int64) { clocksAhead[machine] = ahead }

func nextChoice() uint32 {
	if getg().bubble == nil {
		return cheaprand()
	}
	choices++
	return uint32(mixed(runSeed + choices))
}

//go:nosplit
func mixed(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// mrandinit initializes`},
}

const hooks = `package simulation

import "runtime"

func init() {
	seedRuntime = runtime.SeedSimulation
	enterMachine = runtime.EnterMachine
	setClock = runtime.SetClock
}
`

// build returns the path of this package's tests, built with the repeatable runtime and with
// these edits to files under internal/.
func build(t *testing.T, planted ...edit) string {
	t.Helper()
	goroot := strings.TrimSpace(string(must.Get(exec.Command("go", "env", "GOROOT").Output())))
	here := must.Get(os.Getwd())
	texts := map[string]string{filepath.Join(here, "hooks_test.go"): hooks}
	applyEdits(t, texts, filepath.Join(goroot, "src"), runtimeEdits)
	applyEdits(t, texts, filepath.Join(here, "../../internal"), planted)

	dir := t.TempDir()
	replace := map[string]string{}
	for original, text := range texts {
		replace[original] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		must.Do(t, os.WriteFile(replace[original], []byte(text), 0o644))
	}
	overlay := filepath.Join(dir, "overlay.json")
	must.Do(t, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": replace})), 0o644))

	binary := filepath.Join(dir, "simulation")
	out, err := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-w", "-overlay", overlay, "-o", binary, ".").CombinedOutput()
	if err != nil {
		t.Fatalf("build the simulation: %v\n%s", err, out)
	}
	return binary
}

func applyEdits(t *testing.T, texts map[string]string, dir string, edits []edit) {
	t.Helper()
	for _, e := range edits {
		path := filepath.Join(dir, e.file)
		if texts[path] == "" {
			texts[path] = string(must.Get(os.ReadFile(path)))
		}
		if n := strings.Count(texts[path], e.old); n != 1 {
			t.Fatalf("%s has %q %d times, not once; make this edit where that code has gone", path, e.old, n)
		}
		texts[path] = strings.Replace(texts[path], e.old, e.new, 1)
	}
}
