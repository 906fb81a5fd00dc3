package ram

import (
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/cores"
)

// This file puts a guest's pages on the NUMA nodes where its vCPUs would have put them.
//
// The kernel places a page by the thread that first writes it, unless QEMU has bound the memory.
// See journal/bugs/bug-1235-the-wrong-numa-node.md.

// writeNear is process_vm_writev, by a thread that prefers the guest's nodes. To bind the thread
// to those would let a full node make the kernel kill a VM.
func (p *Process) writeNear(pid int, local []unix.Iovec, remote []unix.RemoteIovec, flags uint) (int, error) {
	if nodes := p.nodes(); nodes != nil {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_ = unix.SetMemPolicy(unix.MPOL_PREFERRED_MANY, nodes) // only speed depends on it
		defer func() { _ = unix.SetMemPolicy(unix.MPOL_DEFAULT, nil) }()
	}
	return unix.ProcessVMWritev(pid, local, remote, flags)
}

// findNodes returns the nodes on which the vCPUs may both run and take memory, or else those on which
// they may take memory. It returns nil if that is all of this host's.
func (p *Process) findNodes() *unix.CPUSet {
	dirs, _ := filepath.Glob("/sys/devices/system/node/node[0-9]*") // the pattern is sound
	if len(dirs) < 2 {
		return nil
	}
	var allowed, near unix.CPUSet
	for _, thread := range p.vcpuThreads() {
		mask, own := memoryNodesOf(thread), cores.Of(thread)
		for _, dir := range dirs {
			if node := numberAfter("node", dir); mask.Bit(node) == 1 {
				allowed.Set(node)
				if slices.ContainsFunc(own, func(core int) bool { return exists(fmt.Sprintf("%s/cpu%d", dir, core)) }) {
					near.Set(node)
				}
			}
		}
	}
	if near.Count() == 0 {
		near = allowed
	}
	if near.Count() == 0 || near.Count() == len(dirs) {
		return nil
	}
	return &near
}

// vcpuThreads returns the first thread, if QEMU has named none as a vCPU's.
func (p *Process) vcpuThreads() (threads []int) {
	dirs, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", p.pid))
	for _, dir := range dirs {
		if name, _ := os.ReadFile(dir + "/comm"); strings.HasPrefix(string(name), "CPU ") {
			threads = append(threads, numberAfter("", dir))
		}
	}
	if len(threads) == 0 {
		return []int{p.pid}
	}
	return threads
}

var memsAllowed = regexp.MustCompile(`(?m)^Mems_allowed:\s+([0-9a-f,]+)$`)

// memoryNodesOf returns a bit for each node that a thread's cgroup allows. A thread that has ended has none.
func memoryNodesOf(thread int) *big.Int {
	mask := new(big.Int)
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	if found := memsAllowed.FindStringSubmatch(string(status)); found != nil {
		mask.SetString(strings.ReplaceAll(found[1], ",", ""), 16)
	}
	return mask
}

func numberAfter(prefix, path string) int {
	number, _ := strconv.Atoi(strings.TrimPrefix(filepath.Base(path), prefix)) // the kernel's names
	return number
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
