// Package sandbox gives a lab its own process, mount and network namespaces.
//
// Whatever a lab starts, mounts or wires lives inside them, and the kernel
// takes it all down when the sandbox's first process ends. So nothing is left
// behind however a lab ends, and a lab can signal no process but its own. What
// runs inside is left to the caller.
//
// Three processes take part, all the same binary:
//
//	the caller of Start ── tether ──┐
//	  └ process 1: holds the lock,  │
//	    reaps orphans               │
//	      └ the lab, after Enter ───┘
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// RunDir is a tmpfs that only the sandbox sees. Its path is short, as the paths
// of sockets must be.
const RunDir = "/run/ferry-lab"

// LockFile is in every directory that a sandbox has used. Process 1 locks it,
// so the kernel itself knows whether a sandbox is alive, and by what pid.
const LockFile = "lab.lock"

// tetherFD is a socket that ends the sandbox when the caller of Start is gone.
const tetherFD = 3

// A Sandbox is one that is running, as seen from outside.
type Sandbox struct {
	init *os.Process
}

// An ExitError is the exit code of a lab that has itself said what went wrong.
type ExitError int

func (e ExitError) Error() string { return fmt.Sprintf("the lab exited with code %d", int(e)) }

// Start runs this binary with args in a new sandbox, where it must call Enter.
// It returns nil when the lab inside has ended, and the sandbox if the lab has
// called Detach. If ctx ends first, so does the sandbox.
func Start(ctx context.Context, args []string, stdin io.Reader) (*Sandbox, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("make the socket that ends the lab with this command: %w", err)
	}
	ours, theirs := os.NewFile(uintptr(ends[0]), "tether"), os.NewFile(uintptr(ends[1]), "tether")
	defer ours.Close()

	cmd := Self(args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, os.Stdout, os.Stderr
	cmd.ExtraFiles = []*os.File{theirs}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNS | unix.CLONE_NEWNET}
	err = cmd.Start()
	theirs.Close()
	if err != nil {
		return nil, fmt.Errorf("make the lab's namespaces: %w (the lab needs CAP_SYS_ADMIN; in a container, --privileged)", err)
	}

	spare := context.AfterFunc(ctx, func() { cmd.Process.Kill() })
	if n, _ := ours.Read(make([]byte, 1)); n == 1 && spare() {
		return &Sandbox{cmd.Process}, nil
	}
	defer spare()
	var exit *exec.ExitError
	switch err := cmd.Wait(); {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case errors.As(err, &exit) && exit.Exited():
		return nil, ExitError(exit.ExitCode())
	default:
		return nil, err
	}
}

// Self is a command that runs this binary, even if its file has been replaced.
func Self(args ...string) *exec.Cmd {
	path := selfLink
	if _, err := os.Lstat(path); err != nil {
		path = selfExe
	}
	// Each stands for a machine. In one session, the kernel's autogroups would give
	// them all together the CPU weight of a single VM.
	return &exec.Cmd{Path: path, Args: append([]string{"ferry"}, args...), SysProcAttr: &syscall.SysProcAttr{Setsid: true}}
}

// Inside, the binary is run through a link, so that top calls it ferry and not exe.
const selfExe, selfLink = "/proc/self/exe", RunDir + "/ferry"

// RunThrough makes cmd the arguments of another program. It works only inside a sandbox.
func RunThrough(program string, cmd *exec.Cmd) {
	if cmd.Path == selfLink {
		cmd.Path = "/proc/1/exe" // the link would lead to that program
	}
	cmd.Path, cmd.Args = program, append([]string{program, cmd.Path}, cmd.Args[1:]...)
}

// Find returns the sandbox that uses dir, or nil.
func Find(dir string) (*Sandbox, error) {
	file, err := os.Open(filepath.Join(dir, LockFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("look for a lab: %w (the lab needs root)", err)
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil {
		return nil, fmt.Errorf("look for a lab in %s: %w", dir, err)
	}
	if lock.Type == unix.F_UNLCK {
		return nil, nil
	}
	if lock.Pid <= 0 {
		return nil, fmt.Errorf("the lab in %s was started in another container; set FERRY_LAB to another directory", dir)
	}
	init, err := os.FindProcess(int(lock.Pid))
	return &Sandbox{init}, err
}

// Netns is the path of the network namespace in which the lab itself runs.
func (s *Sandbox) Netns() string { return fmt.Sprintf("/proc/%d/ns/net", s.init.Pid) }

// Path leads from outside to a file that only the sandbox sees.
func (s *Sandbox) Path(inside string) string {
	return fmt.Sprintf("/proc/%d/root%s", s.init.Pid, inside)
}

// End kills everything in the sandbox, and returns when it is gone.
func (s *Sandbox) End() error {
	if err := s.init.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("end the lab: %w (the lab needs root)", err)
	}
	if !s.Ends(time.Minute) {
		return fmt.Errorf("process %d is still there a minute after it was killed", s.init.Pid)
	}
	return nil
}

// Ends waits a while for the sandbox to be gone. Process 1 is the last to go.
func (s *Sandbox) Ends(within time.Duration) (gone bool) {
	err := s.init.WithHandle(func(pidfd uintptr) { gone = exits(int(pidfd), within) })
	return gone || err != nil
}

func exits(pidfd int, within time.Duration) bool {
	for deadline := time.Now().Add(within); ; {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, int(max(0, time.Until(deadline).Milliseconds())))
		if err != unix.EINTR {
			return n > 0
		}
	}
}
