package fit

import (
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// ThisMachine is what this process could take now.
func ThisMachine() Resources {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // fails only for an unknown resource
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
