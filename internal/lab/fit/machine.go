package fit

import (
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/cgroup"
)

// ThisMachine is what this process could take now.
func ThisMachine() Resources {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // fails only for an unknown resource
	return Resources{
		Memory: min(field("/proc/meminfo", "MemAvailable:")*fleet.KiB, fleet.Bytes(cgroup.OwnRoom())),
		Cores:  float64(runtime.NumCPU()),
		Files:  int(min(files.Max, math.MaxInt32)),
	}
}

// field is the number after a word in a file. It is zero if there is none.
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
