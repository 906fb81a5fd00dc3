package store_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/store"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Members are numbered as they stand at the start, with the leader as 0.
func TestRecovery(t *testing.T) {
	const (
		same  = "the same incarnation"
		kept  = "a new incarnation with every write"
		whole = "every write"
		lost  = "a new incarnation"
	)
	tests := []struct {
		name   string
		size   int
		script string
		want   string
	}{
		{"a follower restarts", 3, "kill 1, write, start 1", same},
		{"the leader returns with an empty disk", 3, "wipe 0, write, start 0", same},
		{"a rewound member catches up, and then is needed", 3, "rewind 1, write, start 1, settle, kill 0", same},
		{"each in turn is wiped", 3, "wipe 0, start 0, settle, wipe 1, start 1, settle, wipe 2, start 2", same},
		{"the leader freezes", 3, "freeze 0, write, thaw 0", same},
		{"all freeze", 3, "freeze 0 1 2, pause, thaw 0 1 2", same},
		{"a member dies again and again while it rejoins", 3, "kill 1, start 1, blink, kill 1, start 1, blink, blink, kill 1, start 1", same},
		{"all crash", 3, "kill 0 1 2, start 0 1 2", kept},
		{"all crash, and the leader comes late", 3, "kill 0 1 2, start 1 2, waits 0, start 0", kept},
		{"all crash, and the leader stays away", 3, "kill 0 1 2, start 1 2, waits 0, waive 0", kept},
		{"all crash, and the leader's disk is replaced", 3, "kill 0 1 2, start 1 2, wipe 0, start 0", kept},
		{"all crash again while they regroup", 3, "kill 0 1 2, start 0 1 2, blink, blink, kill 0 1 2, start 0 1 2", kept},
		{"the followers are wiped", 3, "wipe 1 2, start 1 2", kept},
		{"the followers are rewound while the leader is frozen", 3, "freeze 0, rewind 1 2, start 1 2, waits 0, thaw 0", kept},
		{"the same, and the operator does not wait", 3, "freeze 0, rewind 1 2, start 1 2, waive 0, write, thaw 0, settle, aside 0", lost},
		{"one restarts while another is frozen", 3, "freeze 1, kill 2, start 2, waits 1, thaw 1", same},
		{"the same, and the frozen one is given up", 3, "freeze 1, kill 2, start 2, waive 1, write, thaw 1", kept},
		{"the leader dies while a member rejoins", 3, "kill 1, start 1, blink, kill 0, pause, start 0", whole},
		{"the same, and it stays dead", 3, "kill 1, start 1, blink, kill 0, waive-if-asked 0", whole},
		{"all are rewound", 3, "rewind 0 1 2, start 0 1 2", lost},
		{"all are wiped", 3, "wipe 0 1 2, start 0 1 2", lost},
		{"a lone member restarts", 1, "kill 0, start 0", kept},
		{"two of five are wiped", 5, "wipe 0 1, write, start 0 1", same},
		{"three of five regroup, and the others follow", 5, "kill 0 1 2 3 4, start 2 3 4, waits 0 1, waive 0 1, write, start 0 1", kept},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, test.size)
			w := startWriter(c)
			before := w.await()
			order := c.settle()
			for _, i := range order {
				c.copyDisk(i)
			}
			w.await()
			for step := range strings.SplitSeq(test.script, ", ") {
				c.play(step, order, w)
			}
			c.settle()
			after := w.await()
			w.stop()

			if changed := after != before; test.want != whole && changed == (test.want == same) {
				t.Errorf("incarnation %s became %s; want %s", before, after, test.want)
			}
			if test.want != lost && w.undone > 0 {
				t.Errorf("%d confirmed writes were undone; want %s", w.undone, test.want)
			}
		})
	}
}

func (c *cluster) play(step string, order []int, w *writer) {
	words := strings.Fields(step)
	var named []int
	for _, word := range words[1:] {
		named = append(named, order[must.Get(strconv.Atoi(word))])
	}
	switch words[0] {
	case "waits":
		c.waitsFor(named...)
	case "waive":
		c.waive(named...)
	case "waive-if-asked": // the fault may have come after the member had rejoined
		c.until("the store to serve", func() bool {
			lacking, _ := store.Lacking(c.Context(), c.asMember(), c.addrs)
			return c.settled() != nil || lacking != nil && c.tryToWaive(lacking)
		})
	case "write":
		w.await()
	case "settle":
		c.settle()
	case "blink":
		time.Sleep(250 * time.Millisecond)
	case "pause":
		time.Sleep(time.Second)
	}
	for _, i := range named {
		switch words[0] {
		case "aside":
			if len(must.Get(filepath.Glob(filepath.Join(c.path("data", i), "aside-*/replica-*")))) != 1 {
				c.Errorf("member %d has not set aside the replica that the store lacks", i)
			}
		case "start":
			c.start(i)
		case "freeze":
			c.signal(i, syscall.SIGSTOP)
		case "thaw":
			c.signal(i, syscall.SIGCONT)
		case "kill":
			c.kill(i)
		case "wipe":
			c.kill(i)
			must.Work(os.RemoveAll(c.path("data", i)))
		case "rewind":
			c.kill(i)
			must.Work(os.RemoveAll(c.path("data", i)))
			must.Work(os.Rename(c.path("copy", i), c.path("data", i)))
		}
	}
}

// copyDisk takes a member's disk as a power loss would leave it.
func (c *cluster) copyDisk(i int) {
	c.signal(i, syscall.SIGSTOP)
	defer c.signal(i, syscall.SIGCONT)
	var status syscall.WaitStatus
	must.Get(syscall.Wait4(c.processes[i].Process.Pid, &status, syscall.WUNTRACED, nil))
	if out, err := exec.Command("cp", "-a", "--sparse=always", c.path("data", i), c.path("copy", i)).CombinedOutput(); err != nil {
		c.Fatalf("%v: %s", err, out)
	}
}

// A writer raises one VM's sequence without pause, and judges what it is told.
type writer struct {
	*cluster
	confirmed chan string // the incarnation of a write, to whoever is waiting
	stop      func()
	mirrored  atomic.Uint32
	undone    uint32 // writes that a new incarnation lacked
}

func startWriter(c *cluster) *writer {
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	w := &writer{cluster: c, confirmed: make(chan string), stop: func() { cancel(); running.Wait() }}
	running.Go(func() { w.run(ctx) })
	running.Go(func() { w.mirror(ctx) })
	c.Cleanup(w.stop)
	return w
}

func (w *writer) run(ctx context.Context) {
	var known ledger.Entry
	past := map[string]bool{}
	for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		next := fleet.VM{Spec: fleet.Spec{Name: "db-0"}, Sequence: known.VM.Sequence + 1}
		now, swapped, err := w.ledger.Swap(ctx, known, next)
		switch {
		case err != nil:
			continue
		case past[now.Incarnation]:
			w.Errorf("incarnation %s answered after %s had", now.Incarnation, known.Incarnation)
		case now.Incarnation != known.Incarnation:
			past[known.Incarnation] = true
			w.undone += known.VM.Sequence - min(known.VM.Sequence, now.VM.Sequence)
		case !swapped:
			w.Errorf("sequence %d became %d within one incarnation", known.VM.Sequence, now.VM.Sequence)
		default:
			select {
			case w.confirmed <- now.Incarnation:
			default:
			}
		}
		known = now
	}
}

// mirror checks that a mirror is shown the writes in order, whichever
// members it comes through.
func (w *writer) mirror(ctx context.Context) {
	var sequence uint32
	w.ledger.Mirror(func(u ledger.Update) {
		if u.Reset {
			sequence = 0
		}
		for _, vm := range u.VMs {
			if vm.Sequence <= sequence {
				w.Errorf("the mirror was shown sequence %d after %d", vm.Sequence, sequence)
			}
			sequence = vm.Sequence
		}
		w.mirrored.Store(sequence)
	}).Run(ctx)
}

// await waits for a write that began after the call, and gives its incarnation.
func (w *writer) await() (incarnation string) {
	w.Helper()
	for range 2 {
		select {
		case incarnation = <-w.confirmed:
		case <-time.After(time.Minute):
			w.Fatal("no write was confirmed")
		}
	}
	for seen, deadline := w.mirrored.Load(), time.Now().Add(time.Minute); w.mirrored.Load() == seen; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			w.Fatal("the mirror stands still")
		}
	}
	return incarnation
}

func filler(i int, incarnation string) fleet.VM {
	return fleet.VM{
		Spec: fleet.Spec{
			Name: fmt.Sprint("filler-", i), Group: "filler", Tenant: "acme", Memory: 8 * fleet.GiB, Policy: fleet.DefaultPolicy, Hypervisor: fleet.Standin,
			NIC: fleet.NIC{VNI: 1, MAC: fleet.MAC{2, 0, 0, byte(i >> 16), byte(i >> 8), byte(i)}, IP: fleet.TenantPrefix.Addr()},
		},
		Host: "r0h0", Sequence: 1, Incarnation: incarnation,
	}
}

var (
	soakSeeds = flag.Int("seeds", 2, "how many random stories TestRandomFaults plays")
	firstSeed = flag.Uint64("seed", 0, "the seed of the first")
)

// Whatever is killed or frozen, and whenever, the store comes back with every
// confirmed write: no disk is lost here.
func TestRandomFaults(t *testing.T) {
	for i := range *soakSeeds {
		seed := *firstSeed + uint64(i)
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			size, random := 3+2*int(seed%2), rand.New(rand.NewPCG(seed, 0))
			c := startCluster(t, size)
			w := startWriter(c)
			w.await()
			for range 25 {
				i := random.IntN(size)
				switch roll := random.IntN(8); {
				case c.processes[i] == nil:
					c.start(i)
				case roll < 1:
					c.kill(i)
				case roll < 4:
					c.kill(i)
					c.start(i)
				case roll < 5:
					c.signal(i, syscall.SIGSTOP)
				default:
					c.signal(i, syscall.SIGCONT)
				}
				time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
			}
			for i := range size {
				if c.processes[i] == nil {
					c.start(i)
				}
				c.signal(i, syscall.SIGCONT)
			}
			c.settle()
			w.await()
			w.stop()
			if w.undone > 0 {
				t.Errorf("%d confirmed writes were undone", w.undone)
			}
		})
	}
}
