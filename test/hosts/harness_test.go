package hosts

import (
	"context"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/test/rig"
)

// stepTimeout bounds each command and each wait. Only a hang should ever reach it.
const stepTimeout = 10 * time.Minute

// workDir holds the binary, and each test's machines.
var workDir string

func TestMain(m *testing.M) {
	workDir = must.Get(os.MkdirTemp("/var/tmp", "ferry-hosts-"))
	m.Run()
	os.RemoveAll(filepath.Join(workDir, "bin"))
	os.Remove(workDir) // unless a failure has left its logs there
}

var image = sync.OnceValues(func() (rig.Image, error) { return rig.Build(context.Background()) })

// built is the directory that holds this tree's ferry and ferry.deb.
var built = sync.OnceValues(func() (string, error) { return buildPackage("../..", "current") })

// buildPackage runs `make package` in a source tree, and returns the directory of its output.
func buildPackage(tree, name string, variables ...string) (string, error) {
	dir := filepath.Join(workDir, "bin", name)
	args := append([]string{"-C", tree, "package", "OUT=" + dir}, variables...)
	if out, err := exec.Command("make", args...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the %s package: %w\n%s", name, err, out)
	}
	return dir, nil
}

// Tests share out the cores, at two for every three machines: seldom are more of them busy.
// GOMAXPROCS follows taskset and a container's quota.
var (
	cores     = int64(runtime.GOMAXPROCS(0))
	freeCores = semaphore.NewWeighted(cores)
)

// A site is one test's rig. Its methods end the test if they fail.
type site struct {
	*rig.Rig
	t     *testing.T
	began time.Time
}

// newSite makes t parallel, and boots machines that have nothing of Ferry's. The workstation has ferry,
// and ferry.deb in its home directory.
func newSite(t *testing.T, addresses ...string) *site {
	t.Helper()
	t.Parallel()
	share := min(cores, int64(2*len(addresses)+2)/3)
	must.Do(t, freeCores.Acquire(t.Context(), share))
	t.Cleanup(func() { freeCores.Release(share) })

	go built()
	image, err := image()
	must.Do(t, err)
	build, err := built()
	must.Do(t, err)
	dir := must.Get(os.MkdirTemp(workDir, strings.ReplaceAll(t.Name(), "/", "-")+"-"))
	r, err := rig.New(image, dir)
	must.Do(t, err)

	s := &site{Rig: r, t: t, began: time.Now()}
	t.Cleanup(func() { s.clean(dir) })
	must.Do(t, s.AddProgram(filepath.Join(build, "ferry")))
	must.Do(t, os.Symlink(filepath.Join(build, "ferry.deb"), filepath.Join(s.Home(), "ferry.deb")))
	s.boot(addresses...)
	return s
}

// clean saves each machine's journal if the test has failed, and removes the rest.
func (s *site) clean(dir string) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if s.t.Failed() {
		wait.Do(s.Addresses(), func(address string) {
			s.Run(ctx, fmt.Sprintf("ssh root@%s journalctl --output short-precise > ../%[1]s.journal", address))
		})
		s.t.Log("the machines' consoles and journals are in", dir)
	}
	if err := s.Close(); err != nil {
		s.t.Error(err)
	}
	for _, address := range s.Addresses() {
		os.Remove(s.Disk(address))
		console, _ := os.ReadFile(s.Console(address))
		if _, crash, ok := strings.Cut(string(console), "Oops:"); ok {
			s.t.Errorf("the kernel of %s crashed:%.3000s", address, crash)
		}
	}
	if !s.t.Failed() {
		os.RemoveAll(dir)
	}
}

// logf logs with the time since the machines were first powered on.
func (s *site) logf(format string, args ...any) {
	s.t.Helper()
	s.t.Logf("%3.0fs %s", math.Round(time.Since(s.began).Seconds()), strings.TrimSpace(fmt.Sprintf(format, args...)))
}

func (s *site) context() context.Context { return s.contextFor(stepTimeout) }

func (s *site) contextFor(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	s.t.Cleanup(cancel)
	return ctx
}

func (s *site) boot(addresses ...string) {
	s.t.Helper()
	must.Do(s.t, s.Boot(s.context(), addresses...))
	s.logf("booted %s", strings.Join(addresses, ", "))
}

// install installs a package of the workstation's on machines. It restarts nothing.
func (s *site) install(deb string, addresses ...string) {
	s.t.Helper()
	must.Do(s.t, wait.Each(addresses, func(address string) error {
		_, err := s.try("scp %s root@%s:ferry.deb; ssh root@%[2]s dpkg --install ferry.deb", deb, address)
		return err
	}))
}

// run runs a script on the workstation, and returns its standard output.
func (s *site) run(format string, args ...any) string {
	s.t.Helper()
	out, err := s.try(format, args...)
	must.Do(s.t, err)
	return out
}

// try is run for a script that may fail. The error holds all that the script printed.
func (s *site) try(format string, args ...any) (string, error) {
	return s.Run(s.context(), fmt.Sprintf(format, args...))
}

// on runs a script on a machine, and returns its standard output.
func (s *site) on(address, format string, args ...any) string {
	s.t.Helper()
	out, err := s.tryOn(address, format, args...)
	must.Do(s.t, err)
	return out
}

func (s *site) tryOn(address, format string, args ...any) (string, error) {
	return s.RunOn(s.context(), address, fmt.Sprintf(format, args...))
}

// until waits for check to return nil. It asks seldom, since asking takes an emulated CPU's time.
func (s *site) until(check func() error) {
	s.t.Helper()
	ctx := s.context()
	for {
		err := check()
		if err == nil {
			return
		}
		if !wait.For(ctx, time.Second) {
			s.t.Fatal(err)
		}
	}
}
