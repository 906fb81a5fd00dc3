package hypervisor

import (
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// A Process is a running hypervisor.
type Process struct {
	Pid    int
	Handle int      // a pidfd: readable once the process has ended
	Faults *os.File // a userfaultfd that it opened
	Base   uintptr  // where it has mapped the guest's memory
}

// Spawn starts a hypervisor that dies with the calling thread. The driver
// fills in Faults and Base.
func Spawn(cmd *exec.Cmd) (*Process, error) {
	p := new(Process)
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(unix.SysProcAttr)
	}
	cmd.SysProcAttr.Pdeathsig = unix.SIGKILL
	cmd.SysProcAttr.PidFD = &p.Handle
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", cmd.Args[0], err)
	}
	p.Pid = cmd.Process.Pid
	return p, nil
}

// Signal sends a signal. If the process has ended, Handle says so.
func (p *Process) Signal(signal unix.Signal) { unix.PidfdSendSignal(p.Handle, signal, nil, 0) }

// Wait returns once the process has ended. The first call says how it did.
func (p *Process) Wait() (how string) {
	for !ipc.Await(p.Handle, time.Now().Add(time.Hour)) {
	}
	var status unix.WaitStatus
	unix.Wait4(p.Pid, &status, 0, nil)
	if status.Signaled() {
		return "was ended by " + unix.SignalName(status.Signal())
	}
	return fmt.Sprint("exited with status ", status.ExitStatus())
}

// Self is a command that runs this program again under another name. The
// package that owns the name takes over in its init function, before most of
// the binary has been initialised.
func Self(name, vm string) *exec.Cmd {
	return &exec.Cmd{Path: "/proc/self/exe", Args: []string{name, vm}}
}

// firstGuestID is above the ranges given to people, services and containers.
const firstGuestID = 0x7000_0000

// GuestID is the user and group that the calling keeper's hypervisor should
// run as, or 0 if the keeper is not root. No two guests on a host share one.
func GuestID() int {
	if os.Geteuid() != 0 {
		return 0
	}
	return firstGuestID + os.Getpid()
}
