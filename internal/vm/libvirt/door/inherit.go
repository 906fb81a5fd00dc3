package door

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// This file lets a new door listen at its predecessor's own socket, since a container that has mounted that file reaches no other.

// inheritListener returns a copy of the listener that a restart loop holds for a socket, or nil.
func inheritListener(socket string) *os.File {
	processes, _ := filepath.Glob("/proc/[0-9]*") // the pattern is well formed
	for _, dir := range processes {
		pid, _ := strconv.Atoi(filepath.Base(dir)) // likewise
		if !strings.Contains(peer{Pid: int32(pid)}.read("cmdline"), "(exec -a "+processName+" ") {
			continue
		}
		listener := listenerOf(pid)
		if listener != nil && isBoundTo(listener, socket) {
			return listener
		}
		listener.Close()
	}
	return nil
}

func listenerOf(pid int) *os.File {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(process)
	fd, err := unix.PidfdGetfd(process, listenerFile, 0)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), "listener")
}

// isBoundTo goes by the socket's file, which may since have been given other names.
func isBoundTo(listener *os.File, socket string) bool {
	const openBoundFile = unix.SIOCPROTOPRIVATE // the kernel's SIOCUNIXFILE
	file, err := unix.IoctlRetInt(int(listener.Fd()), openBoundFile)
	if err != nil {
		return false
	}
	defer unix.Close(file)
	return guestfile.IsSame(fmt.Sprint("/proc/self/fd/", file), socket)
}
