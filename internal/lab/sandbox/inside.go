package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/topology"
)

// An Inside is the lab's own view of its sandbox.
type Inside struct {
	tether   *os.File
	detached atomic.Bool
}

// Enter is the first call of a program that Start has started. In process 1 it
// claims dir and runs the program again, as its child; only there does it
// return without an error.
func Enter(dir string) (*Inside, error) {
	if os.Getpid() == 1 {
		code, err := runInit(dir)
		if err != nil {
			return nil, err
		}
		os.Exit(code)
	}
	if os.Getppid() != 1 {
		return nil, errors.New("this verb is internal; only `ferry lab` and `ferry bench` can start it")
	}
	unix.CloseOnExec(tetherFD)
	in := &Inside{tether: os.NewFile(tetherFD, "tether")}
	go func() {
		_, _ = in.tether.Read(make([]byte, 1)) // returns when the parent has gone
		if !in.detached.Load() {
			os.Exit(1)
		}
	}()
	return in, nil
}

// Outside opens the machine's own network namespace: the tether was made there.
func (in *Inside) Outside() (*topology.Namespace, error) {
	fd, err := unix.IoctlRetInt(tetherFD, unix.SIOCGSKNS)
	if err != nil {
		return nil, fmt.Errorf("find the machine's own network: %w", err)
	}
	defer unix.Close(fd)
	return topology.OpenNamespace(fmt.Sprint("/proc/self/fd/", fd))
}

// Detach makes Start return, and lets the sandbox outlive its caller. From now
// on the lab's output goes to log.
func (in *Inside) Detach(log *os.File) error {
	in.detached.Store(true)
	err := errors.Join(unix.Dup3(int(log.Fd()), 1, 0), unix.Dup3(int(log.Fd()), 2, 0))
	if err == nil {
		_, err = in.tether.Write([]byte{1})
	}
	if err != nil {
		return fmt.Errorf("leave the lab running: %w", err)
	}
	return nil
}

// runInit is process 1. It is not the lab itself, because it must wait for any
// child, which would rob the lab's own waits. Keepers become its children when
// their agent is killed.
func runInit(dir string) (code int, err error) {
	lock, err := os.OpenFile(filepath.Join(dir, LockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	if unix.FcntlFlock(lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) != nil {
		return 0, fmt.Errorf("another lab has just started in %s; set FERRY_LAB to another directory", dir)
	}
	if err := mountAll(); err != nil {
		return 0, err
	}

	lab := Self(os.Args[1:]...)
	lab.Stdin, lab.Stdout, lab.Stderr = os.Stdin, os.Stdout, os.Stderr
	lab.ExtraFiles = []*os.File{os.NewFile(tetherFD, "tether")}
	if err := lab.Start(); err != nil {
		return 0, fmt.Errorf("start the lab: %w", err)
	}
	for _, file := range append(lab.ExtraFiles, os.Stdout, os.Stderr) {
		file.Close() // or whoever reads them would wait for this process too
	}
	for {
		var status unix.WaitStatus
		if pid, _ := unix.Wait4(-1, &status, 0, nil); pid != lab.Process.Pid {
			continue
		}
		if status.Signaled() {
			return 128 + int(status.Signal()), nil
		}
		return status.ExitStatus(), nil
	}
}

func mountAll() error {
	if err := os.MkdirAll(RunDir, 0o755); err != nil {
		return err
	}
	for _, m := range []struct {
		kind, at string
		flags    uintptr
	}{
		{"", "/", unix.MS_REC | unix.MS_PRIVATE}, // first, so that the others stay inside
		{"proc", "/proc", unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC},
		{"tmpfs", RunDir, unix.MS_NOSUID | unix.MS_NODEV},
	} {
		if err := unix.Mount(m.kind, m.at, m.kind, m.flags, ""); err != nil {
			return fmt.Errorf("mount %s for the lab: %w (the lab needs CAP_SYS_ADMIN; in a container, --privileged)", m.at, err)
		}
	}
	return os.Symlink(selfExe, selfLink)
}
