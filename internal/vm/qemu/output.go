package qemu

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

// newLog makes a file in memory that takes writes until it is full.
func newLog(name string) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err == nil {
		err = unix.Ftruncate(fd, logSize)
	}
	if err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_GROW)
	}
	if err != nil {
		return nil, fmt.Errorf("make room for QEMU's %s: %w", name, err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

// tail returns the end of what a log has taken.
func tail(log *os.File) string {
	all := make([]byte, logSize)
	_, _ = log.ReadAt(all, 0) // what cannot be read is left out
	text := strings.TrimRight(string(all), "\x00")
	return strings.TrimSpace(text[max(0, len(text)-tailSize):])
}

func (d *driver) Console() *hypervisor.Console { return d.console }

// PressPowerButton raises the guest's ACPI event.
func (d *driver) PressPowerButton() error { return d.monitor.Run(Command{Name: "system_powerdown"}) }

func (d *driver) PoweredOff() bool {
	_ = d.monitor.Await(func() bool { return d.poweredOff }) // QEMU has ended, so this reads its last events
	return d.poweredOff
}

// ExitDetails quotes both logs: a guest can write what it likes on its console.
func (d *driver) ExitDetails() (details []string) {
	details = d.halt.details()
	if d.PoweredOff() {
		details = append(details, "the guest powered itself off")
	}
	if said := tail(d.stderr); said != "" {
		details = append(details, fmt.Sprintf("QEMU said %q", said))
	}
	if said := strings.TrimSpace(string(d.console.Read(-tailSize, tailSize).Text)); said != "" {
		details = append(details, fmt.Sprintf("the console ends %q", said))
	}
	return details
}
