package machine

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/standin"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// This file looks at the VMs' memories through /proc, with no help from an agent.

// compareMemories logs whether a move's destination arrived with the bytes of its source's
// paused copy, which the source keeps while it is held at the phase Checked. It logs nothing
// if a fault has taken either copy away.
func (m *Local) compareMemories(checked trace.Event) {
	from, to := m.nodes[checked.Move.From], m.nodes[checked.Move.To]
	if from == nil || to == nil {
		return
	}
	source, destination := from.findStandin(checked.VM), to.findStandin(checked.VM)
	comparison, err := compareStandins(source, destination)
	// A copy's memory is emptied only after its stand-in has exited.
	if err == nil && isStandin(source, checked.VM) && isStandin(destination, checked.VM) {
		comparison.At, comparison.Move = checked.At, checked.Move.ID
		m.log.Add(record.Entry{Comparison: &comparison})
	}
}

func compareStandins(source, destination int) (comparison record.Comparison, err error) {
	paused, err := openMemfd(source, hypervisor.MemoryName)
	if err != nil {
		return comparison, err
	}
	defer paused.Close()
	running, err := openMemfd(destination, hypervisor.MemoryName)
	if err != nil {
		return comparison, err
	}
	defer running.Close()
	noted, err := openMemfd(destination, witness.ArrivalName)
	if err != nil {
		return comparison, err
	}
	defer noted.Close()
	info, err := paused.Stat()
	if err != nil {
		return comparison, err
	}
	arrival, err := witness.MapArrival(noted, fleet.Bytes(info.Size()))
	if err != nil {
		return comparison, err
	}
	defer arrival.Close()

	want, now := make([]byte, comparedAtOnce), make([]byte, comparedAtOnce)
	for offset := int64(0); offset < info.Size(); offset += comparedAtOnce {
		length := min(comparedAtOnce, info.Size()-offset)
		_, pausedErr := paused.ReadAt(want[:length], offset)
		_, runningErr := running.ReadAt(now[:length], offset)
		if err := cmp.Or(pausedErr, runningErr); err != nil {
			return comparison, err
		}
		for at := int64(0); at < length; at += fleet.PageSize {
			index := int((offset + at) / fleet.PageSize)
			if !arrival.CameWith(index, now[at:][:fleet.PageSize], want[at:][:fleet.PageSize]) {
				comparison.Different++
				comparison.Last = index
			}
		}
	}
	return comparison, nil
}

// findStandin returns the newest process on the node that runs a VM, or zero.
func (n *node) findStandin(vm string) int {
	pids, _ := n.pids()
	return slices.Max(append(slices.DeleteFunc(pids, func(pid int) bool { return !isStandin(pid, vm) }), 0))
}

func isStandin(pid int, vm string) bool {
	command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return string(command) == standin.ProcessName+"\x00"+vm+"\x00"
}

func (n *node) pids() ([]int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ns == nil {
		return nil, fmt.Errorf("%s is powered off", n.Name)
	}
	return n.ns.Pids()
}

// memfds lists the links, in one folder of a process in /proc, to memfds of that name.
func memfds(pid int, folder, name string) []string {
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/%s/*", pid, folder))
	return slices.DeleteFunc(links, func(link string) bool {
		target, _ := os.Readlink(link)
		return !strings.HasPrefix(target, "/memfd:"+name+" ")
	})
}

func openMemfd(pid int, name string) (*os.File, error) {
	links := memfds(pid, "fd", name)
	if len(links) == 0 {
		return nil, errors.New("the stand-in has gone")
	}
	return os.OpenFile(links[0], os.O_RDWR, 0)
}

// guestMemories finds every guest's memory that any process on the node has open or
// mapped, and returns how much each holds, unless that is nothing.
func (n *node) guestMemories() (held []fleet.Bytes, err error) {
	pids, err := n.pids()
	seen := map[uint64]bool{}
	for _, pid := range pids {
		for _, link := range append(memfds(pid, "fd", hypervisor.MemoryName), memfds(pid, "map_files", hypervisor.MemoryName)...) {
			var stat unix.Stat_t
			if unix.Stat(link, &stat) == nil && stat.Blocks > 0 && !seen[stat.Ino] {
				seen[stat.Ino] = true
				held = append(held, fleet.Bytes(stat.Blocks)*512)
			}
		}
	}
	return held, err
}
