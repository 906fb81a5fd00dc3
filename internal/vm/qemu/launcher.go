package qemu

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// QEMU must be traced from its first instruction. If Go's own child asked to be traced, any signal
// before its exec would stop it, while the keeper waited in vfork for that exec, for ever. So the
// child is a shell, which waits until the keeper traces it, and only then becomes QEMU.
// See journal/bugs/bug-162-a-copy-that-never-starts.md.

// A launcher is the keeper's end of a socket to that shell.
type launcher struct{ *os.File }

// addLauncher must come before most other files are passed, since a shell can name only ten.
func (c *CommandLine) addLauncher() (launcher, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return launcher{}, os.NewSyscallError("socketpair", err)
	}
	script := fmt.Sprintf(`echo >&%[1]d && read line <&%[1]d && exec "$@" %[1]d<&-`, c.Pass(os.NewFile(uintptr(ends[1]), "launcher")))
	c.Path, c.Args = "/bin/sh", append([]string{"sh", "-c", script, "sh"}, c.Args...)
	return launcher{os.NewFile(uintptr(ends[0]), "launcher")}, nil
}

// awaitShell returns once the shell's own exec is over.
func (l launcher) awaitShell() error {
	_, err := l.Read(make([]byte, 1))
	return err
}

func (l launcher) execQEMU() error {
	_, err := l.WriteString("\n")
	return err
}
