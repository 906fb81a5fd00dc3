package simulation

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Int("seed", 1, "the first run's seed; each later run takes the next")
	steps     = flag.Int("steps", 2000, "how many steps to play in all; each run has 100")
	// -fresh finds new failures, and -keep-going finds many in one run. They are off so that CI plays the same seeds,
	// and fails early. Turn them on after a change to the controller. The gain was not measured. See
	// journal/simulation.md.
	fresh     = flag.Bool("fresh", false, "choose the first seed at random")
	replay    = flag.Int("replay", 0, "play only this seed, and print all that happened")
	shorten   = flag.Bool("shorten", true, "with -replay: first drop the steps that its failure does not need")
	keepGoing = flag.Bool("keep-going", false, "list every seed that fails, and do not stop at the first")

	seedList = flag.String("seeds", "", "for the second build: the seeds to play, with commas between them")
)

// runTimeout ends a run that spins without letting virtual time pass. A run takes under a second.
const runTimeout = 5 * time.Minute

func TestSimulation(t *testing.T) {
	if seedRuntime != nil {
		playSeeds(t)
		return
	}
	binary := build(t)
	if *replay != 0 {
		out, err := command(t.Context(), binary, "-replay", fmt.Sprint(*replay), fmt.Sprint("-shorten=", *shorten)).CombinedOutput()
		fmt.Printf("%s", out)
		if err != nil {
			t.Fatal(err)
		}
		return
	}
	if *fresh {
		*firstSeed = 1e6 + rand.IntN(1e9)
	}
	var failures []string
	runs := *steps / stepsPerRun
	seeds := seedsFrom(dyingSeeds+*firstSeed, runs/2)
	for _, family := range []int{0, sickSeeds, rolloutSeeds, tightSeeds, diskSeeds} {
		seeds = append(seeds, seedsFrom(family+*firstSeed, runs)...)
	}
	results := playAll(t, binary, seeds, func(r result) bool { return r.Failure != "" && !*keepGoing })
	total := tally{}
	for _, r := range results {
		total.add(r.Tally)
		if r.Failure != "" {
			failures = append(failures, fmt.Sprintf("seed %d: %s", r.Seed, r.Failure))
		}
	}
	t.Logf("%d runs from seed %d: %v", len(results), *firstSeed, total)
	if len(failures) > 0 {
		t.Fatalf("%s\nto see why: go test ./test/simulation -run TestSimulation -replay SEED", strings.Join(failures, "\n"))
	}
}

// After a wipe or a restore, each of these orders a move of a VM whose host reports it late (bug 159).
func TestADeadlineIncludesTheWaitForAForgottenVM(t *testing.T) {
	for _, r := range playAll(t, build(t), []int{909, 5449, 8878}, func(result) bool { return false }) {
		if r.Failure != "" {
			t.Errorf("seed %d: %s", r.Seed, r.Failure)
		}
	}
}

// In this run, the source of a move that only makes room is cut off (bug 1212).
func TestADrainThatHasEmptiedItsHostIsNotPartial(t *testing.T) {
	if r := playAll(t, build(t), []int{5000002821}, func(result) bool { return false })[0]; r.Failure != "" {
		t.Error(r.Failure)
	}
}

// Each seed is played in two processes, after different runs.
func TestASeedAlwaysPlaysTheSameRun(t *testing.T) {
	binary := build(t)
	seeds := seedsFrom(*firstSeed, 2*seedsPerProcess)
	never := func(result) bool { return false }
	forwards := playAll(t, binary, seeds, never)
	slices.Reverse(seeds)
	for i, again := range playAll(t, binary, seeds, never) {
		if again.Digest != forwards[i].Digest {
			t.Errorf("seed %d played two different runs; does the controller go through a map whose keys are pointers?", again.Seed)
		}
	}
}

func seedsFrom(first, n int) (seeds []int) {
	for seed := first; seed < first+n; seed++ {
		seeds = append(seeds, seed)
	}
	return seeds
}

const seedsPerProcess = 10

// playAll shares the seeds among the machine's cores, and returns the results in their order.
// It stops at a result for which isLast is true.
func playAll(t *testing.T, binary string, seeds []int, isLast func(result) bool) (results []result) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	shares := slices.Collect(slices.Chunk(seeds, seedsPerProcess))
	played := make([][]result, len(shares))
	var processes errgroup.Group
	processes.SetLimit(runtime.GOMAXPROCS(0))
	for i, share := range shares {
		if ctx.Err() != nil {
			break
		}
		processes.Go(func() error {
			results := playInProcess(ctx, binary, share)
			if ctx.Err() != nil {
				return nil
			}
			played[i] = results
			if slices.ContainsFunc(played[i], isLast) {
				stop()
			}
			return nil
		})
	}
	_ = processes.Wait()
	results = slices.Concat(played...)
	slices.SortFunc(results, func(a, b result) int { return a.Seed - b.Seed })
	return results
}

func playInProcess(ctx context.Context, binary string, seeds []int) (results []result) {
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	list := strings.Join(strings.Fields(strings.Trim(fmt.Sprint(seeds), "[]")), ",")
	out, err := command(ctx, binary, "-seeds", list).CombinedOutput()
	var rest []string
	for lines := bufio.NewScanner(bytes.NewReader(out)); lines.Scan(); {
		if r, isResult := parseResult(lines.Text()); isResult {
			results = append(results, r)
		} else {
			rest = append(rest, lines.Text())
		}
	}
	if len(results) < len(seeds) {
		crash := fmt.Sprintf("crash: %v\n%s", err, strings.Join(rest[:min(len(rest), 16)], "\n"))
		results = append(results, result{Seed: seeds[len(results)], Failure: crash})
	}
	return results
}

func command(ctx context.Context, binary string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, binary, append(args, "-test.run", "^TestSimulation$")...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GODEBUG=", "TZ=UTC")
	return cmd
}

// playSeeds is what the second build does.
func playSeeds(t *testing.T) {
	// The collector would interrupt goroutines, so a run calls it only while all of them wait.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(2 << 30)
	if *replay != 0 {
		explain(t, *replay)
		return
	}
	for text := range strings.SplitSeq(*seedList, ",") {
		seed, _ := strconv.Atoi(text)
		fmt.Println(play(t, draw(seed), false).result)
	}
}

// explain prints a run. If it fails, it prints the shortest script that breaks the same rule.
func explain(t *testing.T, seed int) {
	s := draw(seed)
	whole := play(t, s, false)
	broken := whole.broken
	if broken != "" && *shorten {
		s.steps = s.steps[:whole.result.Tally["steps"]]
		s = shrink(s, func(shorter script) bool { return play(t, shorter, false).broken == broken })
	}
	run := play(t, s, true)
	fmt.Println(strings.Join(run.transcript, "\n"))
	if broken != "" {
		t.Errorf("seed %d, with %d steps: %s", seed, len(s.steps), run.result.Failure)
	}
}
