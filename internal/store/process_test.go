package store_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store"
	"github.com/tallowmere/ferry/internal/store/roster"
	"github.com/tallowmere/ferry/internal/store/storetest"
	"github.com/tallowmere/ferry/internal/system/must"
)

// TestMain makes the test binary a member of the store when it is asked to be.
func TestMain(m *testing.M) {
	if os.Args[0] != "member" {
		if os.Getenv("ISOLATED") != "" {
			shell("ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward")
		}
		// The tests mostly wait, so they take turns by their members, and not one to a core.
		must.Work(flag.Set("test.parallel", fmt.Sprint(maxMembers)))
		os.Exit(m.Run())
	}
	var config daemon.Config
	config.AddFlags(pflag.CommandLine)
	pflag.Parse()
	if options := os.Getenv("DISK"); options != "" {
		must.Work(os.Mkdir(config.Data, 0o700))
		must.Work(syscall.Mount("", config.Data, "tmpfs", 0, options))
	}
	if os.Getenv("SHORT_HISTORY") != "" {
		store.SetHistoryStep(shortHistory)
	}
	node, err := daemon.Start(context.Background(), pki.Store, config)
	if err == nil {
		err = store.Run(context.Background(), node)
	}
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}

// A cluster is a store whose members are real processes.
type cluster struct {
	testing.TB
	dir       string
	addrs     []netip.Addr
	processes []*exec.Cmd
	authority *pki.Authority
	http      *http.Client
	ledger    *ledger.Client
	smallDisk bool     // for the members that are started next
	env       []string // likewise
}

// maxMembers is how many members run at once. More would starve each other, or take too much of the
// disk, since etcd allocates its files in advance.
var maxMembers = min(27, 3+3*int64(runtime.GOMAXPROCS(0)))

var members = semaphore.NewWeighted(maxMembers)

func awaitRoomFor(t testing.TB, size int) {
	must.Do(t, members.Acquire(t.Context(), int64(size)))
	t.Cleanup(func() { members.Release(int64(size)) })
}

func newCluster(t testing.TB, size int) *cluster {
	awaitRoomFor(t, size) // first, so that it is given back after the directory has been removed
	c := &cluster{TB: t, dir: t.TempDir(), authority: must.Get(pki.NewAuthority()), processes: make([]*exec.Cmd, size)}
	for i := range size {
		c.addrs = append(c.addrs, storetest.Loopback())
		must.Work(c.authority.Issue(c.path("certs", i), pki.Store, fmt.Sprint("store", i)))
	}
	id := must.Get(c.authority.Identity(pki.Controller, "test"))
	c.http, c.ledger = daemon.Client(id, pki.Store, ""), ledger.Open(id, c.addrs)
	t.Cleanup(func() {
		c.ledger.Close()
		for i := range size {
			c.kill(i)
			if log, _ := os.ReadFile(c.path("log", i)); t.Failed() {
				t.Logf("member %d at %s:\n%s", i, c.addrs[i], log)
			}
		}
	})
	return c
}

func startCluster(t testing.TB, size int) *cluster {
	c := newCluster(t, size)
	for i := range size {
		c.start(i)
	}
	c.settle()
	return c
}

func (c *cluster) path(what string, i int) string { return filepath.Join(c.dir, fmt.Sprint(what, i)) }

func (c *cluster) start(i int) { c.startWith(i, c.addrs) }

func (c *cluster) startWith(i int, list []netip.Addr) {
	log := must.Get(os.OpenFile(c.path("log", i), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer log.Close()
	c.processes[i] = &exec.Cmd{
		Path: must.Get(os.Executable()),
		Args: []string{"member", "--addr", c.addrs[i].String(), "--store", daemon.Addrs(list).String(),
			"--data", c.path("data", i), "--certs", c.path("certs", i)},
		Stderr:      log,
		Env:         append(os.Environ(), c.env...),
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	}
	if c.smallDisk {
		c.processes[i].Env, c.processes[i].SysProcAttr.Unshareflags = []string{"DISK=size=600M"}, syscall.CLONE_NEWNS
	}
	must.Work(c.processes[i].Start())
}

func (c *cluster) signal(i int, signal os.Signal) { must.Work(c.processes[i].Process.Signal(signal)) }

func (c *cluster) kill(i int) {
	if process := c.processes[i]; process != nil {
		process.Process.Kill()
		process.Wait()
		if process.ProcessState.Exited() {
			c.Errorf("member %d ended by itself:\n%s", i, c.lastWords("log", i, 40))
		}
		c.processes[i] = nil
	}
}

// settle waits until all the running members serve one incarnation, and returns
// their numbers with the leader's first.
func (c *cluster) settle() []int {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if order := c.settled(); order != nil {
			return order
		}
	}
	c.Fatal("the store did not settle")
	return nil
}

func (c *cluster) settled() (order []int) {
	var leader roster.Report
	clusters := map[roster.Cluster]bool{}
	for i, report := range store.AskAll(c.Context(), c.http, c.addrs) {
		if c.processes[i] == nil {
			continue
		}
		if !report.Serving() {
			return nil
		}
		clusters[report.Cluster] = true
		if report.Leads {
			leader, order = report.Report, slices.Insert(order, 0, i)
		} else {
			order = append(order, i)
		}
	}
	if len(clusters) > 1 || !leader.Leads {
		return nil
	}
	return order
}

// until waits for a condition.
func (c *cluster) until(what string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("waited in vain for %s", what)
		}
	}
}

// waitsFor checks that the other members say that they wait for these, and that they do so for longer than they are reluctant.
func (c *cluster) waitsFor(missing ...int) {
	c.Helper()
	var present []netip.Addr
	for i, addr := range c.addrs {
		if !slices.Contains(missing, i) && c.processes[i] != nil {
			present = append(present, addr)
		}
	}
	waiting := func() bool {
		answers := store.AskAll(c.Context(), c.http, present)
		names := func(a store.Answer) bool {
			return !slices.ContainsFunc(missing, func(i int) bool { return !strings.Contains(a.Trouble, c.addrs[i].String()) })
		}
		return slices.ContainsFunc(answers, names) && !slices.ContainsFunc(answers, func(a store.Answer) bool { return a.Serving() })
	}
	c.until("the members to name the missing ones", waiting)
	time.Sleep(7 * time.Second)
	c.until("the members to go on waiting", waiting)
}

func (c *cluster) asMember() *http.Client {
	return daemon.Client(must.Get(c.authority.Identity(pki.Store, "operator")), pki.Store, "")
}

// waive does what `ferry store begin --without` does.
func (c *cluster) waive(missing ...int) {
	c.Helper()
	var want []netip.Addr
	for _, i := range missing {
		want = append(want, c.addrs[i])
	}
	slices.SortFunc(want, netip.Addr.Compare)
	c.until(fmt.Sprint("the store to lack ", want), func() bool {
		lacking, _ := store.Lacking(c.Context(), c.asMember(), c.addrs)
		return slices.Equal(lacking, want)
	})
	must.Do(c, store.Waive(c.Context(), c.asMember(), c.addrs, want))
}

func (c *cluster) tryToWaive(missing []netip.Addr) bool {
	return store.Waive(c.Context(), c.asMember(), c.addrs, missing) == nil
}

// isolate runs the test again in a network and a mount namespace of its own, and reports whether
// this is that second run. It needs root.
func isolate(t *testing.T) (inside bool) {
	if os.Getenv("ISOLATED") != "" {
		return true
	}
	t.Parallel()
	awaitRoomFor(t, 4) // the second run counts only its own members
	args := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(arg string) bool { return strings.HasPrefix(arg, "-test.testlogfile") })
	again := exec.CommandContext(t.Context(), must.Get(os.Executable()), append(args, "-test.run=^"+t.Name()+"$", "-test.count=1", "-test.v=true")...)
	again.Env = append(os.Environ(), "ISOLATED=yes")
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS | syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	out, err := again.CombinedOutput()
	// The marks of a test's result are taken out, or they would count as this run's.
	t.Log(strings.NewReplacer("--- ", "", "=== ", "", "\x16", "").Replace(string(out)))
	if err != nil {
		t.Errorf("the run in new namespaces, which need root: %v", err)
	}
	return false
}
