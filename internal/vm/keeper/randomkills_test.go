package keeper

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

var (
	kills    = flag.Int("kills", 40, "how often to kill a keeper together with its agent")
	killSeed = flag.Uint64("kill-seed", 1, "which chooses the instants of those kills")
)

const agentName = "ferry-test-agent"

// agentSteps is what playAgent says before each step, and the gates that the next agent may find
// if that was its last word.
var agentSteps = map[string][]fleet.Gate{
	"adopting": nil, // as after the word before
	"tracking": {fleet.Running}, "throttling": {fleet.Running}, "preparing": {fleet.Running}, "pausing": {fleet.Running}, "saving": {fleet.Running},
	"releasing": {fleet.Running, fleet.Released}, "released": {fleet.Released}, "resuming": {fleet.Running, fleet.Released}, "resumed": {fleet.Running},
}

// fingerprint changes whenever the guest runs.
func fingerprint(c *Copy) []byte {
	start := make([]byte, 256*fleet.KiB)
	must.Work(c.Memory().Read(0, start))
	return fmt.Append(nil, crc32.ChecksumIEEE(start))
}

// inspect notices a released copy that has run, since its label is its fingerprint.
func inspect(c *Copy) (fleet.Gate, error) {
	gate, label, err := c.State()
	if gate == fleet.Released && string(label) != string(fingerprint(c)) {
		return "released, and has run", nil
	} else if gate == fleet.Paused {
		return fleet.Running, err
	}
	return gate, err
}

// playAgent is a process that adopts a copy, and takes it through a source's steps until it is killed.
func playAgent(dir string) {
	fmt.Println("adopting")
	orphan := must.Get(Orphans(dir))[0]
	c, err := orphan.Adopt()
	for err != nil && !errors.Is(err, ErrGone) {
		c, err = orphan.Adopt()
	}
	must.Work(err)
	fmt.Println("keeper", keepersOf(beside(orphan.Socket, stateSuffix))[0])
	step := func(word string, do func() error) {
		if err == nil {
			fmt.Println(word)
			err = do()
		}
	}
	look := func() error {
		gate, err := inspect(c)
		if err == nil {
			fmt.Println("found", gate)
		}
		return err
	}
	for { // a step fails if its keeper was killed first
		err = look()
		step("resuming", func() error { return c.Resume(nil) })
		step("resumed", c.EndTracking)
		step("tracking", func() error { return c.PrepareTracking(context.Background(), time.Hour) })
		step("throttling", func() error { defer time.Sleep(3 * stallLength); return c.Throttle(maxShare, time.Hour) })
		for ready := false; !ready && err == nil; {
			step("preparing", func() (err error) { ready, err = c.PreparePause(time.Hour); return err })
		}
		step("pausing", func() error { return c.Pause(time.Hour) })
		step("saving", func() error { _, err := c.SaveDevices(); return err })
		label := fingerprint(c)
		step("releasing", func() error { return c.Release(label) })
		step("released", func() error { time.Sleep(2 * time.Millisecond); return nil })
	}
}

// keepersOf lists the keepers that have a state file open.
func keepersOf(stateFile string) (pids []int) {
	for _, path := range must.Get(filepath.Glob("/proc/[0-9]*/cmdline")) {
		if line, _ := os.ReadFile(path); !strings.HasPrefix(string(line), ProcessName+"\x00") {
			continue
		}
		links, _ := filepath.Glob(filepath.Dir(path) + "/fd/*")
		if slices.ContainsFunc(links, func(link string) bool { target, _ := os.Readlink(link); return target == stateFile }) {
			pids = append(pids, must.Get(strconv.Atoi(filepath.Base(filepath.Dir(path)))))
		}
	}
	return pids
}

// killAgentAt runs playAgent until a moment after a step has begun. It kills that agent and the
// copy's keepers in either order, and returns all that the agent has said.
func (r *rig) killAgentAt(step string, random *rand.Rand) (said []string) {
	agent := hypervisor.Self(agentName, r.config.Dir)
	agent.Stderr = os.Stderr
	words := bufio.NewScanner(must.Get(agent.StdoutPipe()))
	must.Do(r, agent.Start())
	stuck := time.AfterFunc(testTimeout, func() { agent.Process.Kill() })
	var keeper int
	for words.Scan() {
		if n, _ := fmt.Sscanf(words.Text(), "keeper %d", &keeper); n == 0 {
			said = append(said, words.Text())
		}
		if words.Text() != step {
			continue
		}
		step = ""
		rest := unix.NsecToTimespec(random.Int64N(1000 << random.IntN(14))) // up to 8 ms, and mostly far less
		if keeper == 0 {                                                    // an adoption takes longer
			rest.Nsec = random.Int64N(int64(60 * time.Millisecond))
		}
		_ = unix.Nanosleep(&rest, nil) // a signal only makes it shorter
		victims := []int{agent.Process.Pid, keeper}
		if keeper == 0 {
			victims = append(victims[:1], keepersOf(r.files(stateSuffix))...)
		}
		random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
		for _, pid := range victims {
			_ = unix.Kill(pid, unix.SIGKILL) // a keeper that lost the race for the lock may have ended
		}
	}
	agent.Wait()
	if !stuck.Stop() || step != "" {
		r.Fatalf("the agent never came to %q; its last words were %q", step, said[max(len(said)-20, 0):])
	}
	return said
}

func (r *rig) killAtRandom(wantRunning func()) {
	random, steps := rand.New(rand.NewPCG(*killSeed, 0)), slices.Sorted(maps.Keys(agentSteps))
	possible, lastWords := []fleet.Gate{fleet.Running}, map[string]int{}
	hear := func(word string) {
		if gate, found := strings.CutPrefix(word, "found "); found && !slices.Contains(possible, fleet.Gate(gate)) {
			r.Fatalf("the copy is %s, and can only be %v", gate, possible)
		} else if found {
			possible = []fleet.Gate{fleet.Gate(gate)}
		} else if agentSteps[word] != nil {
			possible = agentSteps[word]
		}
	}
	for n := range *kills {
		r.Close()
		said := r.killAgentAt(steps[n%len(steps)], random)
		for _, word := range said {
			hear(word)
		}
		lastWords[said[len(said)-1]]++
		if random.IntN(3) > 0 && n < *kills-1 {
			continue // so that the next agent finds no keeper
		}
		r.restartAgent()
		gate := must.Get(inspect(r.Copy))
		if hear("found " + string(gate)); gate == fleet.Released {
			r.wantStill()
		} else {
			wantRunning()
		}
	}
	r.Log("the agents' last words:", lastWords)
}

func TestAGuestOutlivesRandomKillsOfItsKeeperAndAgent(t *testing.T) {
	t.Parallel()
	r := start(t, writer(256*fleet.KiB, 5*fleet.MBps), false)
	sum := r.add(1).Value
	r.killAtRandom(func() {
		if sum++; r.add(1).Value != sum {
			t.Fatal("the guest has lost its memory")
		}
	})
}

func TestQEMUOutlivesRandomKillsOfItsKeeperAndAgent(t *testing.T) {
	t.Parallel()
	r := start(t, countingOnQcow2(t), false)
	r.wantCounting()
	r.killAtRandom(r.wantCounting)
}
