package lab

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// Resources are what a lab needs, or what a machine has.
type Resources struct {
	Memory fleet.Bytes
	Cores  float64
	Files  int // open in one process
}

// What the parts of a lab take, rounded up from runs of the shipped scenarios.
const (
	perDaemon      = 64 * fleet.MiB
	perVM          = 16 * fleet.MiB  // its keeper and its hypervisor
	perQEMU        = 128 * fleet.MiB // mostly translated code
	perEndpoint    = 256 * fleet.KiB
	perRouteCopy   = 30                // in each endpoint's table
	perRouteRecord = 2 * fleet.KiB     // in each service that follows the ledger
	writesPerCore  = 4000 * fleet.MBps // at the very most, while they are tracked
)

// Needs is the least that a run of s takes.
func Needs(s *scenario.Scenario) Resources { return needsOf(s, true) }

func needsOf(s *scenario.Scenario, played bool) Resources {
	f := s.Fleet
	services := f.Reflectors + f.Controllers + f.StoreMembers + 1
	routes := fleet.Bytes(f.Routes)
	need := Resources{Files: f.Endpoints + 500}
	need.Memory = fleet.Bytes(services+f.Racks*f.HostsPerRack)*perDaemon +
		fleet.Bytes(services)*routes*perRouteRecord +
		fleet.Bytes(f.Endpoints)*(perEndpoint+routes*perRouteCopy)
	for _, vm := range s.VMs() {
		need.Memory += resident(vm.Group) + overhead(vm.Group)
		need.Cores += cores(vm.Group)
	}
	if played {
		need.Memory += doubled(s)
	}
	return need
}

func cores(g *scenario.Group) float64 {
	if g.Hypervisor == fleet.QEMU {
		return 0.05 + 2*float64(g.Dirty.Rate/writesPerCore)
	}
	return float64(g.Dirty.Rate / writesPerCore)
}

func overhead(g *scenario.Group) fleet.Bytes {
	if g.Hypervisor == fleet.QEMU {
		return perQEMU
	}
	return perVM
}

// resident is the memory that a VM comes to use: a zero page takes none until
// it is written.
func resident(g *scenario.Group) fleet.Bytes {
	untouched := g.Fill.Zero
	if g.Dirty.Drift > 0 {
		untouched = 0
	} else if g.Dirty.Rate > 0 || g.Dirty.Burst.Rate > 0 {
		untouched *= 1 - g.Dirty.WorkingSet
	}
	return fleet.Bytes(float64(g.Memory) * (1 - untouched))
}

// doubled is the most memory that exists twice at one time. A source's copy is
// freed as its move ends, so that is a few VMs and not all that move.
func doubled(s *scenario.Scenario) fleet.Bytes {
	var hosts, named []string
	for _, step := range s.Steps {
		switch step.Verb {
		case scenario.Drain:
			hosts = append(hosts, s.Fleet.Hosts(step.Subject)...)
		case scenario.Move, scenario.Bounce:
			named = append(named, s.Members(step.Subject)...)
		}
	}
	var all, largestOfEach fleet.Bytes
	largest := map[string]fleet.Bytes{}
	for _, vm := range s.VMs() {
		if size := resident(vm.Group); slices.Contains(hosts, vm.Host) || slices.Contains(named, vm.Name) {
			all += size
			largest[vm.Host] = max(largest[vm.Host], size)
		}
	}
	for _, size := range largest {
		largestOfEach += size
	}
	return max(largestOfEach, all/4)
}

// awaitRoom checks this machine, again for as long as memory is coming free: a
// large lab that was killed takes seconds to give it all back.
func (need Resources) awaitRoom() error {
	for have := ThisMachine(); ; {
		err := need.check(have)
		if err == nil {
			return nil
		}
		time.Sleep(200 * time.Millisecond)
		before := have.Memory
		if have = ThisMachine(); have.Memory < before+64*fleet.MiB {
			return err
		}
	}
}

func (need Resources) check(have Resources) error {
	switch {
	case need.Memory > have.Memory:
		return fmt.Errorf("this scenario needs about %v of memory, and %v is available\n  try: fewer or smaller VMs, or fewer endpoints", need.Memory, have.Memory)
	case need.Cores > have.Cores:
		return fmt.Errorf("this scenario's VMs need %.0f cores for their writes alone, and there are %.0f\n  try: --scale %.2g",
			math.Ceil(need.Cores), have.Cores, have.Cores/need.Cores/4)
	case need.Files > have.Files:
		return fmt.Errorf("a reflector of this scenario needs %d open files, and may have %d\n  try: ulimit -Hn %[1]d", need.Files, have.Files)
	}
	return nil
}

// ThisMachine is what this process could take now.
func ThisMachine() Resources {
	var files unix.Rlimit
	unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	return Resources{
		Memory: min(field("/proc/meminfo", "MemAvailable:")*fleet.KiB, cgroupRoom()),
		Cores:  float64(runtime.NumCPU()),
		Files:  int(min(files.Max, math.MaxInt32)),
	}
}

// cgroupRoom is what the tightest memory limit above this process leaves, in
// either version of control groups. Cached files give way, so they do not count.
func cgroupRoom() fleet.Bytes {
	room := fleet.Bytes(math.MaxInt64)
	groups, _ := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		root, limit, taken := "/sys/fs/cgroup", "memory.max", []string{"anon", "shmem"}
		_, group, ok := strings.Cut(strings.TrimSpace(line), "::")
		if !ok {
			root, limit, taken = "/sys/fs/cgroup/memory", "memory.limit_in_bytes", []string{"total_rss", "total_shmem"}
			_, group, ok = strings.Cut(strings.TrimSpace(line), ":memory:")
		}
		for dir := filepath.Join(root, group); ok && strings.HasPrefix(dir, root); dir = filepath.Dir(dir) {
			if most := field(filepath.Join(dir, limit), ""); most > 0 {
				stat := filepath.Join(dir, "memory.stat")
				room = min(room, most-field(stat, taken[0])-field(stat, taken[1]))
			}
		}
	}
	return room
}

// field is the number after a word in a file, or the first if the word is
// empty. It is zero if there is none.
func field(path, after string) fleet.Bytes {
	text, _ := os.ReadFile(path)
	words := append([]string{""}, strings.Fields(string(text))...)
	i := slices.Index(words[:len(words)-1], after)
	if i < 0 {
		return 0
	}
	n, _ := strconv.ParseInt(words[i+1], 10, 64)
	return fleet.Bytes(n)
}
