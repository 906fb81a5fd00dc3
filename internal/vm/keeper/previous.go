package keeper

import (
	"fmt"
	"os"
	"strings"

	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// A previousKeeper is a keeper that an earlier release started, and that has no state file.
//
// A keeper of 85a756e2 gives its agent a will: a socket that holds its state and its
// descriptors. Only its own program can read that, so the agent keeps the program open, and starts
// it again if the keeper dies. A keeper of 0.1.0 gives nothing.
type previousKeeper struct{ will, program *os.File }

// newPreviousKeeper opens the program of a running keeper. keeper is a pidfd.
func newPreviousKeeper(keeper, will *os.File) *previousKeeper {
	// The kernel gives the number of a pidfd's process nowhere else before Linux 6.13.
	info, _ := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", ipc.Descriptor(keeper)))
	_, rest, _ := strings.Cut(string(info), "\nPid:\t")
	pid, _, _ := strings.Cut(rest, "\n")
	program, err := os.Open("/proc/" + pid + "/exe")
	if err != nil {
		will.Close() // so that the guest dies with its keeper, and does not run on after it is called lost
	}
	return &previousKeeper{will, program}
}

func (p *previousKeeper) hasWill() bool {
	if p.will == nil {
		return false
	}
	full, _ := ipc.HasMessage(p.will)
	return full
}

// path leads to the program, even after an upgrade has deleted it.
func (p *previousKeeper) path() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), p.program.Fd())
}

func (p *previousKeeper) close() {
	if p != nil {
		ipc.CloseAll([]*os.File{p.will, p.program})
	}
}

// HasOldKeeper reports whether the keeper has no state file. The guest can die with such a keeper.
func (c *Copy) HasOldKeeper() bool { return c.old }

// CheckVersion fails if the copy's keeper is too old for a move. Such a copy can still be
// inspected, relabelled, resumed, shut down and destroyed.
func (c *Copy) CheckVersion() error {
	if !c.tooOld {
		return nil
	}
	return fmt.Errorf("%s runs under a keeper of Ferry 0.1.0, and this version cannot move it; run `ferry vm reboot %[1]s`, "+
		"or put the previous release back on its host and move it before you upgrade", c.spec.Name)
}
