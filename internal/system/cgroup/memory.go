package cgroup

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// unlimited is less than what version 1 shows for no limit.
const unlimited = 1 << 62

const mountPoint = "/sys/fs/cgroup"

// OwnRoom is how many bytes the tightest memory limit above this process leaves.
func OwnRoom() int64 {
	groups, _ := os.ReadFile("/proc/self/cgroup") // without cgroups there is no limit
	return roomIn(mountPoint, string(groups))
}

// DetachedRoom is OwnRoom for the processes that Detach moves. Under systemd, libvirt's domains share that room.
func DetachedRoom() int64 {
	if initIsSystemd() {
		return roomIn(mountPoint, "0::/"+slice)
	}
	groups, _ := os.ReadFile("/proc/self/cgroup")
	ofVersion1, _, _ := strings.Cut(string(groups), "0::") // which Detach does not leave
	inits, _ := pathOf(initPid)
	return roomIn(mountPoint, ofVersion1+"0::"+inits)
}

// roomIn takes a process's list of cgroups, of either version. Cached files give way, so they do not count.
func roomIn(mounted, groups string) int64 {
	room := int64(unlimited)
	for line := range strings.Lines(groups) {
		root, limit, taken := mounted, "memory.max", []string{"anon ", "shmem "}
		_, group, ok := strings.Cut(strings.TrimSpace(line), "::")
		if !ok {
			root, limit, taken = filepath.Join(mounted, "memory"), "memory.limit_in_bytes", []string{"total_rss ", "total_shmem "}
			_, group, ok = strings.Cut(strings.TrimSpace(line), ":memory:")
		}
		for dir := filepath.Join(root, group); ok && strings.HasPrefix(dir, root); dir = filepath.Dir(dir) {
			if most := sumOfLines(filepath.Join(dir, limit), ""); most > 0 && most < unlimited {
				room = min(room, most-sumOfLines(filepath.Join(dir, "memory.stat"), taken...))
			}
		}
	}
	return max(room, 0)
}

// sumOfLines adds up the numbers that follow some prefixes. A missing file, or a word such as "max", counts as zero.
func sumOfLines(path string, prefixes ...string) (sum int64) {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		for _, prefix := range prefixes {
			if number, found := strings.CutPrefix(strings.TrimSpace(line), prefix); found {
				n, _ := strconv.ParseInt(number, 10, 64)
				sum += n
			}
		}
	}
	return sum
}
