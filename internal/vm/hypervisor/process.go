package hypervisor

import (
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A Process is a hypervisor that is a child of its keeper, and maps its guest's
// memory from a file. A driver embeds it for the methods that all such hypervisors
// have in common.
type Process struct {
	Pid    int
	Handle int // a pidfd
	memory memory.Region

	lifeline  *os.File // see newLifeline
	storeFd   int
	inherited bool // from the keeper whose child it was
}

// Spawn starts a hypervisor that dies with its lifeline. Until it clears its parent-death signal,
// which covers the moment before that is tied, it also dies with the calling thread.
func (m Machine) Spawn(cmd *exec.Cmd) (*Process, error) {
	theirs, ours, err := newLifeline()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	defer func(given []*os.File) { cmd.ExtraFiles = given }(cmd.ExtraFiles) // which the caller may close
	cmd.ExtraFiles = append(cmd.ExtraFiles, theirs, m.Store)
	p := &Process{lifeline: ours, storeFd: 2 + len(cmd.ExtraFiles)}
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(unix.SysProcAttr)
	}
	cmd.SysProcAttr.Pdeathsig = unix.SIGKILL
	cmd.SysProcAttr.PidFD = &p.Handle
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", cmd.Args[0], err)
	}
	p.Pid = cmd.Process.Pid
	return p, tieLifeline(theirs, p.Pid)
}

// MemoryName is what the file of a guest's memory is called in /proc.
const MemoryName = "guest-memory"

// NewMemory makes a guest's memory, all holes and not yet mapped. Its size is sealed,
// or a guest that broke into its hypervisor could shrink it under the agent's feet.
func NewMemory(size fleet.Bytes) (memory.Region, error) {
	fd, err := unix.MemfdCreate(MemoryName, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err == nil {
		err = unix.Ftruncate(fd, int64(size))
	}
	if err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err != nil {
		return memory.Region{}, fmt.Errorf("make %v of memory: %w", size, err)
	}
	return memory.Region{File: os.NewFile(uintptr(fd), MemoryName), Size: size}, nil
}

// AttachMemory makes the guest's writes trackable, and a staged copy's memory ready to be
// filled. The driver has filled in where the process maps the region, and the userfaultfd
// that the process opened.
func (p *Process) AttachMemory(region memory.Region, staged bool) error {
	region.Pid = p.Pid
	p.memory = region
	if err := memory.EnableTracking(region.Faults); err != nil || !staged {
		return err
	}
	return region.PrepareToFill()
}

// Memory returns the region that was attached.
func (p *Process) Memory() memory.Region { return p.memory }

// Stall stops the whole process. Anybody's SIGCONT undoes that, so it is no pause.
func (p *Process) Stall() { p.signal(unix.SIGSTOP) }

// Unstall lets the process run again.
func (p *Process) Unstall(time.Duration) { p.signal(unix.SIGCONT) }

// Kill ends the process, long before the kernel has taken a large one apart.
func (p *Process) Kill() {
	p.signal(unix.SIGKILL)
	// Its last thread unmaps all its memory, and at real-time priority would hold a core meanwhile.
	priority.ResetProcess(p.Pid)
}

// Terminate asks the process to exit.
func (p *Process) Terminate() { p.signal(unix.SIGTERM) }

// signal cannot fail unless the process has ended, and ExitFd tells of that.
func (p *Process) signal(signal unix.Signal) { unix.PidfdSendSignal(p.Handle, signal, nil, 0) }

// ExitFd returns a descriptor that is readable once the process has ended.
func (p *Process) ExitFd() int { return p.Handle }

// StoreFd is the number that Machine.Store has in the process.
func (p *Process) StoreFd() int { return p.storeFd }

// Wait returns once the process has ended. The first call says how it did.
func (p *Process) Wait() (how string) {
	for !ipc.Await(p.Handle, time.Now().Add(time.Hour)) {
	}
	if p.inherited {
		return "has ended" // only its parent is told how
	}
	var status unix.WaitStatus
	_, _ = unix.Wait4(p.Pid, &status, 0, nil) // fails only if the process was reaped before
	if status.Signaled() {
		return "was ended by " + unix.SignalName(status.Signal())
	}
	return fmt.Sprint("exited with status ", status.ExitStatus())
}

// Close frees the descriptors of a process that has ended, and leaves its memory be.
func (p *Process) Close() {
	unix.Close(p.Handle)
	p.lifeline.Close()
	p.memory.Faults.Close()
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
// run as, or 0 if the keeper is not root. No two guests on a host share one: the
// hypervisor stays in its first keeper's session, so the kernel does not reuse that number.
func GuestID() int {
	if os.Geteuid() != 0 {
		return 0
	}
	return firstGuestID + os.Getpid()
}
