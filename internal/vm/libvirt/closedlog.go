package libvirt

import (
	"errors"
	"fmt"
	"os"
	"regexp"

	"golang.org/x/sys/unix"
)

// An ImageLog is closed if its last entry says that no QEMU writes it. It then misses nothing, even while it cannot be written.

var closingEntry = regexp.MustCompile(`(^|\n)shut off "[^"]*"\n$`)

func closingEntryOf(mark string) string { return fmt.Sprintf("shut off %q\n", markPrefix+mark) }

// closeLog repeats the mark of a transient domain that has ended, if that still holds. No later mark can replace it.
// A log that is a link is the operator's, and is left alone.
func (u User) closeLog(path string) error {
	mark, err := u.lastMark(path)
	if mark == "" {
		return err
	}
	return u.look(func() error {
		log, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_SYNC|unix.O_NOFOLLOW, 0)
		if err != nil {
			return err
		}
		_, err = log.WriteString(closingEntryOf(mark))
		return errors.Join(err, log.Close())
	})
}
